import { computed, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { orderOf, type RoomEvent } from "../model/events";
import { isFinal, pauseAfter, type Request, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import type { Shelf } from "../model/Shelf";
import { hashOf } from "../roaming/drafts";
import { numberOf, userOf } from "../roaming/intents";
import { invitersIn, type Told, type Writing } from "./Auditor";
import { readEnrolment } from "./devices";
import { Grounds } from "./Grounds";
import type { Witness } from "./Sealer";

const TRIES_MAX = 8;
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
}

const NOTHING: Known = { devices: [], seen: {}, news: [], departures: {}, revoked: [] };

/** Whether a room is sealed, and who reads it. It is kept, so that no later host can take it back. */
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
  private readonly grounds: Grounds | undefined;

  constructor(
    private readonly room: string,
    private readonly session: Session,
    private readonly shelf: Shelf,
  ) {
    this.grounds = session.hosts && new Grounds(room, session.hosts.signer);
    this.reload();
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
  }

  writingUnder(epoch: string): Writing | undefined {
    return this.known.peek().writings?.find((each) => each.epoch === epoch);
  }

  dismissNews() {
    this.change({ news: [] });
  }

  /** Asks the node who reads the room now, and signs the grants that this browser owes. */
  async refresh() {
    if (this.asking !== "no") return void (this.asking = "again");
    for (let failures = 0; failures < TRIES_MAX && this.isMember();) {
      this.asking = "yes";
      try {
        await this.ask();
        if (this.asking === "yes") break;
      } catch (failure) {
        if (isFinal(failure) && failure.status !== 409) break;
        await pauseAfter(failure, failures++);
      }
    }
    this.asking = "no";
  }

  private isMember(): boolean {
    return !this.session.isStopped && this.session.room(this.room)?.membership.peek() === "join";
  }

  private async ask() {
    const told = await this.askHost(this.session.request, { digest: this.digest });
    if (!told.unchanged) this.take(told);
    if (told.grants.length > 0) await this.session.hosts?.grant(this.room, told.grants);
  }

  private change(change: Partial<Known>) {
    const next = { ...this.known.peek(), ...change };
    if (JSON.stringify(next) === JSON.stringify(this.known.peek())) return;
    this.known.value = next;
    this.shelf.put("readers", next);
  }
}

const timeIn = (order: string) => parseInt(order.slice(0, 16), 16);

const isGone = (membership: unknown) => membership === "leave" || membership === "ban";
