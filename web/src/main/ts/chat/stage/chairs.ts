import type { Room } from "../model/Room";

/** The setting that makes someone a speaker of a talk in its room, if it is `true`. */
export const speakerKey = (talk: string, user = "") => `speaker.${talk}.${user}`;

/** Whether she runs that talk. Nodes have the same rule in `Chairs.java`. */
export const isChair = ({ state }: Room, talk: string, user: string) =>
  state.may(user, "redact") || state.setting(speakerKey(talk, user)) === "true";

/** A chair's reactions. After a space comes the version of the question that she has read. */
export const MARKS = { approved: "🆗", up: "🎤", answered: "✅", aside: "🚫" };

export const isVersionedMark = (key: string) => /^(🆗|🎤) [0-9a-f]{16}/u.test(key);

/** A mark, or the closing of a poll. */
export const isDecision = (key: string) => /^(🆗|🎤|✅|🚫|🔒)/u.test(key);
