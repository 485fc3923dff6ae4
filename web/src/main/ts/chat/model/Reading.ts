import { computed, signal, type ReadonlySignal } from "@preact/signals";
import { earlierReading } from "./earlierState";
import { firstFrom, orderOf, verdictOf, type RoomEvent } from "./events";
import { isMessage, isReadable, type Message } from "./messages";
import {
  areSame,
  type Marks,
  mergedMarks,
  NOTHING_READ,
  printOf,
  readMarks,
  REMEMBERED_MAX,
  timeOf,
  unreadStretches,
  writeMarks,
  type WrittenMarks,
} from "./readMarks";
import type { Shelf } from "./Shelf";
import { holds, without, type Stretch } from "./stretches";

interface Source {
  user: string;
  messages: ReadonlySignal<readonly Message[]>;
  event(id: string): RoomEvent | undefined;
  /** An event by itself, unless the conversation would leave it out. */
  shown(event: RoomEvent): Message | undefined;
  /** Whether all from this key on is loaded. */
  covers(order: string): boolean;
  mentionsUser(message: Message): boolean;
  earlierMentions: ReadonlySignal<readonly Message[]>;
  /** The marks have changed by something that this page has done or found. */
  marked(): void;
}

/** What outlives a reload. */
type Kept = WrittenMarks & { readHere: string };

const byOrder = (a: Message, b: Message) => (a.order < b.order ? -1 : 1);
const printsOf = (messages: readonly Pick<Message, "order">[]) =>
  new Set(messages.map(({ order }) => printOf(order)));

/**
 * What the user has read: only what has been on the screen of one of her devices. One marker is not
 * enough. A message can arrive behind it, and is then *late*; and a jump leaves a *skipped* stretch
 * behind it.
 */
export class Reading {
  private readonly stored = signal(NOTHING_READ);
  /** Stands in until she has read something, here or elsewhere. */
  private readonly atJoin = signal(NOTHING_READ);
  private readonly marks = computed(() =>
    this.stored.value.upTo ? this.stored.value : this.atJoin.value,
  );
  /** The order key of the last message that has been on a screen, or else of where the user joined. */
  readonly upTo = computed(() => this.marks.value.upTo);
  /** How far this browser itself has come. Beyond that, she may have had a message elsewhere. */
  private readHere = "";
  private readonly seenHere = new Set<string>();
  private readonly idsByPrint = new Map<string, string>();
  private readonly lateArrivals: Pick<Message, "order">[] = [];
  /** Tells the timeline's changes apart from none, since its events are no signal. */
  private readonly changes = signal(0);
  private readonly earlier: ReturnType<typeof earlierReading>;

  private readonly latePrints = computed(() => {
    const { late, seen } = this.marks.value;
    return new Set([...late].filter((each) => !seen.has(each)));
  });
  /** In order. Some may lie before what is loaded. */
  readonly late = computed(() => {
    const [held] = [this.source.messages.value, this.changes.value];
    return [...this.latePrints.value]
      .flatMap((print) => this.source.event(this.idsByPrint.get(print) ?? "") ?? [])
      .flatMap((event) => {
        const message = held[firstFrom(held, orderOf(event), (each) => each.order)];
        return message?.id === event.event_id ? message : (this.source.shown(event) ?? []);
      })
      .filter(isReadable)
      .sort(byOrder);
  });
  /** The messages of others after the marker, as far as they are loaded. */
  readonly fresh = computed(() => this.unreadIn([this.upTo.value, "~"]));
  /** The unread messages behind the marker, late or skipped, in order. */
  readonly passed = computed(() => {
    const skipped = this.marks.value.skipped.flatMap((stretch) => this.unreadIn(stretch));
    return [...this.late.value, ...skipped.filter((each) => !this.isLate(each))].sort(byOrder);
  });
  /** It is also the count in the page's title, and what was restored is to notify nobody. */
  readonly unread = computed(
    () => [...this.passed.value, ...this.fresh.value].filter((each) => !each.isRestored).length,
  );
  /** The unread messages that mention the user, loaded or not, in order. */
  readonly mentioning = computed(() => [
    ...this.source.earlierMentions.value.filter(
      (each) => this.isUnseen(each.order) && !this.late.value.some(({ id }) => id === each.id),
    ),
    ...[...this.passed.value, ...this.fresh.value].filter((each) => this.source.mentionsUser(each)),
  ]);
  readonly mentions = computed(() => this.mentioning.value.length);

  constructor(
    private readonly source: Source,
    private readonly shelf: Shelf,
  ) {
    this.reload();
    this.earlier = this.stored.peek().upTo ? undefined : earlierReading(shelf);
    if (!this.earlier) return;
    this.stored.value = this.earlier.marks;
    this.readHere = this.earlier.marks.upTo;
  }

  /** What her other devices are to know. */
  get shared(): Marks {
    return this.stored.peek();
  }

  /**
   * How far back to load, to have what was late, and to find what came late while the app was closed.
   *
   * @param seenUpTo a key before which nothing has
   */
  rememberedFrom(seenUpTo = ""): string | undefined {
    const { upTo, since } = this.stored.value;
    const late = [...this.latePrints.value].filter((print) => !this.idsByPrint.has(print));
    const unknownFrom = seenUpTo > since ? seenUpTo : since;
    return upTo ? [...late.map(timeOf), this.earlier?.since ?? unknownFrom].sort()[0] : undefined;
  }

  /** All up to this key has been read, but for what came late. */
  get readThrough(): string {
    return unreadStretches(this.marks.value)[0]![0];
  }

  isUnseen(order: string): boolean {
    return holds(unreadStretches(this.marks.value), order);
  }

