import { computed, signal } from "@preact/signals";
import type { Readers } from "../sealing/Readers";
import { isQueued } from "../reports/queue";
import { asConversation, REPORT_ROOM } from "../reports/report";
import { hexOf, userOf } from "../roaming/intents";
import type { SavedRoom } from "../roaming/savedHistory";
import { Absences, copyAtHost } from "./Absences";
import { Draft, type Fate } from "./Draft";
import { EarlierMentions } from "./EarlierMentions";
import {
  firstFrom,
  mayBeBy,
  orderOf,
  verdictOf,
  type Membership,
  type RoomEvent,
  type RoomSync,
  type StateEvent,
} from "./events";
import { Mentions } from "./Mentions";
import { isMessage, isReadable, loneMessage, messagesIn, type Message } from "./messages";
import type { Deed } from "./Outbox";
import { Reading } from "./Reading";
import { Roll } from "./Roll";
import { RoomState } from "./RoomState";
import { type SavedTips, SeenEvents, timeOf } from "./SeenEvents";
import type { Session } from "./Session";
import type { Shelf } from "./Shelf";
import { tableOf } from "./Table";
import { Timeline, UNEXPLAINED } from "./Timeline";

const WATCHED_MAX = 200;

/** Anyone may give their own room that setting. In an official one, only an organiser can. */
export const isAnnouncements = (room: Room) =>
  room.official.value && room.state.setting("announcements") === "true";

/** One room, as the user knows it. */
export class Room {
  readonly membership = signal<Membership>("join");
  /** Whether an organiser made it. */
  readonly official = signal(false);
  readonly state: RoomState;
  readonly readers: Readers;
  readonly timeline: Timeline;
  readonly absences: Absences;
  readonly reading: Reading;
  readonly draft: Draft;
  readonly mentions: Mentions;
  readonly earlierMentions = new EarlierMentions(this);
  /** The room's creator, if it is a report. A room's id ends in that user's number. */
  readonly reporter = computed(() =>
    this.readers.isSealed.value &&
    this.state.givenName.value === REPORT_ROOM &&
    !this.state.partner.value
      ? userOf(parseInt(hexOf(this.id).slice(-4), 16))
      : undefined,
  );
  /** What is to be shown of the timeline. */
  readonly events = computed(() => this.screened(this.timeline.events.value));
  /** The messages that are loaded, in the one true order. */
  readonly posts = computed<readonly Message[]>(() =>
    messagesIn([...this.screened(this.timeline.earlierEdits.value), ...this.events.value]),
  );
  /** The same, as the conversation shows them. */
  readonly messages = computed<readonly Message[]>(() =>
    this.reporter.value ? asConversation(this.posts.value, this.reporter.value) : this.posts.value,
  );
  readonly latest = computed(() => [...this.messages.value].reverse().find(isReadable));
  readonly outgoing = computed(() =>
    this.session.outbox.entries.value.filter((entry) => entry.room === this.id),
  );
  readonly mayPost = computed(
    () =>
      this.membership.value === "join" &&
      !this.state.archived.value &&
      this.state.may(this.session.user, "events_default"),
  );
  /** Why nobody else reads it, if it is a direct conversation with someone who is gone for good. */
  readonly partnersRemoval = computed(() =>
    this.state.joinedCount.value > 2
      ? undefined
      : this.session.screening.removalOf(this.state.partner.value ?? ""),
  );
  /** The message that the conversation is to go to. It clears this when it has. */
  readonly wanted = signal<string | undefined>(undefined);
  /** Whether it is an invitation from someone who is blocked or banned, or one that has come to nothing. */
  readonly unwanted = computed(() =>
    this.membership.value === "invite"
      ? this.session.screening.hidesInvitationsOf(this.inviter.value) && !isQueued(this)
      : this.membership.value === "leave" && this.wasNeverIn.value,
  );
  // Only those who have been in a room are told its levels.
  private readonly wasNeverIn = computed(
    () => !this.state.levels.value && this.timeline.events.value.every((e) => !isMessage(e)),
  );
  /** Who has invited the user, if that is how the user stands. */
  readonly inviter = signal("");
  /** The kick or ban by which the user is out, if the user did not go. */
  readonly removal = signal<RoomEvent | undefined>(undefined);
  private readonly seen: SeenEvents;
  private arrivals: RoomEvent[] = [];
  /** What a ban of the user took off the screen. It is no news when it comes back. */
  private readonly forgotten = new Set<string>();

