import { batch, computed, signal, type ReadonlySignal } from "@preact/signals";
import { firstFrom, orderOf, verdictOf, type RoomEvent } from "./events";
import { isMessage, isReadable, loneMessage, type Message } from "./messages";
import type { Shelf } from "./Shelf";
import { common, holds, without, type Stretch } from "./stretches";

const REMEMBERED_MAX = 500;
const STRETCHES_MAX = 200;

/** What outlives a reload. Any message from `since` to `upTo` that is not `known` came after it. */
interface Bookmark {
  upTo: string;
  since: string;
  known: string[];
  skipped?: Stretch[];
}

interface Source {
  user: string;
  messages: ReadonlySignal<readonly Message[]>;
  event(id: string): RoomEvent | undefined;
  /** Whether all from this key on is loaded. */
  covers(order: string): boolean;
  mentionsUser(message: Message): boolean;
  earlierMentions: ReadonlySignal<readonly Message[]>;
}

const brief = (id: string) => id.slice(1, 11);
const byOrder = (a: Message, b: Message) => (a.order < b.order ? -1 : 1);

/**
 * What the user has read: only what has been on the screen. One marker is not enough. A message can
 * arrive behind it, and is then *late*; and a jump leaves a *skipped* stretch behind it.
 */
export class Reading {
  /** The order key of the last message that has been on the screen, or else of where the user joined. */
  readonly upTo = signal("");
  private readonly lateOrders = signal<ReadonlyMap<string, string>>(new Map());
  private readonly skipped = signal<readonly Stretch[]>([]);
  private readonly arrivals: [id: string, order: string][] = [];
  private readonly bookmark: Bookmark | undefined;
  private readonly known: Set<string>;
  private saved: { messages: readonly Message[]; unseen: string } | undefined;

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
      .sort(byOrder);
  });
  /** The messages of others after the marker, as far as they are loaded. */
  readonly fresh = computed(() => this.unreadIn([this.upTo.value, "~"]));
  /** The unread messages behind the marker, late or skipped, in order. */
  readonly passed = computed(() => {
    const skipped = this.skipped.value.flatMap((stretch) => this.unreadIn(stretch));
    const late = this.lateOrders.value;
    return [...this.late.value, ...skipped.filter(({ id }) => !late.has(id))].sort(byOrder);
  });
  /** It is also the count in the page's title, and what was restored is to notify nobody. */
  readonly unread = computed(
    () => [...this.passed.value, ...this.fresh.value].filter((each) => !each.isRestored).length,
  );
  /** The unread messages that mention the user, loaded or not, in order. */
  readonly mentioning = computed(() => [
    ...this.source.earlierMentions.value.filter(
      ({ id, order }) => this.isUnseen(order) && !this.lateOrders.value.has(id),
    ),
    ...[...this.passed.value, ...this.fresh.value].filter((each) => this.source.mentionsUser(each)),
  ]);
  readonly mentions = computed(() => this.mentioning.value.length);

  constructor(
    private readonly source: Source,
    private readonly shelf: Shelf,
  ) {
    this.bookmark = shelf.get<Bookmark>("read");
    this.known = new Set(this.bookmark?.known);
    this.upTo.value = this.bookmark?.upTo ?? "";
    this.skipped.value = this.bookmark?.skipped ?? [];
    this.lateOrders.value = new Map(shelf.get<[string, string][]>("late"));
  }

  /** How far back to load, to have what was late, and to find what came late while the app was closed. */
  get rememberedFrom(): string | undefined {
    return [...this.lateOrders.peek().values(), this.bookmark?.since].sort()[0];
  }

  /** All up to this key has been read, but for what came late. */
  get readThrough(): string {
    return this.skipped.value[0]?.[0] ?? this.upTo.value;
  }

  isUnseen(order: string): boolean {
    return holds(this.unseen, order);
  }

  /** What was said before the user first joined is history, and not unread. */
  joinedAt(order: string) {
    if (this.upTo.peek()) return;
    const messages = this.source.messages.peek();
    // What comes after the last of that history is new and not late, whatever its sender's clock.
    this.upTo.value =
      messages[firstFrom(messages, order, (each) => each.order) - 1]?.order ?? order;
  }

  given(event: RoomEvent) {
    const [id, order, { bookmark }] = [brief(event.event_id), orderOf(event), this];
    if (!bookmark || order < bookmark.since || order > bookmark.upTo || this.known.has(id)) return;
    this.known.add(id);
    // In a stretch that was skipped, it may only have been left unloaded.
    if (!this.isUnseen(order)) this.arrived(event);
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

  /** Each of these has been on the screen, with no message left out between its first and last. */
  saw(...screens: (readonly Pick<Message, "id" | "order">[])[]) {
    const seen = new Set(screens.flat().map(({ id }) => id));
    const late = [...this.lateOrders.value].filter(([id]) => !seen.has(id));
    let { unseen } = this;
    for (const screen of screens.filter((each) => each.length > 0))
      unseen = without(unseen, screen[0]!.order, screen[screen.length - 1]!.order);
    batch(() => {
      if (late.length < this.lateOrders.value.size) this.keepLate(late);
      this.narrow(unseen);
    });
    this.saveBookmark();
  }

  /** Another of the user's browsers has read all up to here. */
  readElsewhere(through: string) {
    if (through <= this.readThrough) return;
    this.narrow(common(this.unseen, [[through, "~"]]));
    this.saveBookmark();
  }

  /** Marks all behind the marker as read. Nobody should have to scroll through thousands. */
  dismissPassed() {
    batch(() => {
      this.keepLate([]);
      this.skipped.value = [];
    });
    this.saveBookmark();
  }

  /** Another tab may have read on. */
  reload() {
    const { upTo = "", skipped = [] } = this.shelf.get<Bookmark>("read") ?? {};
    this.narrow(common(this.unseen, [...skipped, [upTo, "~"]]));
    const late = new Map(this.shelf.get<[string, string][]>("late"));
    if (late.size < Math.min(REMEMBERED_MAX, this.lateOrders.value.size))
      this.lateOrders.value = late;
  }

  private get unseen(): Stretch[] {
    return [...this.skipped.value, [this.upTo.value, "~"]];
  }

  private unreadIn([after, before]: Stretch): Message[] {
    const messages = this.source.messages.value;
    const indexOf = (key: string) => firstFrom(messages, key, (each) => each.order);
    return messages
      .slice(indexOf(`${after}+`), indexOf(before))
      .filter((message) => message.sender !== this.source.user && isReadable(message));
  }

  /** A stretch that is known to be empty is dropped: whatever comes there will be late. */
  private narrow(unseen: Stretch[]) {
    const [upTo] = unseen.pop()!;
    const skipped = unseen
      .filter((stretch) => !this.source.covers(stretch[0]) || this.unreadIn(stretch).length > 0)
      .slice(-STRETCHES_MAX);
    batch(() => {
      this.upTo.value = upTo;
      if (`${skipped}` !== `${this.skipped.value}`) this.skipped.value = skipped;
    });
  }

  private keepLate(late: [id: string, order: string][]) {
    this.lateOrders.value = new Map(late);
    this.shelf.put("late", late.slice(-REMEMBERED_MAX));
  }

  private saveBookmark() {
    const [messages, upTo, unseen] = [
      this.source.messages.value,
      this.upTo.value,
      `${this.unseen}`,
    ];
    if (this.saved?.messages === messages && this.saved.unseen === unseen) return;
    this.saved = { messages, unseen };
    const end = firstFrom(messages, `${upTo}+`, (each) => each.order);
    const read = messages.slice(Math.max(0, end - REMEMBERED_MAX), end);
    const known = read.map(({ id }) => brief(id));
    const [since, skipped] = [read[0]?.order ?? upTo, [...this.skipped.value]];
    this.shelf.put("read", { upTo, since, known, skipped } satisfies Bookmark);
  }
}
