/**
 * What came behind the marker while no page was open is found among the last 500 messages. The node
 * gives only their names, so that a page loads them only as far as one that was never seen.
 */
import { HARBOR } from "../../common/api";
import { printOf, timeOf } from "./readMarks";
import { roomPath } from "./requests";
import type { Room } from "./Room";

const ID_DIGITS = 40;

/** It holds until the timeline's next gap, in which anything may have come. */
const searches = new WeakMap<Room, { gaps: number; seenUpTo: Promise<string>; found?: string }>();

function searchIn(room: Room) {
  const search = searches.get(room);
  return search?.gaps === room.timeline.gaps.value ? search : undefined;
}

/** How far back to load for late messages, as far as is known. */
export const lateFrom = (room: Room) => room.reading.rememberedFrom(searchIn(room)?.found);

/** Moves `lateFrom` forward. If the node cannot say, it stays. */
export async function seekLate(room: Room) {
  const [from, gaps] = [lateFrom(room), room.timeline.gaps.value];
  if (from === undefined || room.timeline.covers(from)) return;
  const search = searchIn(room) ?? { gaps, seenUpTo: seenUpTo(room).catch(() => "") };
  searches.set(room, search);
  search.found = await search.seenUpTo;
}

async function seenUpTo({ id, session, reading }: Room): Promise<string> {
  const { since, upTo, seen } = reading.shared;
  const to = timeOf(since).padEnd(16, "0") + "0".repeat(ID_DIGITS);
  const path = `${HARBOR}${roomPath(id, "names")}?from=t${upTo}&to=t${to}`;
  const { names } = await session.request<{ names?: string[] }>("GET", path);
  if (!names) return "";
  const unseen = names.filter(
    (each) => `${timeOf(each)}~` > since && each !== printOf(since) && !seen.has(each),
  );
  return [...unseen.map(timeOf), upTo].sort()[0]!;
}
