import type { RoomEvent, RoomSync } from "../../../main/ts/chat/model/events";
import type { Table } from "../../../main/ts/chat/model/Table";

export const [ANA, BEN] = ["@u1:harbor", "@u2:harbor"];

export function seeded(seed: number): (below: number) => number {
  return (below) => {
    seed = (seed + 0x6d2b79f5) | 0;
    let mixed = Math.imul(seed ^ (seed >>> 15), 1 | seed);
    mixed ^= mixed + Math.imul(mixed ^ (mixed >>> 7), 61 | mixed);
    return ((mixed ^ (mixed >>> 14)) >>> 0) % below;
  };
}

/** Lets every promise that can go on do so. */
export const settle = () => new Promise((done) => setImmediate(done));

export function memoryStorage(itemsMax = Infinity): Storage {
  const items = new Map<string, string>();
  return {
    get length() {
      return items.size;
    },
    key: (index) => [...items.keys()][index] ?? null,
    getItem: (key) => items.get(key) ?? null,
    setItem(key, value) {
      if (!items.has(key) && items.size >= itemsMax) throw new Error("full");
      items.set(key, value);
    },
    removeItem: (key) => void items.delete(key),
    clear: () => items.clear(),
  };
}

export function memoryTable<T>(keyPath: keyof T): Table<T> & { isFull: boolean } {
  const records = new Map<string, T>();
  const table = {
    isFull: false,
    all: async (prefix = "") =>
      [...records.keys()]
        .filter((key) => key.startsWith(prefix))
        .sort()
        .map((key) => structuredClone(records.get(key)!)),
    async addIfAbsent(record: T) {
      if (!records.has(record[keyPath] as string)) await table.put([record]);
      return records.get(record[keyPath] as string)!;
    },
    async put(some: T[]) {
      if (table.isFull) throw new DOMException("full", "QuotaExceededError");
      for (const record of some) records.set(record[keyPath] as string, structuredClone(record));
    },
    remove: async (...keys: string[]) => keys.forEach((key) => records.delete(key)),
  };
  return table;
}

export const idAt = (place: number) => `$${place}`;

/** A message of Ben's, unless `fields` say otherwise. */
export function eventAt(place: number, fields: Partial<RoomEvent> = {}): RoomEvent {
  return {
    event_id: idAt(place),
    type: "m.room.message",
    sender: BEN,
    origin_server_ts: place,
    content: { body: `message ${place}` },
    ...fields,
    unsigned: { ...fields.unsigned, "chat.harbor.order": place.toString(16).padStart(56, "0") },
  };
}

export const editOf = (target: string, body: string): Partial<RoomEvent> => ({
  content: {
    "m.new_content": { body },
    "m.relates_to": { rel_type: "m.replace", event_id: target },
  },
  unsigned: { "chat.harbor.order": "", "chat.harbor.edits": target },
});

export const reactionTo = (target: string): Partial<RoomEvent> => ({
  type: "m.reaction",
  content: { "m.relates_to": { rel_type: "m.annotation", event_id: target, key: "+" } },
});

export const redactionOf = (target: string): Partial<RoomEvent> => ({
  type: "m.room.redaction",
  content: {},
  redacts: target,
});

export const memberAt = (place: number, user: string, membership: string, displayname = "") =>
  eventAt(place, { type: "m.room.member", state_key: user, content: { membership, displayname } });

export function roomSync(events: RoomEvent[], rest: Partial<RoomSync> = {}): RoomSync {
  return {
    state: { events: [], "chat.harbor.whole": false },
    timeline: { events, limited: false },
    "chat.harbor.withdrawn": {},
    "chat.harbor.returned": [],
    "chat.harbor.superseded": [],
    ...rest,
  };
}
