/** Talk that was withdrawn although it was written before its author lost the right to post. */
import { signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { roomPath } from "./requests";
import type { Room } from "./Room";
import type { Session } from "./Session";

/** No sync tells of talk that arrives withdrawn. */
const ASK_EVERY_MILLIS = 15_000;
const RESTORED_AT_ONCE_MAX = 256;

/** By room, the ids of what the user may restore or has written. */
export const restorable = signal<Record<string, string[]>>({});

export const mayRestore = (room: Room) =>
  room.state.may(room.session.user, "ban") && room.mayPost.value;

export async function restore(room: Room, ids: string[]) {
  const path = HARBOR + roomPath(room.id, "restore");
  for (let at = 0; at < ids.length; at += RESTORED_AT_ONCE_MAX)
    await room.session.request("POST", path, {
      event_ids: ids.slice(at, at + RESTORED_AT_ONCE_MAX),
    });
}

export const hasOwnWithdrawn = ({ messages, session }: Room) =>
  messages.value.some((each) => each.withdrawn && each.sender === session.user);

export const declinedIn = (room: Room) => room.shelf.get<string[]>("not restored") ?? [];

/** What the user is to be told about a room, whether or not it is open. */
export const waitingTalkIn = (room: Room) =>
  restorable.value[room.id]?.some((id) => !declinedIn(room).includes(id)) &&
  (mayRestore(room)
    ? t("Messages wait for you to restore them")
    : t("A moderator can restore your messages"));

/** Tells when talk begins to wait in a room. Returns the way to stop that. */
export function followRestorable(session: Session, tell: (room: Room, words: string) => void) {
  // Talk may have been withdrawn while the page was closed.
  let hasAsked = false;
  const ask = async () => {
    const rooms = session.rooms.value;
    // Everyone moderates their direct chats, and should not all keep asking.
    if (
      hasAsked &&
      !rooms.some(
        (room) =>
          waitingTalkIn(room) ||
          hasOwnWithdrawn(room) ||
          (mayRestore(room) && !room.state.partner.value),
      )
    )
      return;
    const answer = await session.request<{ rooms: Record<string, string[]> }>(
      "GET",
      `${HARBOR}/restorable`,
    );
    const untold = rooms.filter((room) => !waitingTalkIn(room));
    restorable.value = answer.rooms;
    hasAsked = true;
    for (const room of untold) {
      const words = waitingTalkIn(room);
      if (words) tell(room, words);
    }
  };
  restorable.value = {};
  const timer = setInterval(() => ask().catch(() => {}), ASK_EVERY_MILLIS);
  return () => clearInterval(timer);
}
