import { orderOf, type RoomEvent, type StateEvent } from "../model/events";
import type { Room } from "../model/Room";
import { CREATOR } from "../model/RoomState";

/** The setting that makes someone a speaker of a talk in its room, if it is `true`. */
export const speakerKey = (talk: string, user = "") => `speaker.${talk}.${user}`;

/** Whether she runs that talk. Nodes have the same rule in `Chairs.java`. */
export const isChair = ({ state }: Room, talk: string, user: string) =>
  state.may(user, "redact") || state.setting(speakerKey(talk, user)) === "true";

/** The node gives this as the end for someone who had the rights by an organiser's badge. */
const NO_END = "7fffffffffffffff";

/** Undefined if the event has no terms, as for a reader who has left the room. */
function heldAt(order: string, source: StateEvent | undefined, user: string) {
  const terms = (source as RoomEvent | undefined)?.unsigned?.["chat.harbor.terms"];
  if (!terms) return undefined;
  const officeOf = (holder: string) =>
    Object.entries(terms[holder] ?? {})
      .filter(([from]) => from <= order)
      .sort(([a], [b]) => (a < b ? -1 : 1))
      .pop()?.[1] ?? "by_default";
  return (officeOf(user) === "by_default" ? officeOf("default") : officeOf(user)) === "held";
}

/** Whether it counts as a chair's: it is ordered within one of her terms, and she is not banned. */
export function isByChair({ state }: Room, talk: string, event: RoomEvent): boolean {
  const [{ sender }, order] = [event, orderOf(event)];
  if (state.members.value.get(sender)?.membership === "ban") return false;
  const [speaker] = state.settingsUnder(speakerKey(talk, sender));
  return (
    state.levelOf(sender) >= CREATOR ||
    !!state.levels.value?.["chat.harbor.moderated_until"]?.[sender]?.startsWith(NO_END) ||
    (heldAt(order, state.levelsEvent(), sender) ?? state.may(sender, "redact")) ||
    (heldAt(order, speaker, sender) ?? speaker?.content.value === "true")
  );
}

/** A chair's reactions. After a space comes the version of the question that she has read. */
export const MARKS = { approved: "🆗", up: "🎤", answered: "✅", aside: "🚫" };

export const isVersionedMark = (key: string) => /^(🆗|🎤) [0-9a-f]{16}/u.test(key);

/** A mark, or the closing of a poll. */
export const isDecision = (key: string) => /^(🆗|🎤|✅|🚫|🔒)/u.test(key);
