import { batch, computed, signal } from "@preact/signals";
import { copyAtHost, isAbsent, isHeldAtHost, isNotFound, type Keeper } from "./Absences";
import {
  asWithdrawn,
  firstFrom,
  isEdit,
  orderOf,
  verdictOf,
  type Gap,
  type Page,
  type RoomEvent,
  type RoomSync,
} from "./events";
import { roomPath, type Request } from "./requests";

// Order keys are hex, so these sort before and after them all.
const START = "";
const END = "~";
const [TIME_DIGITS, KEY_DIGITS] = [16, 56];

const PAGE_MAX = 1_000;
/** A poll has thousands, and each takes a request. */
const REACTIONS_ASKED_MAX = 20;
const LAZY = encodeURIComponent(JSON.stringify({ lazy_load_members: true }));

/** The verdict on an event that was missing when the history was read again, until `explain`. */
export const UNEXPLAINED = "unexplained";

export type Withdrawal = [act: string, verdict: string];

export interface TimelineListener {
  /** The node gave this copy of an event. */
  given(event: RoomEvent): void;
  /** The event is news: the node did not have it, or did not count it, when it was last asked. */
  arrived(event: RoomEvent): void;
  /** The members whom a page names. */
  named(members: RoomEvent[]): void;
  /** Whether a message is to stay on show at a host that lacks it. Edits and deletions all do. */
  outlivesHost?(event: RoomEvent): boolean;
  /** That was all, for this answer. */
  changed(): void;
}

/**
 * The end of a room's history, in the one true order, with withdrawn events kept as markers.
 *
 * Two keys describe it. From `shownFrom` on, it is on show. From `trueFrom` on, it is known to equal
 * the node's. A limited sync moves only `trueFrom`, so nothing vanishes from under the reader; and
 * each page, which replaces the stretch that it covers, moves it back. So scrolling back and reading
 * again are one thing.
 *
 * A node that is behind has a gap of its own, and `trueFrom` stops at the end of that. A third key,
 * `hole`, says where the reader is told so. Whatever is on show before it is only a part.
 */
export class Timeline implements Keeper {
  private readonly byId = new Map<string, RoomEvent>();
  /** What an earlier visit showed. Each is asked about if the history turns out to lack it. */
  private remembered: RoomEvent[] = [];
  /** The edits, deletions and reactions that only another host is known to hold. */
  private fromElsewhere = new Set<string>();
  private lastAct: string | undefined;
  /** For each withdrawn event, the act that the host named, or else the last that it had told of. */
  readonly withdrawals = new Map<string, Withdrawal>();
  /** Those acts, from a move until the new host is known to hold them. */
  private actsElsewhere = new Set<string | undefined>();
  /** The host's copies of the events that it counts, perhaps only for want of such an act. */
  private readonly disputed = new Map<string, RoomEvent>();
  private readonly sorted = signal<readonly RoomEvent[]>([]);
  private readonly shownFrom = signal(END);
  private readonly trueFrom = signal(END);
  private readonly holeAt = signal(START);
  private loading: Promise<void> | undefined;
  // An answer may be older than a sync that overtook it. So for each one that is awaited, this has
  // the ids that syncs have spoken of since. A limited sync voids them all.
  private readonly awaited = new Set<Set<string>>();

  readonly events = computed(() => {
    const sorted = this.sorted.value;
    return sorted.slice(firstFrom(sorted, this.shownFrom.value, orderOf));
  });
  /** Those that a sync brought and that lie before `events`. A false clock can put one there. */
  readonly earlierEdits = computed(() => {
    const sorted = this.sorted.value;
    return sorted.slice(0, sorted.length - this.events.value.length).filter(isEdit);
  });
  private readonly absentAmendments = computed(() =>
    this.sorted.value.filter((event) => isAbsent(event) && amends(event) && !verdictOf(event)),
  );
  /** The talk that the node itself has yet to fetch. */
  readonly missing = signal<Gap | undefined>(undefined);
  /** From this key on, the node has everything. */
  private readonly wholeFrom = computed(() => keyAt(this.missing.value?.end));
  /** The key before which `events` lacks some, if it reaches back that far. */
  readonly hole = computed(() => {
    const key = this.holeAt.value;
    return key !== START && this.shownFrom.value <= key ? key : undefined;
  });
  readonly showsBeyondHole = computed(() => this.shownFrom.value < this.holeAt.value);
  /** Whether what belongs in the hole has yet to reach the node. */
  readonly waitsForNode = computed(() => this.hole.value === this.wholeFrom.value);
  private readonly keptTrueFrom = computed(() => later(this.shownFrom.value, this.holeAt.value));
  /** Whether `events` begins where the room does. */
  readonly complete = computed(() => this.shownFrom.value === START);
  /** Whether part of `events` has yet to be read again. */
  readonly stale = computed(() => this.keptTrueFrom.value < this.trueFrom.value);
  /** Counts limited syncs and closed gaps. What was read before one may have changed unseen. */
  readonly gaps = signal(0);
  /** The events that syncs have withdrawn and that are not held. A quote may still show one. */
  readonly withdrawnElsewhere = signal<ReadonlySet<string>>(new Set());

