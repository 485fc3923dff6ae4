import { firstFrom, orderOf, verdictOf, type RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import type { Outgoing } from "../model/Outbox";

/** Keys are order keys, or made to sort before or after them all. */
export type Row = { key: string; time: number } & (
  | { kind: "start" }
  | { kind: "gap" }
  /** `fold` is the open run of unwitnessed messages that begins with it. */
  | { kind: "message"; message: Message; fold?: Message[] }
  | { kind: "folded"; fold: Message[] }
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
  /** The unwitnessed messages that the reader has opened. */
  opened: ReadonlySet<string>,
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
    if (message.folded) {
      const isOpen = opened.has(message.id);
      const fold = runFrom(messages, i, (each) => !!each.folded && opened.has(each.id) === isOpen);
      i += fold.length - 1;
      if (!isOpen) rows.push({ kind: "folded", key, time, fold });
      for (const each of isOpen ? fold : []) {
        addNoticesBefore(each.order);
        const row = { kind: "message", key: each.order, time: each.time, message: each } as const;
        rows.push(each === message ? { ...row, fold } : row);
      }
      continue;
    }
    if (!withdrawn || sender === user) rows.push({ kind: "message", key, time, message });
    else {
      const { length } = runFrom(messages, i, (each) => !!each.withdrawn);
      const count = length <= WITHDRAWN_APART_MAX ? 1 : length;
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

/** One sender's messages, for as long as they fit. */
function runFrom(messages: readonly Message[], from: number, fits: (each: Message) => boolean) {
  let to = from;
  while (messages[to]?.sender === messages[from]!.sender && fits(messages[to]!)) to++;
  return messages.slice(from, to);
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
  if (previous?.kind !== "message" || row.kind !== "message" || row.fold) return false;
  return (
    previous.message.sender === row.message.sender && row.time - previous.time < GROUP_GAP_MILLIS
  );
}
