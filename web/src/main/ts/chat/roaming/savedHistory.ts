/** The end of each room, kept in the browser so that the app has something to show with no host. */
import { orderOf, type RoomEvent, type RoomSync, type Status, verdictOf } from "../model/events";
import type { Room } from "../model/Room";
import type { Withdrawal } from "../model/Timeline";

const EVENTS_MAX = 50;
const WITHDRAWALS_MAX = 200;
/** The outbox shares the browser's 5 MB, and matters more. */
const LENGTH_MAX = 600_000;

export interface SavedRoom extends RoomSync {
  withdrawals?: [id: string, Withdrawal][];
}

export interface SavedHistory {
  status?: Status;
  rooms: Record<string, SavedRoom>;
}

export function historyToSave(rooms: readonly Room[], status: Status | undefined): SavedHistory {
  const joined = rooms.filter((room) => room.membership.value === "join");
  const saved = joined.map((room) => [room.id, asSync(room, LENGTH_MAX / joined.length)]);
  return { status, rooms: Object.fromEntries(saved) };
}

/** The page keeps an event as it came, and applies deletions only to what it shows. */
function withoutDeleted(event: RoomEvent, deleted: Set<string | undefined>): RoomEvent {
  const { event_id, unsigned } = event;
  const isDeleted = deleted.has(event_id) || deleted.has(unsigned["chat.harbor.edits"]);
  const edits = [unsigned["m.relations"]?.["m.replace"], unsigned["chat.harbor.unwitnessed_edit"]];
  if (!isDeleted && !edits.some((edit) => deleted.has(edit?.event_id))) return event;
  return {
    ...event,
    content: isDeleted ? {} : event.content,
    unsigned: { ...unsigned, "m.relations": undefined, "chat.harbor.unwitnessed_edit": undefined },
  };
}

function asSync(room: Room, lengthMax: number): SavedRoom {
  const { user, deliveries } = room.session;
  const events: RoomEvent[] = [];
  const latest = room.timeline.events.value.filter((event) => !verdictOf(event)).slice(-EVENTS_MAX);
  const deleted = new Set(
    room.timeline.events.value.flatMap((each) => (!verdictOf(each) && each.redacts) || []),
  );
  for (const event of latest.reverse().map((each) => withoutDeleted(each, deleted))) {
    if ((lengthMax -= JSON.stringify(event).length) < 0) break;
    const delivery = deliveries.of(event.event_id);
    events.unshift({ ...event, unsigned: { ...event.unsigned, "chat.harbor.delivery": delivery } });
  }
  const people = [user, room.state.partner.value ?? user, ...events.map((event) => event.sender)];
  return {
    summary: {
      "m.joined_member_count": room.state.joinedCount.value,
      "chat.harbor.official": room.official.value,
    },
    state: { events: room.state.eventsFor(people) as RoomEvent[], "chat.harbor.whole": true },
    timeline: { events: [], limited: true, prev_batch: `t${events[0] ? orderOf(events[0]) : "~"}` },
    // Unlike those of a timeline, the state events among these do not override the state.
    "chat.harbor.superseded": events,
    "chat.harbor.withdrawn": {},
    "chat.harbor.returned": [],
    withdrawals: [...room.timeline.withdrawals].slice(-WITHDRAWALS_MAX),
  };
}
