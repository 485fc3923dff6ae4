import { computed, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { orderOf, type Page, type RoomEvent } from "./events";
import { isReadable, loneMessage } from "./messages";
import { isFinal, roomPath } from "./requests";
import type { Room } from "./Room";

const KEPT_MAX = 20;

/** What outlives a reload, so that the node is not made to read the same thousands again. */
interface Sought {
  upTo: string;
  found: string[];
}

/** The unread mentions that lie before all that is loaded, which only the node can find. */
export class EarlierMentions {
  private readonly events = signal<readonly RoomEvent[]>([]);
  /** How many gaps the timeline had had at the last search. Anything may have changed in another. */
  private readonly soughtAt = signal(-1);

  /** Without those that are loaded by now, or that a sync has taken back. */
  readonly messages = computed(() => {
    const { timeline } = this.room;
    const deleted = new Set(timeline.events.value.map((event) => event.redacts));
    return this.events.value
      .map((event) => this.room.lone(timeline.get(event.event_id) ?? event))
      .filter(({ id }) => !deleted.has(id) && !timeline.withdrawnElsewhere.value.has(id))
      .filter(({ id, order }) => !timeline.covers(order) && !this.room.message(id))
      .filter(isReadable);
  });

  constructor(private readonly room: Room) {}

  get isDue(): boolean {
    const { timeline, reading } = this.room;
    return !timeline.covers(reading.readThrough) && this.soughtAt.value !== timeline.gaps.value;
  }

  async seek() {
    const { timeline, reading, shelf } = this.room;
    const [gaps, loadedFrom] = [timeline.gaps.value, timeline.loadedFrom];
    const { upTo = "", found = [] } = shelf.get<Sought>("mentions") ?? {};
    const known = await Promise.all(found.map((id) => timeline.fetch(id)));
    const more = await this.between([upTo, reading.readThrough].sort()[1]!, loadedFrom);
    const events = [...known.flatMap((event) => event ?? []), ...more].filter(
      (event) => reading.isUnseen(orderOf(event)) && this.room.mentionsUser(loneMessage(event)),
    );
    const byId = new Map(events.map((event) => [event.event_id, event]));
    this.events.value = [...byId.values()].slice(-KEPT_MAX);
    this.soughtAt.value = gaps;
    // A node that is catching up may yet get more of that stretch.
    if (this.room.session.status.value?.catching_up || timeline.missing.value) return;
    const ids = this.events.value.map((event) => event.event_id);
    shelf.put("mentions", { upTo: loadedFrom, found: ids } satisfies Sought);
  }

  private async between(after: string, before: string): Promise<RoomEvent[]> {
    const events: RoomEvent[] = [];
    let from = after < before ? before : undefined;
    while (from !== undefined && events.length < KEPT_MAX) {
      const places = Object.entries({ from, to: after }).filter(([, key]) => /^\w+$/.test(key));
      const query = places.map(([name, key]) => `${name}=t${key}`).join("&");
      const path = `${HARBOR}${roomPath(this.room.id, "mentions")}?${query}`;
      const page = await this.room.session.request<Page>("GET", path).catch((failure): Page => {
        if (isFinal(failure)) return { chunk: [] };
        throw failure;
      });
      const own = page.chunk.filter((event) => this.room.mentionsUser(loneMessage(event)));
      events.unshift(...own.reverse());
      from = page.end?.slice(1);
    }
    return events;
  }
}
