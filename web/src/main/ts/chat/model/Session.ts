import { batch, type ReadonlySignal, signal } from "@preact/signals";
import { Files, type Unsent } from "../files/Files";
import { Refusal, StreamEnded } from "../../common/api";
import { ENDED } from "../roaming/ending";
import type { Hosts } from "../roaming/Hosts";
import { historyToSave, type SavedHistory } from "../roaming/savedHistory";
import type { SealedRooms } from "../sealing/opening";
import { Readers } from "../sealing/Readers";
import { unsealing } from "../sealing/unsealing";
import { Absences } from "./Absences";
import { AbsentRooms } from "./AbsentRooms";
import { AccountSync } from "./AccountSync";
import { Deliveries } from "./Deliveries";
import type { RoomEvent, Status, Sync } from "./events";
import { joiningFirst } from "./following";
import { Mentions } from "./Mentions";
import { isMessage, isReadable, type Message } from "./messages";
import { fileOf, type Kept, Outbox } from "./Outbox";
import { OwnChoices } from "./OwnChoices";
import { pause, pauseAfter, type Request } from "./requests";
import { Roll } from "./Roll";
import { Room } from "./Room";
import { Screening } from "./Screening";
import { Shelf } from "./Shelf";
import { type Line, SLOW_HEARTBEAT_MILLIS, streamPath, syncOf } from "./stream";
import { StreamLease } from "./StreamLease";
import { tableOf } from "./Table";
import { UrgentNews } from "./UrgentNews";

/** What the node has taken comes back on the stream within this time, if it ever does. */
const ECHO_MILLIS = 10_000;
/** Between the syncs of a tab that may keep no stream. */
const POLL_MILLIS = 3_000;

/** Between this page and its node. `refused` is for good: the login no longer holds. */
export type Connection = "connecting" | "live" | "lost" | "refused";

type MessageListener = (room: Room, message: Message) => void;

export const shelfOf = (user: string, storage: Storage) => new Shelf(storage, `harbor/${user}/`);

/** All that the app knows while a user is signed in. It touches no DOM. */
export class Session {
  readonly connection = signal<Connection>("connecting");
  /** Undefined until the first sync. */
  readonly status = signal<Status | undefined>(undefined);
  /** Whether the first sync has come. */
  readonly ready = signal(false);
  /** Whether the node is not the user's own, but a gateway or the home server. */
  readonly hosted = signal(false);
  /** With any membership: a room stays after a leave or a ban. */
  readonly rooms = signal<readonly Room[]>([]);
  /** Its answers have plain text in place of what was sealed to this browser. */
  readonly request: Request;
  readonly account = new AccountSync(this);
  readonly choices: OwnChoices;
  readonly blocked: OwnChoices["blocked"];
  readonly screening: Screening;
  /** The rooms of which the user is told nothing, but for urgent announcements. */
  readonly muted: ReadonlySignal<readonly string[]>;
  readonly deliveries: Deliveries;
  /** Why the login no longer holds. */
  refusal: Refusal | undefined;
  readonly outbox: Outbox;
  readonly files: Files;
  readonly urgent: UrgentNews;
  readonly lease: StreamLease;
  /** For whatever is to be kept for this user in this browser. */
  readonly shelf: Shelf;
  private readonly absentRooms: AbsentRooms;
  private readonly absences: Absences;
  private readonly listeners = new Set<MessageListener>();
  private readonly readers = new Map<string, Readers>();
  private stopped = false;
  private stream = new AbortController();
  private keepsStream = false;
  private since: string | undefined;
  private showsSavedHistory = false;
  private hasSynced = false;

