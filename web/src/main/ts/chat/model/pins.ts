/**
 * Each pin is a setting of its own, so that pins made on both sides of a split all survive it.
 * An urgent pin, in the announcements, is shown on every screen. See docs/client-api.md.
 */
import { computed, type ReadonlySignal } from "@preact/signals";
import { Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { orderOf, type RoomEvent, verdictOf } from "./events";
import { fold, type Register, type Write } from "./pinRegisters";
import { roomPath } from "./requests";
import { isAnnouncements, type Room } from "./Room";

export interface Pin {
  /** The id of the message. */
  message: string;
  urgent: boolean;
  /** Of the setting that made it. */
  order: string;
}

export type PinRegister = Register<Write & { event: RoomEvent }>;

const PREFIX = "pin.";
const folded = new WeakMap<Room, ReadonlySignal<PinRegister[]>>();

const messageOf = (event: RoomEvent) => `$${event.state_key!.slice(PREFIX.length)}`;
const settingsIn = (room: Room) => room.state.settingsUnder(PREFIX) as RoomEvent[];
const valueOf = (room: Room, message: string) => room.state.setting(PREFIX + message.slice(1));

/** The latest first. */
export function pinsIn(room: Room): Pin[] {
  if (room.membership.value !== "join") return [];
  const running = room.session.urgent.running.value.filter(({ room_id }) => room_id === room.id);
  const plain = isAnnouncements(room) ? ["pinned"] : ["pinned", "urgent"];
  const pins = [
    ...settingsIn(room)
      .filter(({ content }) => plain.includes(content.value as string))
      .map((event) => ({ message: messageOf(event), urgent: false, order: orderOf(event) })),
    ...running.map(({ event_id, pin }) => ({ message: event_id, urgent: true, order: pin.order })),
  ];
  return [...new Map(pins.map((pin) => [pin.message, pin])).values()].sort((a, b) =>
    a.order < b.order ? 1 : -1,
  );
}

/**
 * By the writes that the page holds. Each comes after the messages that it names, so a register is
 * exact if all its wordings are loaded.
 */
export function registersIn(room: Room): PinRegister[] {
  const registers = folded.get(room) ?? computed(() => fold(writesIn(room)));
  folded.set(room, registers);
  return registers.value;
}

function writesIn(room: Room) {
  const loaded = room.timeline.events.value.filter(
    (event) =>
      event.type === "chat.harbor.setting" &&
      event.state_key?.startsWith(PREFIX) &&
      !verdictOf(event),
  );
  return [...new Map([...loaded, ...settingsIn(room)].map((it) => [it.event_id, it])).values()]
    .sort((a, b) => (orderOf(a) < orderOf(b) ? -1 : 1))
    .map((event) => ({ message: messageOf(event), value: `${event.content.value}`, event }));
}

/** The message that has taken this one's place in an announcement. */
export function replacementOf(room: Room, message: string): string | undefined {
  const wording =
    room.session.urgent.find(message)?.event_id ??
    registersIn(room).find((each) => each.wordings.includes(message))?.wording;
  return wording === message ? undefined : wording;
}

export const mayPin = (room: Room) =>
  room.membership.value === "join" && room.state.may(room.session.user, "state_default");

/** Without a kind, it unpins, and so ends an announcement. */
export async function setPin(room: Room, message: string, kind?: "pinned" | "urgent") {
  const running = room.session.urgent.find(message);
  const first = running?.wordings?.[0] ?? message;
  if (kind === "pinned" && running && message === first)
    throw new Refusal(403, "M_FORBIDDEN", t("Its urgent announcement is pinned already."));
  const ends = !kind && running?.event_id === message && valueOf(room, first) !== "pinned";
  return put(room, ends ? first : message, kind ?? "");
}

/** Puts a message in force, in the announcement that began with `first`. */
export const correctPin = (room: Room, first: string, message: string) =>
  put(room, first, `urgent ${message}`);

function put(room: Room, message: string, value: string) {
  const path = roomPath(room.id, "state", "chat.harbor.setting", PREFIX + message.slice(1));
  return room.session.request("PUT", path, { value });
}