  constructor(
    readonly id: string,
    readonly session: Session,
    readonly shelf: Shelf,
  ) {
    this.seen = new SeenEvents(
      shelf,
      session.hosts && {
        room: id,
        table: tableOf<SavedTips>(`harbor/${session.user}/seen`, "room"),
        counts: (id) => this.counts(id),
      },
    );
    this.state = new RoomState(
      new Roll(id, session.request, (user, given) => session.screening.listedName(user, given)),
      session.user,
      session.screening,
      async (event) => (await copyAtHost(session.request, id, event)) !== undefined,
    );
    this.readers = session.readersOf(id);
    this.mentions = new Mentions(session.user, this.state.roll);
    const isWrittenHere = ({ sender, event_id }: RoomEvent) =>
      session.hosts
        ? session.hosts.signer.log.nameOf(event_id) !== undefined
        : sender === session.user;
    this.timeline = new Timeline(id, session.request, {
      named: (members) => this.state.roll.fill(members),
      given: (event) => {
        session.deliveries.noteIn(
          event,
          session.hosts?.signer.log.nameOf(event.event_id) !== undefined,
        );
        session.outbox.echoed(event);
        this.reading.given(event);
        if (!verdictOf(event)) session.hosts?.signer.noteSeen(id, timeOf(orderOf(event)));
        this.seen.note(event, session.hosts?.visit ?? 0);
      },
      arrived: (event) => {
        if (this.forgotten.delete(event.event_id)) return;
        this.reading.arrived(event);
        this.arrivals.push(event);
      },
      outlivesHost: (event) => isMessage(event) && !isWrittenHere(event),
      changed: () => {
        this.reading.changed();
        this.shareSeenTime();
      },
    });
    this.absences = new Absences([this.state, this.timeline]);
    this.shareSeenTime();
    this.draft = new Draft(
      shelf,
      (deed) => this.send(deed),
      (id) => this.fateOf(id),
    );
    this.reading = new Reading(
      {
        user: session.user,
        messages: this.messages,
        event: (id) => this.timeline.get(id),
        shown: (event) => this.shownAlone(event),
        marked: () => session.account.uploadSoon(this.state.joinedCount.peek()),
        covers: (order) => this.timeline.covers(order),
        mentionsUser: (message) => this.mentionsUser(message),
        earlierMentions: this.earlierMentions.messages,
      },
      shelf,
    );
  }

  /** Before a host's first sync, which may lack what is on show, or was at the last visit. */
  remember(saved?: SavedRoom) {
    this.state.remember(saved?.state.events);
    this.timeline.remember(saved?.["chat.harbor.superseded"], saved?.withdrawals);
  }

  /** Returns the events that are news. */
  apply(sync: RoomSync): RoomEvent[] {
    const { user } = this.session;
    this.state.apply(
      [...sync.state.events, ...sync.timeline.events],
      sync.state["chat.harbor.whole"],
      sync.summary?.["m.joined_member_count"],
    );
    if (sync.summary) this.official.value = sync.summary["chat.harbor.official"];
    this.membership.value = this.state.members.value.get(user)?.membership ?? "leave";
    const [own] = this.state.roll.eventsOf([user]) as RoomEvent[];
    const isPutOut = own && own.sender !== user && this.membership.value !== "join";
    const isUnban =
      own?.unsigned.prev_content?.membership === "ban" && this.membership.value !== "ban";
    this.removal.value = isPutOut && !isUnban ? own : undefined;
    if (this.membership.value === "ban") {
      const stays = (event: RoomEvent) => event.sender === user || event.redacts !== undefined;
      for (const event of this.timeline.events.peek())
        if (!stays(event)) this.forgotten.add(event.event_id);
      this.timeline.forgetAllBut(stays);
    }
    this.arrivals = [];
    const written = this.outgoing.peek();
    this.timeline.apply(sync);
    if (own && this.membership.value === "join") this.reading.joinedAt(orderOf(own));
    for (const { id, deed } of written) if (deed.kind === "edit") this.draft.rescue(id, deed);
    const withdrawn = Object.keys(sync["chat.harbor.withdrawn"]);
    this.watch([
      ...withdrawn.flatMap((id) => this.timeline.get(id) ?? []),
      ...sync.timeline.events.filter((event) => event.sender === user),
    ]);
    this.followReaders([...sync.state.events, ...sync.timeline.events]);
    return this.arrivals;
  }

  private followReaders(events: StateEvent[]) {
    if (this.state.saysSealed) this.readers.noteSealed();
    const members = events.filter(({ type }) => type === "m.room.member") as RoomEvent[];
    if (!this.readers.isSealed.peek() || members.length === 0) return;
    this.readers.noteMembers(members);
    void this.readers.refresh();
  }

  invite(state: StateEvent[]) {
    this.state.apply(state, true);
    this.inviter.value = state.find((event) => event.state_key === this.session.user)?.sender ?? "";
    this.membership.value = "invite";
    this.followReaders([]);
  }