  constructor(
    private readonly room: string,
    private readonly request: Request,
    private readonly listener: TimelineListener,
  ) {}

  get(id: string): RoomEvent | undefined {
    return this.byId.get(id);
  }

  /**
   * Differs whenever what is held of an event's edits and deletions does, on show or not: one has
   * come, or has itself been deleted or withdrawn.
   */
  changesTo(id: string): string {
    const held = this.sorted.value;
    const ids = new Set([id]);
    for (const event of held)
      if (event.unsigned["chat.harbor.edits"] === id) ids.add(event.event_id);
    return held
      .filter((event) => event.event_id !== id && ids.has(event.redacts ?? event.event_id))
      .map((event) => event.event_id + (verdictOf(event) ?? ""))
      .join();
  }

  /** Messages are left out: they may be many, and each is asked about while it is on the screen. */
  get absentIds(): string[] {
    const reactions = this.absentAmendments.value.filter((event) => !rewords(event));
    return [
      ...new Set([...this.disputed.keys()].map((id) => this.withdrawals.get(id)![0])),
      ...[
        ...this.absentAmendments.value.filter(rewords),
        ...reactions.slice(-REACTIONS_ASKED_MAX),
      ].map((event) => event.event_id),
    ];
  }

  /** From this key on, all is held. */
  get loadedFrom(): string {
    return this.trueFrom.value;
  }

  /** Whether the node has a page that `loadEarlier` has yet to read. */
  get hasEarlier(): boolean {
    return !this.covers(this.wholeFrom.value);
  }

  /** Whether the event with this key, if the node counts one, is sure to be held. */
  covers(order: string): boolean {
    return this.trueFrom.value <= order;
  }

  apply(sync: RoomSync) {
    const { limited, prev_batch } = sync.timeline;
    const events = [...sync.timeline.events, ...sync["chat.harbor.superseded"]];
    const withdrawn = Object.entries(sync["chat.harbor.withdrawn"]);
    this.change(() => {
      const gap = sync["chat.harbor.gap"];
      if (limited || gap !== undefined) this.noteMissing(gap ?? undefined);
      for (const event of events) this.put(event, !limited);
      for (const act of [...sync.state.events, ...events].filter(isAct))
        this.lastAct = act.event_id;
      this.lastAct = sync["chat.harbor.withdrawn_by"] ?? this.lastAct;
      for (const [id, verdict] of withdrawn) this.withdraw(id, verdict);
      const elsewhere = withdrawn.map(([id]) => id).filter((id) => !this.byId.has(id));
      if (elsewhere.length > 0)
        this.withdrawnElsewhere.value = new Set([...this.withdrawnElsewhere.value, ...elsewhere]);
      if (limited) {
        this.gaps.value++;
        this.awaited.clear();
        this.settle(events, keyAt(prev_batch), END, new Set());
      }
    });
    for (const overtaken of this.awaited) {
      for (const event of events) overtaken.add(event.event_id);
      for (const [id] of withdrawn) overtaken.add(id);
    }
  }

  /** For when the user may no longer read what is held: its absence then says nothing. */
  forgetAllBut(keep: (event: RoomEvent) => boolean) {
    this.remembered = [];
    this.change(() => {
      for (const [id, event] of this.byId) if (!keep(event)) this.byId.delete(id);
    });
  }

  /** Takes what an earlier visit has shown, or else what this one has at other hosts. */
  remember(events?: readonly RoomEvent[], withdrawals: [string, Withdrawal][] = []) {
    for (const [id, withdrawal] of withdrawals) this.withdrawals.set(id, withdrawal);
    if (events) this.remembered = events.filter((it) => amendedBy(it) || this.outlivesHost(it));
    const shown = [...this.remembered, ...this.byId.values()];
    this.fromElsewhere = new Set(shown.filter(amends).map((event) => event.event_id));
    this.actsElsewhere = new Set([...this.withdrawals.values()].map(([act]) => act));
    this.disputed.clear();
  }

  clear() {
    this.awaited.clear();
    this.change(() => {
      this.byId.clear();
      this.shownFrom.value = this.trueFrom.value = END;
    });
  }

  /** Reads one more page, or waits for the one that is on its way. */
  loadEarlier(limit = 100): Promise<void> {
    if (!this.hasEarlier) return Promise.resolve();
    return (this.loading ??= this.loadPage(limit).finally(() => (this.loading = undefined)));
  }

