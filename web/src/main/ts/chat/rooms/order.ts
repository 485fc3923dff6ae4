import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";
import { successorOf } from "../people/successor";
import { isQueued } from "../reports/queue";

/** What `venue make` has written into the announcements: the event's name, or an address. */
export const venueSetting = (session: Session, key: "event" | "address" | "home" | "gateways") =>
  session.rooms.value.find(isAnnouncements)?.state.setting(key) || undefined;

/** Invitations, the announcements, and then the other rooms by their latest message. */
export function listedRooms(session: Session): { present: Room[]; past: Room[] } {
  const rooms = session.rooms.value
    .filter((room) => !room.unwanted.value && !isQueued(room))
    .sort((a, b) => (rankOf(a) < rankOf(b) ? 1 : -1));
  return { present: rooms.filter((room) => !isPast(room)), past: rooms.filter(isPast) };
}

function isPast(room: Room): boolean {
  const { membership, state, reading, outgoing } = room;
  if (membership.value === "leave" || membership.value === "ban" || state.archived.value)
    return true;
  return successorOf(room) !== undefined && reading.unread.value + outgoing.value.length === 0;
}

function rankOf(room: Room): string {
  const tier = room.membership.value === "invite" ? 2 : Number(isAnnouncements(room));
  return `${tier}${room.latest.value?.order ?? ""} ${room.id}`;
}
