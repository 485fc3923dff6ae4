/** The node's stream of syncs, as docs/client-api.md describes it. */
import { HARBOR } from "../../common/api";
import type { RoomEvent, RoomSync, Status, Sync } from "./events";
import type { Removals } from "./Screening";

/** For a page that nobody looks at, or that has no other host to go to. It spares the battery. */
export const SLOW_HEARTBEAT_MILLIS = 30_000;

/** A sync without what is empty or unchanged. */
export interface Line extends Partial<Omit<Sync, "rooms">> {
  rooms?: Partial<Sync["rooms"]>;
  "chat.harbor.removals"?: Removals;
  "chat.harbor.host"?: { fitness?: number; users?: number; leaving?: boolean };
}

export function streamPath(since: string | undefined, heartbeatMillis: number): string {
  const query = new URLSearchParams({ compact: "1", heartbeat: String(heartbeatMillis) });
  if (since) query.set("since", since);
  return `${HARBOR}/sync?${query}`;
}

/** What a line leaves to the page. */
interface Known {
  status: Status | undefined;
  ownMembership(room: string): RoomEvent[];
}

const NOTHING = {
  "chat.harbor.withdrawn": {},
  "chat.harbor.returned": [],
  "chat.harbor.superseded": [],
};

/** Undefined for a heartbeat. */
export function syncOf(line: Line, known: Known): Sync | undefined {
  const status = line["chat.harbor.status"] ?? known.status;
  if (!status || !(line.rooms ?? line["chat.harbor.status"])) return undefined;
  const join: Record<string, RoomSync> = {};
  for (const [id, part] of Object.entries(line.rooms?.join ?? {})) {
    // All members share this part, so its whole state has the user only if that has changed.
    const own = part.state["chat.harbor.whole"] ? known.ownMembership(id) : [];
    const state = { ...part.state, events: [...own, ...part.state.events] };
    join[id] = { ...NOTHING, ...part, state };
  }
  return {
    next_batch: "",
    "chat.harbor.afresh": false,
    "chat.harbor.delivery": {},
    ...line,
    "chat.harbor.status": status,
    rooms: { leave: {}, invite: {}, ...line.rooms, join },
  };
}
