import { batch, computed, signal, type ReadonlySignal } from "@preact/signals";
import { firstFrom, orderOf, verdictOf, type RoomEvent } from "./events";
import { isMessage, isReadable, loneMessage, type Message } from "./messages";
import type { Shelf } from "./Shelf";

const REMEMBERED_MAX = 500;

/** What outlives a reload. Any message from `since` to `upTo` that is not `known` came after it. */
interface Bookmark {
  upTo: string;
  since: string;
  known: string[];
}

interface Source {
  user: string;
  messages: ReadonlySignal<readonly Message[]>;
  event(id: string): RoomEvent | undefined;
  mentionsUser(message: Message): boolean;
}

const brief = (id: string) => id.slice(1, 11);

/**
 * What the user has read. One marker is not enough, since a message can arrive behind it: such a
 * message is *late* until it has been on the screen.
 */
export class Reading {
  /** The order key of the last message that has been on the screen. */
  readonly upTo = signal("");
  private readonly lateOrders = signal<ReadonlyMap<string, string>>(new Map());
  private readonly arrivals: [id: string, order: string][] = [];
  private readonly bookmark: Bookmark | undefined;
  private readonly known: Set<string>;
  private saved: { messages: readonly Message[]; upTo: string } | undefined;

  /** In order. Some may lie before what is loaded. */
  readonly late = computed(() => {
    const held = this.source.messages.value;
    return [...this.lateOrders.value.keys()]
      .flatMap((id) => this.source.event(id) ?? [])
      .map((event) => {
        const message = held[firstFrom(held, orderOf(event), (each) => each.order)];
        return message?.id === event.event_id ? message : loneMessage(event);
      })
      .filter(isReadable)
      .sort((a, b) => (a.order < b.order ? -1 : 1));
  });
  /** The messages of others after the marker, as far as they are loaded. */
  readonly fresh = computed(() => {
    const messages = this.source.messages.value;
    return messages
      .slice(firstFrom(messages, `${this.upTo.value}+`, (each) => each.order))
      .filter((message) => message.sender !== this.source.user && isReadable(message));
  });
  readonly unread = computed(() => this.late.value.length + this.fresh.value.length);
  readonly mentions = computed(
    () =>
      [...this.late.value, ...this.fresh.value].filter((m) => this.source.mentionsUser(m)).length,
  );

  constructor(
    private readonly source: Source,
    private readonly shelf: Shelf,
  ) {
    this.bookmark = shelf.get<Bookmark>("read");
    this.known = new Set(this.bookmark?.known);
    this.upTo.value = this.bookmark?.upTo ?? "";
    this.lateOrders.value = new Map(shelf.get<[string, string][]>("late"));
  }

  /** How far back to load, to have what was late, and to find what came late while the app was closed. */
  get rememberedFrom(): string | undefined {
    return [...this.lateOrders.peek().values(), this.bookmark?.since].sort()[0];
  }

  given(event: RoomEvent) {
    const [id, order, { bookmark }] = [brief(event.event_id), orderOf(event), this];
    if (!bookmark || order < bookmark.since || order > bookmark.upTo || this.known.has(id)) return;
    this.known.add(id);
    this.arrived(event);
  }

  arrived(event: RoomEvent) {
    if (!isMessage(event) || verdictOf(event) || event.sender === this.source.user) return;
    if (orderOf(event) < this.upTo.value) this.arrivals.push([event.event_id, orderOf(event)]);
  }

  /** Takes in the arrivals of a whole sync or page at once. */
  changed() {
    if (this.arrivals.length > 0)
      this.keepLate([...this.lateOrders.value, ...this.arrivals.splice(0)]);
  }

  /** These have been on the screen. */
  saw(messages: readonly Pick<Message, "id" | "order">[]) {
    const seen = new Set(messages.map(({ id }) => id));
    const late = [...this.lateOrders.value].filter(([id]) => !seen.has(id));
    batch(() => {
      if (late.length < this.lateOrders.value.size) this.keepLate(late);
      for (const { order } of messages) if (order > this.upTo.value) this.upTo.value = order;
    });
    this.saveBookmark();
  }

  /** Another of the user's browsers has read this far. */
  readElsewhere(upTo: string) {
    if (upTo <= this.upTo.value) return;
    this.upTo.value = upTo;
    this.saveBookmark();
  }

  /** A heal can bring thousands, which nobody should have to scroll through. */
  dismissLate() {
    this.keepLate([]);
    this.saveBookmark();
  }

  /** Another tab may have read on. */
  reload() {
    const upTo = this.shelf.get<Bookmark>("read")?.upTo ?? "";
    if (upTo > this.upTo.value) this.upTo.value = upTo;
    const late = new Map(this.shelf.get<[string, string][]>("late"));
    if (late.size < Math.min(REMEMBERED_MAX, this.lateOrders.value.size))
      this.lateOrders.value = late;
  }

  private keepLate(late: [id: string, order: string][]) {
    this.lateOrders.value = new Map(late);
    this.shelf.put("late", late.slice(-REMEMBERED_MAX));
  }

  private saveBookmark() {
    const [messages, upTo] = [this.source.messages.value, this.upTo.value];
    if (this.saved?.messages === messages && this.saved.upTo === upTo) return;
    this.saved = { messages, upTo };
    const end = firstFrom(messages, `${upTo}+`, (each) => each.order);
    const read = messages.slice(Math.max(0, end - REMEMBERED_MAX), end);
    const known = read.map(({ id }) => brief(id));
    this.shelf.put("read", { upTo, since: read[0]?.order ?? upTo, known } satisfies Bookmark);
  }
}