  /** As far as the node has everything. */
  async loadFrom(order: string) {
    for (let limit = 250; !this.covers(later(order, this.wholeFrom.value)); limit = PAGE_MAX)
      await this.loadEarlier(limit);
  }

  /** Shows one more page of what the node has before the hole, though more is missing there. */
  loadBeyondHole(limit = 100): Promise<void> {
    if (this.complete.value) return Promise.resolve();
    const until = this.shownFrom.value;
    const load = () =>
      this.unlessVoided(this.page(until, limit, "cross"), (page, overtaken) => {
        this.take(page, overtaken);
        this.shownFrom.value = keyAt(page.end);
      });
    return (this.loading ??= load().finally(() => (this.loading = undefined)));
  }

  /** Until the event with this key is on show, on whichever side of a hole. */
  async reach(order: string) {
    await this.loadFrom(order);
    while (order < this.shownFrom.value) await this.loadBeyondHole(PAGE_MAX);
  }

  /** Shows an event that the node has got since the part before the hole was read. */
  show(event: RoomEvent) {
    if (!this.covers(orderOf(event)) && !verdictOf(event))
      this.change(() => this.put(event, false));
  }

  loadAll(): Promise<void> {
    return this.loadFrom(START);
  }

  refresh(): Promise<void> {
    return this.loadFrom(this.keptTrueFrom.value);
  }

  /** For a room that the user has left: no sync tells of a deletion there. */
  doubtAll() {
    const last = this.sorted.peek().slice(-1)[0];
    if (last) this.trueFrom.value = orderOf(last).slice(0, TIME_DIGITS).padEnd(KEY_DIGITS, "f");
  }

  /** Asks the node about one event. Undefined if it holds none that the user may read. */
  async fetch(id: string): Promise<RoomEvent | undefined> {
    try {
      return this.asLastShown(await this.request("GET", roomPath(this.room, "event", id)));
    } catch (failure) {
      if (isNotFound(failure)) return undefined;
      throw failure;
    }
  }

  /** The node's copy of a message, with the edit or the deletion that the node lacks. */
  asLastShown(message: RoomEvent): RoomEvent {
    const unsigned = { ...message.unsigned };
    for (const event of this.absentAmendments.peek().filter(rewords)) {
      if (amendedBy(event) !== message.event_id) continue;
      const edit = unsigned["m.relations"]?.["m.replace"];
      if (event.redacts) unsigned.redacted_because ??= event;
      else if (!edit || orderOf(edit) < orderOf(event))
        unsigned["m.relations"] = { "m.replace": event };
    }
    return { ...message, unsigned };
  }

  /** Finds out why an event is not in the history, and marks its place if it is withdrawn. */
  explain(id: string): Promise<void> {
    if (this.actsElsewhere.has(id)) return this.askAboutAct(id);
    const shown = this.byId.get(id);
    const copy =
      shown && this.outlivesHost(shown) ? copyAtHost(this.request, this.room, id) : this.fetch(id);
    return this.unlessVoided(copy, (event, overtaken) => {
      if (overtaken.has(id)) return;
      const held = this.byId.get(id);
      if (held && !verdictOf(held) && !isAbsent(held)) return;
      if (!event && held && this.outlivesHost(held)) this.keepAbsent(id);
      else if (!event) this.byId.delete(id);
      else if (verdictOf(event)) this.withdraw(id, verdictOf(event)!, held ?? event);
    });
  }

  /** A host that holds an act, and counts an event all the same, knows better. */
  private askAboutAct(act: string): Promise<void> {
    return this.unlessVoided(isHeldAtHost(this.request, act), (isHeld) => {
      if (!isHeld) return;
      this.actsElsewhere.delete(act);
      for (const event of [...this.disputed.values()]) this.put(event, false);
    });
  }

  private outlivesHost(event: RoomEvent): boolean {
    return amends(event) || this.listener.outlivesHost?.(event) === true;
  }

  /** A host that lacks a message lacks its reactions too, so those count again as well. */
  private keepAbsent(id: string) {
    const held = this.byId.get(id)!;
    if (verdictOf(held) !== UNEXPLAINED) return;
    this.byId.set(id, absent(held));
    for (const event of this.byId.values())
      if (amendedBy(event) === id) this.keepAbsent(event.event_id);
  }

  private loadPage(limit: number): Promise<void> {
    const until = this.trueFrom.value;
    return this.unlessVoided(this.page(until, limit, "stop"), (page, overtaken) => {
      // The sync that tells of this gap is still on its way.
      if (keyAt(page.end) === until) this.noteMissing(page["chat.harbor.gap"]);
      this.take(page, overtaken);
      this.settle(page.chunk, keyAt(page.end), until, overtaken);
    });
  }

