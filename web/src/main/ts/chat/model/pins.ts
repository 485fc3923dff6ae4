/**
 * Each pin is a setting of its own, so that pins made on both sides of a split all survive it.
 * An urgent pin, in the announcements, is shown on every screen. See docs/client-api.md.
 */
import { orderOf, type RoomEvent } from "./events";
import { roomPath } from "./requests";
import type { Room } from "./Room";

export type PinKind = "pinned" | "urgent";

export interface Pin {
  /** The id of the message. */
  message: string;
  urgent: boolean;
  /** The setting that made it. */
  event: RoomEvent;
}

const PREFIX = "pin.";

/** The latest first. */
export function pinsIn(room: Room): Pin[] {
  if (room.membership.value !== "join") return [];
  return (room.state.settingsUnder(PREFIX) as RoomEvent[])
    .filter(({ content }) => content.value === "pinned" || content.value === "urgent")
    .sort((a, b) => (orderOf(a) < orderOf(b) ? 1 : -1))
    .map((event) => ({
      message: `$${event.state_key!.slice(PREFIX.length)}`,
      urgent: event.content.value === "urgent",
      event,
    }));
}

/** The last setting that pinned or unpinned a message. */
export const pinEventOf = (room: Room, message: string) =>
  room.state.settingsUnder(PREFIX + message.slice(1))[0] as RoomEvent | undefined;

export const mayPin = (room: Room) =>
  room.membership.value === "join" && room.state.may(room.session.user, "state_default");

/** The announcement that has corrected this one, and so ended it. */
export function replacementOf(room: Room, message: string): string | undefined {
  const value = room.state.setting(PREFIX + message.slice(1));
  return value?.startsWith("$") ? value : undefined;
}

export const correctionsIn = (room: Room) =>
  room.state
    .settingsUnder(PREFIX)
    .map(({ content }) => String(content.value))
    .filter((value) => value.startsWith("$"));

export const isReplacement = (room: Room, message: string) => correctionsIn(room).includes(message);

/** Without a kind, it unpins. */
export const setPin = (room: Room, message: string, kind?: PinKind) =>
  put(room, message, kind ?? "");

/** Unpins an announcement, and names the one that takes its place. */
export const replacePin = (room: Room, message: string, by: string) => put(room, message, by);

function put(room: Room, message: string, value: string) {
  const path = roomPath(room.id, "state", "chat.harbor.setting", PREFIX + message.slice(1));
  return room.session.request("PUT", path, { value });
}
