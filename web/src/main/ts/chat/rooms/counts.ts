import { effect, signal, untracked } from "@preact/signals";
import { numeral } from "../../common/i18n";
import { lateFrom, seekLate } from "../model/lateSearch";
import { pauseAfter } from "../model/requests";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";

const UNREAD_SHOWN_MAX = 99;
const PAGE = 250;
const LOADED_MAX = 4_000;

/** Beyond this a count depends on how much is loaded, so no screen gives it. */
export const unreadInWords = (count: number) =>
  count > UNREAD_SHOWN_MAX ? `${numeral(UNREAD_SHOWN_MAX)}+` : numeral(count);

/** How many of the user's messages are still only in this browser, or on its node. */
export function unsentIn(room: Room): number {
  const waiting = room.outgoing.value.filter((entry) => entry.deed.kind === "post");
  return waiting.length + ownIn(room).filter((id) => isStuck(room, id)).length;
}

const ownIn = (room: Room) =>
  room.messages.value.filter(({ sender }) => sender === room.session.user).map(({ id }) => id);

const isStuck = (room: Room, id: string) =>
  room.session.deliveries.of(id) === "only_on_this_device";

/**
 * A first sync brings only the end of each room. This reads on, a page at a time, until the counts
 * are what they were before the reload, and has the node find the mentions beyond. Returns the way
 * to stop.
 */
export function loadWhatCountsNeed(session: Session): () => void {
  const busy = signal(false);
  return effect(() => {
    if (busy.value || session.connection.value !== "live") return;
    const joined = session.rooms.value.filter((room) => room.membership.value === "join");
    const short = joined.find((each) => each.timeline.hasEarlier && needsMore(each));
    const room = short ?? joined.find((each) => each.earlierMentions.isDue);
    if (!room) return;
    busy.value = true;
    void untracked(() => (short ? loadMore(room) : room.earlierMentions.seek()))
      .catch((failure) => pauseAfter(failure, Infinity))
      .then(() => (busy.value = false));
  });
}

async function loadMore(room: Room) {
  await seekLate(room);
  if (untracked(() => needsMore(room))) await room.timeline.loadEarlier(PAGE);
}

function needsMore(room: Room): boolean {
  const { timeline, reading } = room;
  if (timeline.covers("")) return false;
  if (timeline.events.value.length >= LOADED_MAX) return false;
  // Messages leave in order, so if the earliest own one has left, all before it have.
  if (isStuck(room, ownIn(room)[0] ?? "")) return true;
  // Only what lies behind the marker can be late. To reach the marker itself may take a night's talk.
  const from = lateFrom(room);
  if (from && from < reading.upTo.value && !timeline.covers(from)) return true;
  return !timeline.covers(reading.readThrough) && reading.unread.value <= UNREAD_SHOWN_MAX;
}