  private page(until: string, limit: number, atGap: "stop" | "cross"): Promise<Page> {
    const from = until === END ? "" : `&from=t${until}`;
    const query = `dir=b&limit=${limit}${from}&filter=${LAZY}&chat.harbor.gap=${atGap}`;
    return this.request<Page>("GET", `${roomPath(this.room, "messages")}?${query}`);
  }

  private take({ chunk, state }: Page, overtaken: Set<string>) {
    this.listener.named(state ?? []);
    for (const event of chunk) if (!overtaken.has(event.event_id)) this.put(event, false);
  }

  private async unlessVoided<T>(answer: Promise<T>, use: (it: T, overtaken: Set<string>) => void) {
    const overtaken = new Set<string>();
    this.awaited.add(overtaken);
    try {
      const it = await answer;
      if (this.awaited.has(overtaken)) this.change(() => use(it, overtaken));
    } finally {
      this.awaited.delete(overtaken);
    }
  }

  private put(event: RoomEvent, justAppeared: boolean) {
    const held = this.byId.get(event.event_id);
    const [act, verdict] = this.withdrawals.get(event.event_id) ?? [];
    if (this.actsElsewhere.has(act) && !event.unsigned["chat.harbor.restored"]) {
      this.byId.set(event.event_id, held ?? asWithdrawn(event, verdict!));
      return void this.disputed.set(event.event_id, event);
    }
    if (!verdictOf(event)) this.withdrawals.delete(event.event_id);
    this.disputed.delete(event.event_id);
    this.byId.set(event.event_id, event);
    this.fromElsewhere.delete(event.event_id);
    this.listener.given(event);
    const news = held ? verdictOf(held) : justAppeared || orderOf(event) >= this.keptTrueFrom.value;
    if (news) this.listener.arrived(event);
  }

  private withdraw(id: string, verdict: string, held = this.byId.get(id)) {
    this.disputed.delete(id);
    if (this.lastAct && verdict !== UNEXPLAINED && !this.withdrawals.has(id))
      this.withdrawals.set(id, [this.lastAct, verdict]);
    if (held) this.byId.set(id, asWithdrawn(held, verdict));
  }

  /** The node counts just `events` between two keys, unless a later sync has said otherwise. */
  private settle(events: RoomEvent[], from: string, until: string, overtaken: Set<string>) {
    for (const event of this.remembered)
      if (orderOf(event) >= from && !this.byId.has(event.event_id))
        this.byId.set(event.event_id, event);
    this.remembered = this.remembered.filter((event) => orderOf(event) < from);
    const counted = new Set(events.map((event) => event.event_id));
    for (const [id, held] of this.byId) {
      if (orderOf(held) < from || orderOf(held) >= until) continue;
      if (counted.has(id) || overtaken.has(id)) continue;
      this.disputed.delete(id);
      if (verdictOf(held)) continue;
      // Words that were taken back must not show again, even while the node is asked.
      if (this.fromElsewhere.has(id)) this.byId.set(id, absent(held));
      else this.withdraw(id, UNEXPLAINED);
    }
    this.trueFrom.value = from;
    if (from < this.shownFrom.value) this.shownFrom.value = from;
    this.moveHole(from < this.holeAt.value ? from : this.holeAt.value);
  }

  private noteMissing(gap: Gap | undefined) {
    if (this.missing.value && !gap) this.gaps.value++;
    this.missing.value = gap;
    this.trueFrom.value = later(this.trueFrom.value, this.wholeFrom.value);
    this.moveHole(this.holeAt.value);
  }

  /** With messages on both sides it stays until the reader comes by: it may hold a day's talk. */
  private moveHole(key: string) {
    const wholeFrom = this.wholeFrom.value;
    this.holeAt.value = this.shownFrom.value < key ? later(key, wholeFrom) : wholeFrom;
  }

  private change(action: () => void) {
    batch(() => {
      action();
      this.listener.changed();
      // The map is a few sorted runs, which the sort only has to merge.
      this.sorted.value = [...this.byId.values()].sort((a, b) =>
        orderOf(a) < orderOf(b) ? -1 : 1,
      );
    });
  }
}

// A page reaches to its place, which may lie well before its first event if withdrawn ones were passed.
const keyAt = (place: string | undefined) => place?.slice(1) ?? START;

const later = (one: string, other: string) => (one > other ? one : other);

const amendedBy = (event: RoomEvent) => event.redacts ?? event.content["m.relates_to"]?.event_id;

const rewords = (event: RoomEvent) => event.redacts !== undefined || isEdit(event);

const amends = (event: RoomEvent) => rewords(event) || event.type === "m.reaction";

/** A change of the room's state, other than its sender's own coming and going. */
const isAct = ({ state_key, sender }: RoomEvent) => state_key !== undefined && state_key !== sender;

const absent = (event: RoomEvent): RoomEvent => ({
  ...event,
  unsigned: { ...event.unsigned, "chat.harbor.withdrawn": undefined, "chat.harbor.absent": true },
});
