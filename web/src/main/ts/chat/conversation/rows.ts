import { firstFrom, orderOf, verdictOf, type RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import type { Outgoing } from "../model/Outbox";

/** Keys are order keys, or made to sort before or after them all. */
export type Row = { key: string; time: number } & (
  | { kind: "start" }
  | { kind: "gap" }
  | { kind: "message"; message: Message }
  | { kind: "withdrawn"; message: Message; count: number }
  | { kind: "notice"; event: RoomEvent }
  | { kind: "outgoing"; entry: Outgoing }
);

const WITHDRAWN_APART_MAX = 3;
const GROUP_GAP_MILLIS = 5 * 60_000;

// Among thousands of members, joins and leaves would drown the talk.
const isNotable = (event: RoomEvent) =>
  (event.type === "m.room.topic" ||
    event.content.membership === "ban" ||
    (event.content.membership === "leave" && event.unsigned.prev_content?.membership === "ban")) &&
  !verdictOf(event);

export function rowsOf(
  user: string,
  events: readonly RoomEvent[],
  messages: readonly Message[],
  outgoing: readonly Outgoing[],
): Row[] {
  const rows: Row[] = [{ kind: "start", key: "-", time: NaN }];
  const redacted = new Set(
    events.filter((event) => !verdictOf(event)).map((event) => event.redacts),
  );
  const notices = events
    .filter((event) => isNotable(event) && !redacted.has(event.event_id))
    .reverse();
  const addNoticesBefore = (key: string) => {
    while (notices.length > 0 && orderOf(notices[notices.length - 1]!) < key) {
      const event = notices.pop()!;
      rows.push({ kind: "notice", key: orderOf(event), time: event.origin_server_ts, event });
    }
  };
  for (let i = 0; i < messages.length; i++) {
    const message = messages[i]!;
    const { order: key, time, sender, withdrawn } = message;
    addNoticesBefore(key);
    let count = 0;
    while (withdrawn && messages[i + count]?.withdrawn && messages[i + count]!.sender === sender) {
      count++;
    }
    if (!withdrawn || sender === user) rows.push({ kind: "message", key, time, message });
    else {
      if (count <= WITHDRAWN_APART_MAX) count = 1;
      rows.push({ kind: "withdrawn", key, time, message, count });
      i += count - 1;
    }
  }
  addNoticesBefore("~");
  for (const entry of outgoing) {
    rows.push({ kind: "outgoing", key: `~${entry.id}`, time: entry.time, entry });
  }
  return rows;
}

/** Marks where messages are missing. With nothing on show before that, the mark is the first row. */
export function withGap(rows: Row[], key: string | undefined, showsEarlier: boolean): Row[] {
  if (key === undefined) return rows;
  const at = firstFrom(rows, key, (row) => row.key);
  const gap: Row = { kind: "gap", key, time: NaN };
  return [...(showsEarlier ? rows.slice(0, at) : []), gap, ...rows.slice(at)];
}

/** Whether a row goes on from the one before, and so needs no name of its own. */
export function continues(previous: Row | undefined, row: Row): boolean {
  if (previous?.kind !== "message" || row.kind !== "message") return false;
  return (
    previous.message.sender === row.message.sender && row.time - previous.time < GROUP_GAP_MILLIS
  );
}