  /** False if the browser could not store it. */
  send(deed: Deed): Promise<boolean> {
    const { outbox, user } = this.session;
    return outbox.add(this.id, deed, this.state.idsThatEntitle(user), this.shareSeenTime());
  }

  /**
   * Returns the latest time in the order that the user has seen. It is kept for other tabs and later
   * visits, since their host may lack that event, and they must still write after it.
   */
  private shareSeenTime(): number {
    const signer = this.session.hosts?.signer;
    if (!signer) return 0;
    const kept = this.shelf.get<number>("seen time") ?? 0;
    signer.noteSeen(this.id, kept);
    const time = signer.seenTimeIn(this.id);
    if (time > kept) this.shelf.put("seen time", time);
    return time;
  }

  /** The tips that keep what has been shown of someone, even if the present host lacks it. */
  seenOf(user: string, onlyActions = false): string[] {
    return this.seen.tipsOf(user, (id, isAction) => (isAction || !onlyActions) && this.counts(id));
  }

  /** Keeps those tips for other tabs and later visits. */
  saveSeen() {
    this.seen.save((id) => this.counts(id));
  }

  private counts(id: string): boolean {
    const event = this.timeline.get(id);
    return !event || [undefined, UNEXPLAINED].includes(verdictOf(event));
  }

  jumpTo(eventId: string) {
    this.wanted.value = eventId;
  }

  /** The message, if it is loaded. */
  message(id: string): Message | undefined {
    const [messages, event] = [this.messages.value, this.timeline.get(id)];
    const found = event && messages[firstFrom(messages, orderOf(event), (each) => each.order)];
    return found?.id === id ? found : undefined;
  }

  /** A message that was fetched by itself, as it is to be shown. */
  lone(event: RoomEvent): Message {
    return this.session.screening.message(loneMessage(event), isQueued(this));
  }

  /** Whether someone else names the user in it, or answers the user. */
  mentionsUser(message: Message): boolean {
    const { user } = this.session;
    if (message.sender === user || message.isRestored || message.folded) return false;
    const { replyTo = "" } = message;
    const answered = this.timeline.get(replyTo)?.sender;
    const answersUser = answered ? answered === user : mayBeBy(replyTo, user);
    return answersUser || this.mentions.includeUser(message);
  }

  /** Brings back the markers of watched messages that the loaded history turns out to lack. */
  async recallWithdrawn() {
    const signer = this.session.hosts?.signer;
    // A browser that is killed can lose the end of its list, but not of the signer's log.
    const safe = signer ? (await signer.uploader.safeIn(this.id)).slice(-WATCHED_MAX) : [];
    const rejected = signer?.uploader.rejectedIn(this.id) ?? [];
    for (const [id, order] of new Map([...this.watched(), ...rejected, ...safe])) {
      if (!this.timeline.covers(order) || this.timeline.get(id)) continue;
      await this.timeline.explain(id);
      if (this.timeline.get(id)) continue;
      this.shelf.put(
        "watched",
        this.watched().filter(([each]) => each !== id),
      );
    }
  }

  private shownAlone(event: RoomEvent): Message | undefined {
    const [message, reporter] = [this.lone(event), this.reporter.value];
    return reporter ? asConversation([message], reporter)[0] : message;
  }

  private fateOf(id: string): Fate {
    const { deletion, withdrawn = UNEXPLAINED, folded, text } = this.message(id) ?? {};
    // i18n-ignore
    if (deletion) return { gone: deletion.sender === this.session.user ? "by user" : "by others" };
    // i18n-ignore
    if (withdrawn !== UNEXPLAINED || folded) return { gone: "by others" };
    return this.outgoing.peek().some(({ deed }) => deed.kind === "edit") ? {} : { text };
  }

  private screened(events: readonly RoomEvent[]): RoomEvent[] {
    const isToStaff = isQueued(this);
    return events.flatMap((event) => this.session.screening.event(event, isToStaff) ?? []);
  }

  // The history leaves withdrawn events out, and the node explains one only if asked by its id. So
  // the ids of those seen withdrawn are kept, and of the user's own, which may be withdrawn unseen.
  private watch(events: RoomEvent[]) {
    const messages = events.filter(isMessage);
    if (messages.length === 0) return;
    const watched = new Map(this.watched());
    // A spammer's thousand must not push out the user's own: they make one row anyway.
    const senders = new Set<string>();
    for (const event of messages) {
      const ofOther = verdictOf(event) && event.sender !== this.session.user;
      if (ofOther && messages.length > WATCHED_MAX / 4 && senders.has(event.sender)) continue;
      senders.add(event.sender);
      watched.set(event.event_id, orderOf(event));
    }
    this.shelf.put("watched", [...watched].slice(-WATCHED_MAX));
  }

  private watched(): [id: string, order: string][] {
    return this.shelf.get("watched") ?? [];
  }
}