  constructor(
    readonly user: string,
    request: Request,
    storage: Storage,
    /** Only for a browser that keeps its own key, and so can use any host. */
    readonly hosts?: Hosts,
  ) {
    if (hosts)
      request = joiningFirst(request, (id) =>
        this.rooms.peek().some((room) => room.id === id && room.state.isFollowed.peek()),
      );
    const sealed: SealedRooms = {
      has: (room) => this.readersOf(room).isSealed.peek(),
      add: (room) => this.readersOf(room).noteSealed(),
    };
    this.request = hosts ? unsealing(request, hosts.signer.sealer.keys, sealed) : request;
    if (hosts) hosts.signer.sealer.witnessOf = (room) => this.readersOf(room);
    this.deliveries = hosts?.signer.log.deliveries ?? new Deliveries();
    this.shelf = shelfOf(user, storage);
    this.lease = new StreamLease(new Shelf(storage, "harbor."));
    this.choices = new OwnChoices(this.shelf, () => this.account.uploadChoices());
    ({ blocked: this.blocked, muted: this.muted } = this.choices);
    this.screening = new Screening((user) => this.blocked.has(user), request, this.shelf);
    this.absentRooms = new AbsentRooms(this.rooms, request);
    this.absences = new Absences([this.screening, this.absentRooms]);
    this.urgent = new UrgentNews(this);
    this.files = new Files(request, tableOf<Unsent>(`harbor/${user}/files`, "hash"), (hash) =>
      this.outbox.mayHold((deed) => fileOf(deed)?.hash === hash),
    );
    this.outbox = new Outbox(this.shelf.within("outbox"), request, {
      durable: tableOf<Kept>(`harbor/${user}/outbox`, "id"),
      signer: hosts?.signer,
      onFileSent: (file, eventId) => this.files.sentIn(file, eventId),
      roams: hosts !== undefined,
      sealsIn: (room) => hosts !== undefined && this.readersOf(room).isSealed.peek(),
      mentionedIn: (room, text, picked) => this.mentionsOf(room).listFor(text, picked),
    });
  }

  room(id: string): Room | undefined {
    return this.rooms.value.find((room) => room.id === id);
  }

  /** The outbox may need these before any sync has told of the room. */
  readersOf(room: string): Readers {
    if (!this.readers.has(room))
      this.readers.set(room, new Readers(room, this, this.shelf.within(room)));
    return this.readers.get(room)!;
  }

  setMuted(room: string, isMuted: boolean) {
    this.choices.setMuted(room, isMuted);
  }

  get isStopped(): boolean {
    return this.stopped;
  }

  /** Tells of each message that someone else sends from now on. Returns the way to stop that. */
  onMessage(listener: MessageListener): () => void {
    this.listeners.add(listener);
    return () => void this.listeners.delete(listener);
  }

  /** Follows the node until `stop`. */
  async run() {
    this.outbox.reload();
    void this.files.deliver();
    for (let failures = 0; !this.stopped;) {
      const { signal } = (this.stream = new AbortController());
      try {
        if (this.since && !this.lease.hold()) await pause(POLL_MILLIS);
        if (!this.since) await this.identify();
        if (!signal.aborted) await this.follow(signal, () => (failures = 0));
      } catch (failure) {
        if (signal.aborted) continue;
        const refused =
          failure instanceof Refusal &&
          (failure.status === 401 || (!this.hosts && failure.errcode === ENDED));
        if (refused) this.refusal = failure;
        // A stream may end while all is well. Only the next try can tell.
        const mayBeWell = failure instanceof StreamEnded && failures === 0;
        if (!mayBeWell) this.connection.value = refused ? "refused" : "lost";
        if (refused) return this.stop();
        if (!this.ready.value) this.showSavedHistory();
        await pauseAfter(failure, failures++);
      }
    }
  }

  /** Fails when the stream ends. */
  private follow(signal: AbortSignal, onSync: () => void): Promise<void> {
    // The first sync accounts for all that the node had taken before it was asked for.
    let [settleOutbox, accountedAt] = [this.outbox.accounted(), -Infinity];
    this.screening.noteHosts({});
    const take = (line: Line) => {
      const sync = syncOf(line, {
        status: this.status.value,
        ownMembership: (id) =>
          (this.room(id)?.state.roll.eventsOf([this.user]) ?? []) as RoomEvent[],
      });
      if (signal.aborted) return;
      const removals = line["chat.harbor.removals"];
      if (removals) this.screening.noteHosts(removals);
      const unblocked = sync && this.account.apply(sync);
      batch(() => {
        if (sync) this.apply(sync);
        if (!line.next_batch || Math.abs(Date.now() - accountedAt) < ECHO_MILLIS) return;
        settleOutbox();
        [settleOutbox, accountedAt] = [this.outbox.accounted(), Date.now()];
      });
      if (sync) onSync();
      void this.absences.askWhatIsDue();
      for (const room of this.rooms.value) void room.absences.askWhatIsDue();
      this.since = unblocked ? undefined : (line.next_batch ?? this.since);
      this.keepsStream = this.lease.hold();
      if (unblocked || (sync && !this.keepsStream)) this.reconnect();
    };
    const heartbeatMillis = this.hosts?.heartbeatMillis() ?? SLOW_HEARTBEAT_MILLIS;
    const path = streamPath(this.since, heartbeatMillis);
    return this.request("GET", path, undefined, { heartbeatMillis, signal, take });
  }