  /** What was said before the user first joined is history, and not unread. */
  joinedAt(order: string) {
    if (this.upTo.peek()) return;
    const messages = this.source.messages.peek();
    // What comes after the last of that history is new and not late, whatever its sender's clock.
    const upTo = messages[firstFrom(messages, order, (each) => each.order) - 1]?.order ?? order;
    this.atJoin.value = { ...NOTHING_READ, upTo, since: upTo };
    this.readHere = upTo;
  }

  given(event: RoomEvent) {
    if (!isMessage(event) || event.sender === this.source.user) return;
    const order = orderOf(event);
    this.idsByPrint.set(printOf(order), event.event_id);
    const isNew = order > this.marks.value.since || this.earlier?.cameLate(event.event_id, order);
    // In a stretch that was skipped, it may only have been left unloaded.
    if (isNew && !this.isUnseen(order)) this.noteIfBehind(event);
  }

  arrived(event: RoomEvent) {
    if (!isMessage(event) || event.sender === this.source.user) return;
    const order = orderOf(event);
    if (order > this.marks.value.since || order < this.readHere) this.noteIfBehind(event);
  }

  /** Takes in the arrivals of a whole sync or page at once. */
  changed() {
    if (this.latePrints.value.size > 0) this.changes.value++;
    if (this.lateArrivals.length > 0) this.mark({ late: printsOf(this.lateArrivals.splice(0)) });
  }

  /** Each of these has been on the screen, with no message left out between its first and last. */
  saw(...screens: (readonly Pick<Message, "id" | "order">[])[]) {
    const before = this.marks.value;
    const seen = printsOf(screens.flat());
    const isNews = (print: string) => !this.seenHere.has(print) || this.latePrints.value.has(print);
    if (![...seen].some(isNews) && screens.flat().every(({ order }) => !this.isUnseen(order)))
      return;
    for (const print of seen) this.seenHere.add(print);
    let unread = unreadStretches(before);
    for (const screen of screens.filter((each) => each.length > 0))
      unread = without(unread, screen[0]!.order, screen[screen.length - 1]!.order);
    const [upTo] = unread.pop()!;
    // A stretch that is known to be empty is dropped: whatever comes there will be late.
    const skipped = unread.filter(
      (stretch) => !this.source.covers(stretch[0]) || this.unreadIn(stretch).length > 0,
    );
    if (upTo > before.upTo) this.readHere = upTo;
    this.mark({ upTo, skipped, seen, since: this.windowBefore(upTo, upTo > before.upTo) });
  }

  /** Marks all behind the marker as read. Nobody should have to scroll through thousands. */
  dismissPassed() {
    const seen = new Set([...this.latePrints.value, ...printsOf(this.passed.value)]);
    this.mark({ skipped: [], seen, since: this.windowBefore(this.upTo.value, true) });
  }

  /** Takes in what her other devices have read. */
  readElsewhere(marks: Marks) {
    const merged = mergedMarks(this.stored.peek(), marks);
    if (!merged.upTo || areSame(merged, this.stored.peek())) return;
    this.keep(merged);
    // Another device cannot know that this one has had a message, once that is no longer remembered.
    const seen = new Set([...this.latePrints.peek()].filter((each) => this.seenHere.has(each)));
    const unseen = this.unreadIn([merged.since, merged.upTo]).filter(
      ({ order }) => !merged.seen.has(printOf(order)) && !this.isUnseen(order),
    );
    if (seen.size + unseen.length > 0) this.mark({ seen, late: printsOf(unseen) });
  }

  /** Another tab may have read on. */
  reload() {
    const kept = this.shelf.get<Kept>("marks");
    if (!kept) return;
    if (kept.readHere > this.readHere) this.readHere = kept.readHere;
    const merged = mergedMarks(this.stored.peek(), readMarks(kept));
    if (!areSame(merged, this.stored.peek())) this.stored.value = merged;
  }

  private isLate({ order }: Message): boolean {
    return this.latePrints.value.has(printOf(order));
  }

  private noteIfBehind(event: RoomEvent) {
    const [order, { upTo, seen }] = [orderOf(event), this.marks.value];
    if (order >= upTo || verdictOf(event) || seen.has(printOf(order))) return;
    const message = this.source.shown(event);
    if (message && isReadable(message)) this.lateArrivals.push(message);
  }

  private unreadIn([after, before]: Stretch): Message[] {
    const messages = this.source.messages.value;
    const indexOf = (key: string) => firstFrom(messages, key, (each) => each.order);
    return messages
      .slice(indexOf(`${after}+`), indexOf(before))
      .filter((message) => message.sender !== this.source.user && isReadable(message));
  }

  /**
   * From where late messages are to be sought. Each device loads all from there.
   *
   * @param passesOver whether what is not loaded is being left behind
   */
  private windowBefore(upTo: string, passesOver: boolean): string {
    const messages = this.source.messages.value;
    const end = firstFrom(messages, `${upTo}+`, (each) => each.order);
    if (end > REMEMBERED_MAX) return messages[end - REMEMBERED_MAX - 1]!.order;
    const from = upTo > this.upTo.value ? this.upTo.value : this.readThrough;
    return passesOver && !this.source.covers(from) ? (messages[0]?.order ?? upTo) : "";
  }

  private mark(change: Partial<Marks>) {
    this.reload();
    const before = this.marks.peek();
    const merged = mergedMarks(before, { ...before, ...change });
    if (areSame(merged, before)) return;
    this.keep(merged);
    this.source.marked();
  }

  private keep(marks: Marks) {
    this.stored.value = marks;
    const kept: Kept = { ...writeMarks(marks), readHere: this.readHere };
    if (!this.shelf.put("marks", kept) || !this.earlier) return;
    for (const name of ["read", "late"]) this.shelf.remove(name);
  }
}
