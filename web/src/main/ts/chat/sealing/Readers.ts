import { computed, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { orderOf, type RoomEvent } from "../model/events";
import { isFinal, pause, pauseAfter, type Request, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import type { Shelf } from "../model/Shelf";
import { type Table, tableOf } from "../model/Table";
import { BadDraft, hashOf } from "../roaming/drafts";
import { numberOf, userOf } from "../roaming/intents";
import { invitersIn, type Told, type Writing } from "./Auditor";
import { readEnrolment } from "./devices";
import { Grounds } from "./Grounds";
import type { LoneKey, Witness } from "./Sealer";

/** No sync tells of a new device, so a writer asks while one is awaited. */
const AWAIT_MILLIS = 10_000;
/** Each makes the page leave its host. */
const BAD_ANSWERS_MAX = 8;
const WRITINGS_MAX = 32;

export interface ReadingDevice {
  user: string;
  /** Of the key that is sealed to. */
  fingerprint: string;
  mayBeHosted: boolean;
}

/** A device that has come since the user first saw the room. */
export interface Arrival extends ReadingDevice {
  isOfNewMember: boolean;
  /** Her inviter, if that is no reader any more. A leaver can still sign an invitation. */
  invitedByLeaver?: string;
}

interface Known {
  /** Counts the changes, so that the newer of two copies can be told. */
  edition?: number;
  isSealed?: boolean;
  digest?: string;
  grounds?: string[];
  devices: ReadingDevice[];
  invited?: string[];
  /** The devices seen of each present member, at any host. */
  seen: Record<string, string[]>;
  news: Arrival[];
  /** For each user who was seen to go, the id and the order key of that event. */
  departures: Record<string, [id: string, order: string]>;
  /** For each user who was seen to lose the whole venue, the id of that event. */
  sanctions?: Record<string, string>;
  revoked: string[];
  writings?: Writing[];
  loneKeys?: LoneKey[];
}

export interface SavedReaders {
  room: string;
  known: Known;
}

const NOTHING: Known = { devices: [], seen: {}, news: [], departures: {}, revoked: [] };

/**
 * Whether a room is sealed, who reads it, and what this browser owes them. It is kept, so that no
 * later host can take it back: on the shelf for other tabs, and in a table, which survives a kill.
 */
export class Readers implements Witness {
  private readonly known = signal(NOTHING);
  readonly isSealed = computed(() => this.known.value.isSealed === true);
  readonly devices = computed(() => this.known.value.devices);
  readonly news = computed(() => this.known.value.news.filter(({ user }) => !this.hasGone(user)));
  /** The invitees for whom no device but this one has the key, since none of theirs is known. */
  readonly awaited = computed(() => {
    const { devices, invited = [] } = this.known.value;
    return devices.length === 1 ? invited.filter((user) => !this.hasGone(user)) : [];
  });
  private asking: "no" | "yes" | "again" = "no";
  private isAwaiting = false;
  private readonly grounds: Grounds | undefined;
  readonly restored: Promise<void>;

  constructor(
    private readonly room: string,
    private readonly session: Session,
    private readonly shelf: Shelf,
    private readonly table: Table<SavedReaders> | undefined = session.hosts &&
      tableOf(`harbor/${session.user}/readers`, "room"),
  ) {
    this.grounds = session.hosts && new Grounds(room, session.hosts.signer);
    this.reload();
    this.restored = this.restore().catch(() => {});
  }

  /** Members' events that come meanwhile are not lost, since `exclusions` notes them again. */
  private async restore() {
    const onShelf = this.known.peek().edition ?? 0;
    const known = (await this.table?.all(this.room))?.[0]?.known;
    const edition = known?.edition ?? 0;
    if (edition > onShelf)
      this.change({ ...known, edition: edition + (this.known.peek().edition ?? 0) });
  }

  /** Another tab may have changed the shelf. */
  reload() {
    this.known.value = this.shelf.get<Known>("readers") ?? this.known.peek();
  }

  hasGone(user: string): boolean {
    return user in this.known.value.departures;
  }

  noteSealed() {
    if (!this.known.peek().isSealed) this.change({ isSealed: true });
  }

  noteMembers(events: RoomEvent[]) {
    const departures = { ...this.known.peek().departures };
    const seen = { ...this.known.peek().seen };
    for (const event of events) {
      const user = event.state_key!;
      if (!event.unsigned || orderOf(event) < (departures[user]?.[1] ?? "")) continue;
      if (isGone(event.content.membership)) {
        departures[user] = [event.event_id, orderOf(event)];
        // Her own devices are no news to her when she is invited back.
        if (user !== this.session.user) delete seen[user];
      } else delete departures[user];
    }
    this.change({ departures, seen });
  }

  exclusions() {
    // Syncs do not tell of all whom the list of members has shown.
    const roll = this.session.room(this.room)?.state.roll;
    if (roll) this.noteMembers(roll.eventsOf([...roll.members.peek().keys()]) as RoomEvent[]);
    const { departures, sanctions = {}, revoked } = this.known.peek();
    const ids = Object.entries(departures).map(([user, [id]]) => [user, id]);
    return { departures: Object.fromEntries(ids), sanctions, revoked };
  }

  showsAsGone(user: string): boolean {
    return isGone(this.session.room(this.room)?.state.members.peek().get(user)?.membership);
  }

  get digest(): string | undefined {
    const { digest, grounds } = this.known.peek();
    // An earlier release kept no grounds, and they come only with a whole answer.
    return grounds && digest;
  }

  askHost(send: Request, question: object): Promise<Told> {
    const path = HARBOR + roomPath(this.room, "audience");
    const ask = (grounds: string[]) =>
      send<Told>("POST", path, { ...this.exclusions(), ...question, grounds });
    const shown = this.known.peek().grounds ?? [];
    return this.grounds?.answerFrom(send, ask, shown) ?? ask([]);
  }

  take(told: Told) {
    const before = this.known.peek();
    const devices = told.enrolments.map((each): ReadingDevice => {
      const { user, publicKey, mayBeHosted } = readEnrolment(each);
      return { user: userOf(user), fingerprint: hashOf(publicKey).slice(0, 24), mayBeHosted };
    });
    const seen = { ...before.seen };
    const news = [...before.news];
    const readers = [...told.invited, ...devices.map(({ user }) => user)];
    const inviters = invitersIn(told);
    const leaverBehind = (user: string) => {
      const inviter = userOf(inviters.get(numberOf(user)) ?? numberOf(user));
      return told.gone?.includes(inviter) && !readers.includes(inviter) ? inviter : undefined;
    };
    for (const device of devices) {
      const { user, fingerprint } = device;
      if (seen[user]?.includes(fingerprint)) continue;
      seen[user] = [...(seen[user] ?? []), fingerprint];
      if (!before.digest) continue;
      const isOfNewMember = !before.seen[user];
      const invitedByLeaver = isOfNewMember ? leaverBehind(user) : undefined;
      news.push({ ...device, isOfNewMember, invitedByLeaver });
    }
    const revoked = [...new Set([...before.revoked, ...told.revoked])];
    const sanctions = { ...before.sanctions, ...told.sanctions };
    const { digest, grounds, invited } = told;
    this.change({ digest, grounds, devices, invited, seen, news, sanctions, revoked });
  }

  noteWriting(writing: Writing) {
    if (this.writingUnder(writing.epoch)) return;
    const { writings = [], departures } = this.known.peek();
    const gone = [...writing.gone, ...Object.keys(departures).map(numberOf)];
    const goneAt = { ...writing.goneAt };
    for (const [user, [, order]] of Object.entries(departures))
      goneAt[numberOf(user)] = Math.max(goneAt[numberOf(user)] ?? 0, timeIn(order));
    this.change({ writings: [...writings, { ...writing, gone, goneAt }].slice(-WRITINGS_MAX) });
    void this.awaitDevices();
  }

  writingUnder(epoch: string): Writing | undefined {
    return this.known.peek().writings?.find((each) => each.epoch === epoch);
  }

  keepLoneKey(key: LoneKey): Promise<unknown> {
    const others = this.known.peek().loneKeys?.filter(({ epoch }) => epoch !== key.epoch) ?? [];
    return this.change({ loneKeys: [...others, key] });
  }

  /** A secret that nobody is owed any more is forgotten, so that no badge can open it later. */
  noteGranted(epoch: string, users: number[]) {
    const loneKeys = this.known
      .peek()
      .loneKeys?.map((key) =>
        key.epoch === epoch
          ? { ...key, owed: key.owed.filter((user) => !users.includes(user)) }
          : key,
      )
      .filter(({ owed }) => owed.length > 0);
    this.change({ loneKeys });
  }

  dismissNews() {
    this.change({ news: [] });
  }

  /** Asks the node who reads the room now, and signs the grants that this browser owes, however long that takes. */
  async refresh() {
    if (this.asking !== "no") return void (this.asking = "again");
    for (let failures = 0, bad = 0; bad < BAD_ANSWERS_MAX && this.isMember();) {
      this.asking = "yes";
      try {
        await this.ask();
        if (this.asking === "yes") break;
      } catch (failure) {
        if (isRefused(failure)) break;
        if (failure instanceof BadDraft) bad++;
        await pauseAfter(failure, failures++);
      }
    }
    this.asking = "no";
    void this.awaitDevices();
  }

  /** Asks again later, if this browser has written for someone who has no device. */
  private async awaitDevices() {
    const { writings, devices, invited = [] } = this.known.peek();
    const isAwaited = (user: string) =>
      !this.hasGone(user) && !devices.some((each) => each.user === user);
    if (this.isAwaiting || !writings || !this.isMember() || !invited.some(isAwaited)) return;
    this.isAwaiting = true;
    await pause(AWAIT_MILLIS);
    this.isAwaiting = false;
    await this.refresh();
  }

  private isMember(): boolean {
    return !this.session.isStopped && this.session.room(this.room)?.membership.peek() === "join";
  }

  private async ask() {
    await this.restored;
    for (const { epoch, owed } of this.known.peek().loneKeys ?? [])
      this.noteGranted(
        epoch,
        owed.filter((user) => this.hasGone(userOf(user))),
      );
    for (const key of this.known.peek().loneKeys ?? [])
      await this.session.hosts
        ?.inherit(this.room, key)
        .catch((failure) => isRefused(failure) || Promise.reject(failure));
    const told = await this.askHost(this.session.request, { digest: this.digest });
    if (!told.unchanged) this.take(told);
    if (told.grants.length > 0) await this.session.hosts?.grant(this.room, told.grants);
  }

  /** Ends when the change is on the disk. */
  private async change(change: Partial<Known>) {
    const next = { ...this.known.peek(), ...change };
    if (JSON.stringify(next) === JSON.stringify(this.known.peek())) return;
    next.edition = (next.edition ?? 0) + 1;
    this.known.value = next;
    this.shelf.put("readers", next);
    await this.restored;
    if (!this.session.isStopped)
      await this.table?.put([{ room: this.room, known: this.known.peek() }]).catch(() => {});
  }
}

/** A host that is behind, full or failing may yet answer. */
const isRefused = (failure: unknown) =>
  isFinal(failure) && failure.status !== 409 && failure.status < 500;

const timeIn = (order: string) => parseInt(order.slice(0, 16), 16);

const isGone = (membership: unknown) => membership === "leave" || membership === "ban";
