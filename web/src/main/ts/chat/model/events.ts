/** The shapes of docs/client-api.md. */

export type Delivery = "only_on_this_device" | "left_this_device" | "reached_home";
export type Membership = "join" | "invite" | "leave" | "ban";

/** In a creation, that its room is encrypted. In a post, the event to open. In a request, to seal it. */
export const SEALED = "chat.harbor.sealed";
/** In a post of such a room whose text only says why it cannot be read. */
export const UNREADABLE = "chat.harbor.unreadable";
export type Unreadable = "key_awaited" | "no_key" | "damaged";

export interface RoomEvent {
  event_id: string;
  type: string;
  sender: string;
  origin_server_ts: number;
  state_key?: string;
  redacts?: string;
  content: {
    body?: string;
    "m.mentions"?: { user_ids?: string[] };
    "m.new_content"?: { body: string };
    "m.relates_to"?: {
      rel_type?: string;
      event_id?: string;
      key?: string;
      "m.in_reply_to"?: { event_id: string };
    };
    [field: string]: unknown;
  };
  unsigned: {
    "chat.harbor.order": string;
    "chat.harbor.previous"?: string;
    "chat.harbor.talk"?: boolean;
    "chat.harbor.restored"?: boolean;
    "chat.harbor.unwitnessed"?: boolean;
    "chat.harbor.unwitnessed_edit"?: RoomEvent;
    /** By user or `default`, the places in the order at which an office began and ended. */
    "chat.harbor.terms"?: Record<string, Record<string, "held" | "not_held" | "by_default">>;
    "chat.harbor.delivery"?: Delivery;
    "chat.harbor.withdrawn"?: string;
    "chat.harbor.withdrawn_text"?: string;
    [SEALED]?: string;
    "chat.harbor.edits"?: string;
    /** Set by the page, on a message that it has shown and that its present host lacks. */
    "chat.harbor.absent"?: boolean;
    prev_content?: { membership?: Membership };
    transaction_id?: string;
    redacted_because?: RoomEvent;
    "m.relations"?: { "m.replace"?: RoomEvent };
  };
}

/** All that an invitation shows of a state event. */
export type StateEvent = Pick<RoomEvent, "type" | "sender" | "state_key" | "content">;

export interface Status {
  role: "attendee" | "organiser" | "gateway" | "home";
  neighbours: number;
  gateway_near: boolean;
  online: boolean;
  neighbour_online: boolean;
  catching_up: boolean;
  events_missing: number;
  storage_full: boolean;
  events_held: number;
  needs_upgrade?: boolean;
}

export interface Gap {
  end: string;
  events_missing: number;
  events_missing_at_first: number;
}

export interface RoomSync {
  account_data?: Sync["account_data"];
  /** Null when it has closed. */
  "chat.harbor.gap"?: Gap | null;
  summary?: { "m.joined_member_count": number; "chat.harbor.official": boolean };
  state: { events: RoomEvent[]; "chat.harbor.whole": boolean };
  timeline: { events: RoomEvent[]; limited: boolean; prev_batch?: string };
  "chat.harbor.withdrawn": Record<string, string>;
  "chat.harbor.withdrawn_by"?: string;
  "chat.harbor.returned": string[];
  "chat.harbor.superseded": RoomEvent[];
}

export interface Sync {
  next_batch: string;
  "chat.harbor.afresh": boolean;
  "chat.harbor.status": Status;
  "chat.harbor.delivery": Record<string, Delivery>;
  account_data?: { events: { type: string; content: unknown }[] };
  rooms: {
    join: Record<string, RoomSync>;
    leave: Record<string, RoomSync>;
    invite: Record<string, { invite_state: { events: StateEvent[] } }>;
  };
}

export interface Page {
  chunk: RoomEvent[];
  state?: RoomEvent[];
  end?: string;
  "chat.harbor.gap"?: Gap;
}

export const orderOf = (event: RoomEvent) => event.unsigned["chat.harbor.order"];

/** Why the event does not count, if it does not. */
export const verdictOf = (event: RoomEvent) => event.unsigned["chat.harbor.withdrawn"];

export const asWithdrawn = (event: RoomEvent, verdict: string): RoomEvent => ({
  ...event,
  unsigned: { ...event.unsigned, "chat.harbor.withdrawn": verdict },
});

/** An event's id ends in the last two bytes of its author's number. */
export const mayBeBy = (id: string, user: string) =>
  parseInt(id.slice(-4), 16) === parseInt(user.slice("@u".length)) % 0x10000;

export const isEdit = (event: RoomEvent) => "chat.harbor.edits" in event.unsigned;

/** The index of the first item whose key is at least `key`, in a list sorted by it. */
export function firstFrom<T, K>(items: readonly T[], key: K, keyOf: (item: T) => K): number {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (keyOf(items[middle]!) < key) low = middle + 1;
    else high = middle;
  }
  return low;
}
