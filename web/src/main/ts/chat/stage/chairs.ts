import { orderOf, type RoomEvent } from "../model/events";
import type { Room } from "../model/Room";

/** The setting that makes someone a speaker of a talk in its room, if it is `true`. */
export const speakerKey = (talk: string, user = "") => `speaker.${talk}.${user}`;

/** Whether she runs that talk. Nodes have the same rule in `Chairs.java`. */
export const isChair = ({ state }: Room, talk: string, user: string) =>
  state.may(user, "redact") || state.setting(speakerKey(talk, user)) === "true";

/** Whether it counts as a chair's. Leaving office undoes nothing, and only a ban does. */
export function isByChair(room: Room, talk: string, event: RoomEvent): boolean {
  const [{ state }, { sender }] = [room, event];
  if (state.members.value.get(sender)?.membership === "ban") return false;
  const [withdrawal] = state.settingsUnder(speakerKey(talk, sender)) as RoomEvent[];
  const ends = [
    state.levels.value?.["chat.harbor.moderated_until"]?.[sender],
    withdrawal?.unsigned && orderOf(withdrawal),
  ];
  return isChair(room, talk, sender) || ends.some((end = "") => orderOf(event) < end);
}

/** A chair's reactions. After a space comes the version of the question that she has read. */
export const MARKS = { approved: "🆗", up: "🎤", answered: "✅", aside: "🚫" };

export const isVersionedMark = (key: string) => /^(🆗|🎤) [0-9a-f]{16}/u.test(key);

/** A mark, or the closing of a poll. */
export const isDecision = (key: string) => /^(🆗|🎤|✅|🚫|🔒)/u.test(key);