  /** Opens a new stream, which goes on where this one was. */
  reconnect() {
    this.keepsStream = false;
    this.stream.abort();
  }

  stop() {
    [this.stopped, this.keepsStream] = [true, false];
    this.stream.abort();
    this.lease.release();
    this.account.stop();
    this.outbox.stop();
    this.files.stop();
    this.hosts?.stop();
  }

  saveHistory() {
    if (!this.ready.value || this.showsSavedHistory || this.stopped) return;
    this.shelf.put("history", historyToSave(this.rooms.value, this.status.value));
    for (const room of this.rooms.value) room.saveSeen();
  }

  private showSavedHistory() {
    const saved = this.shelf.get<SavedHistory>("history");
    if (!saved) return;
    batch(() => {
      for (const [id, part] of Object.entries(saved.rooms)) this.open(id).apply(part);
      this.status.value = saved.status;
      this.showsSavedHistory = this.hosted.value = this.ready.value = true;
    });
  }

  /** Another tab has changed the storage. */
  reload() {
    if (this.keepsStream && !this.lease.hold()) this.reconnect();
    this.choices.reload();
    this.screening.reload();
    this.urgent.reload();
    for (const readers of this.readers.values()) readers.reload();
    this.outbox.reload();
    for (const room of this.rooms.value) {
      room.reading.reload();
      room.draft.reload();
    }
  }

  /** After a reload the outbox sends before the first sync has opened any room. */
  private mentionsOf(id: string): Mentions {
    return this.room(id)?.mentions ?? new Mentions(this.user, new Roll(id, this.request));
  }

  private async identify() {
    const me = await this.request<Record<string, unknown>>("GET", "/account/whoami");
    this.hosted.value = me["chat.harbor.hosted"] === true;
  }

  private apply(sync: Sync) {
    const { join, leave, invite } = sync.rooms;
    // It may be a day old, and keeping it on show would mean loading all that was said since.
    if (this.showsSavedHistory) for (const room of this.rooms.value) room.timeline.clear();
    const mayHaveMoved = this.hosted.peek() && !this.showsSavedHistory;
    this.showsSavedHistory = false;
    const saved = this.hasSynced ? undefined : this.shelf.get<SavedHistory>("history");
    this.hasSynced = true;
    if (sync["chat.harbor.afresh"]) {
      // What the user has written stays in sight, even at a node that lacks its room.
      this.rooms.value = this.rooms.value.filter(
        (room) =>
          (join[room.id] ?? leave[room.id] ?? invite[room.id] ?? room.outgoing.value.length > 0) ||
          (mayHaveMoved && this.absentRooms.keep(room)),
      );
    }
    for (const [id, delivery] of Object.entries(sync["chat.harbor.delivery"])) {
      this.deliveries.note(id, delivery);
    }
    for (const [id, part] of Object.entries(invite)) this.open(id).invite(part.invite_state.events);
    for (const [id, part] of Object.entries({ ...join, ...leave })) {
      const room = this.open(id);
      if (sync["chat.harbor.afresh"]) room.remember(saved?.rooms[id]);
      this.account.applyIn(id, part, sync["chat.harbor.afresh"]);
      for (const event of room.apply(part)) {
        if (event.redacts && this.files.unsent.value.size > 0)
          this.files.forget(event.redacts).catch(() => {});
        if (!isMessage(event) || event.sender === this.user) continue;
        const message = room.lone(event);
        if (
          isReadable(message) &&
          !message.isRestored &&
          (!room.reporter.value || room.message(message.id)?.text === message.text)
        )
          this.listeners.forEach((listener) => listener(room, message));
      }
    }
    this.status.value = sync["chat.harbor.status"];
    this.connection.value = "live";
    this.ready.value = true;
  }

  private open(id: string): Room {
    this.absentRooms.noteTold(id);
    const known = this.room(id);
    if (known) return known;
    const room = new Room(id, this, this.shelf.within(id));
    this.rooms.value = [...this.rooms.value, room];
    return room;
  }
}
