import { signal } from "@preact/signals";
import { HARBOR, Refusal } from "../../common/api";
import { Deliveries } from "../model/Deliveries";
import type { Delivery, Status } from "../model/events";
import {
  BEHIND,
  browserIsFull,
  isFinal,
  Rejected,
  type Request,
  roomPath,
  Unconfirmed,
} from "../model/requests";
import { deletionOf, expect, hashOf, idOf, type Parsed, parse } from "./drafts";
import { check, hexOf, type Intent, intentsOf, numberOf, requestFor } from "./intents";
import { needsIn, type NeedsPage, newNeeds } from "./needs";
import type { Need, Signed, SignedLog } from "./SignedLog";
import { type DeviceKey, fromBase64, publicKeyOf, signAs, toBase64 } from "./signing";

const FROM_OUTBOX = /^\/rooms\/[^/]+\/(?:send|redact)\/[^/]+\/([^/]+)$/;
/** A host takes 64 KiB in one request. */
const BATCH_LENGTH_MAX = 48_000;
/** So many are brought to a new host even if a second node holds them, in case it lags. */
const RECENT_MAX = 30;
/** See `catchHostUp`. */
const ORDER_PATIENCE_MILLIS = 120_000;
/** Any host can draft a time up to this. Only an attacker takes a room beyond it. */
const FREE_TIME_MAX = 2 ** 50;
/** Before an outbox entry's name, for the note that keeps its place in the order. */
const PLACE = "place ";
/** No event's clock and advance add up to this. A host could not even be asked to follow it. */
const TIME_LIMIT = 2 ** 57;

interface Draft extends NeedsPage {
  draft_id: string;
  draft: string;
  time: string;
}

/** Where an event is to stand in its room's order. */
interface Place {
  notBefore: number;
  /** For one that was written before others that are signed already: the time kept for it. */
  at?: number;
}

/** An event that is signed and not yet logged, so no host may be given the whole of its request. */
interface Unlogged {
  signed: Signed;
  needs: Need[];
}

interface Outcome {
  delivery?: Delivery;
  verdict: string;
}

/**
 * Signs the events that a host drafts, and keeps them, with what they need of other people's.
 *
 * A message is signed once, and logged before any host sees the signature. Whichever hosts it is
 * then given to, it is the same event, so it cannot be doubled. Each draft must come after the last
 * event signed in its room, and after all that the user has seen there, so the order holds even at a
 * host that has not got those.
 */
export class Signer {
  readonly deliveries = new Deliveries();
  /** Events that the host cannot show, since it lacks one that they need. */
  readonly waiting = signal<ReadonlySet<string>>(new Set());
  /** The events that a host has rejected, by id. */
  private readonly rejected = new Map<string, Signed>();
  private readonly names = new Map<string, string>();
  /** Whether a signed event may have missed the host in use. */
  private owesUpload = false;
  /** For each room whose drafts come too early in the order, since when they have. */
  private readonly tooEarlySince = new Map<string, number>();
  /** For each room, the latest time in the order that the user has seen. */
  private readonly seenTimes = new Map<string, number>();
  private readonly deviceTag: string;
  /** The address of the host in use. */
  private host = "";
  private isReplacing = false;

  constructor(
    private readonly user: string,
    private readonly device: DeviceKey,
    private readonly log: SignedLog,
  ) {
    this.deviceTag = hashOf(publicKeyOf(device)).slice(0, 6);
  }

  /** The outbox entry that became this event. Only the host that stored it first can say so too. */
  nameOf(eventId: string): string | undefined {
    return this.names.get(eventId);
  }

  /** How many of the user's messages are not known to have left the host that they were given to. */
  async messagesAtRisk(): Promise<number> {
    const isAtRisk = ({ upload, eventId }: Signed) =>
      upload &&
      parse(fromBase64(upload.draft)).kind === "message" &&
      (this.deliveries.of(eventId!) ?? "only_on_this_device") === "only_on_this_device";
    return (await this.readLog()).filter(isInOrder).filter(isAtRisk).length;
  }

  /** The ids and order keys of the user's events that a room was found to reject. */
  rejectedIn(room: string): [id: string, order: string][] {
    return [...this.rejected.values()].filter((event) => event.room === room).map(idAndOrderOf);
  }

  /** The same of the user's messages that are safe. No host is asked for a verdict on those. */
  async safeIn(room: string): Promise<[id: string, order: string][]> {
    return (await this.readLog().catch(() => []))
      .filter((each) => each.room === room && each.delivery && isInOrder(each))
      .filter((each) => each.upload && draftOf(each).kind === "message")
      .map(idAndOrderOf);
  }

  /**
   * What is signed from now on is to come after this time. One that only an attacker's events reach
   * is left out, since a host that lacks those could draft nothing.
   */
  noteSeen(room: string, time: number) {
    if (time < FREE_TIME_MAX && time > this.seenTimeIn(room)) this.seenTimes.set(room, time);
  }

  /** 0 if nothing has been seen. */
  seenTimeIn(room: string): number {
    return this.seenTimes.get(room) ?? 0;
  }

  /** Keeps an outbox entry's place in the order, so that later ones can be signed before it. */
  async keepPlace(name: string, room: string) {
    const time = await this.notBefore(room, await this.readLog());
    // Out there, the time may have to be taken back: see `catchHostUp`.
    if (time > FREE_TIME_MAX) throw new Error("No place can be kept.");
    await this.log.events.addIfAbsent({ name: PLACE + name, eventId: "", room, time });
  }

  /** Bars every tab from signing an outbox entry. False if one has signed it. */
  async bar(name: string): Promise<boolean> {
    const first = await this.log.events.addIfAbsent({ name, eventId: "", room: "", time: 0 }).catch(
      // Without room for this, there is none for a signature either.
      async () => (await this.readLog().catch(() => [])).find((each) => each.name === name),
    );
    return !first || !isEvent(first);
  }

  async unbar(name: string) {
    const records = await this.log.events.all(name);
    if (records.some((each) => each.name === name && !isEvent(each)))
      await this.log.events.remove(name);
  }

  /** Makes a request that may write events. */
  async write<T>(send: Request, method: string, path: string, body: unknown): Promise<T> {
    const intents = intentsOf(method, path, body);
    if (intents.length === 0) return send<T>(method, path, body);
    if (this.owesUpload) await this.uploadAll(send);
    const ask = asking<T>(send, method, path, body);
    const [intent, events] = [intents[0]!, await this.readLog()];
    const notBefore = intent.kind === "create" ? 0 : await this.notBefore(intent.room!, events);
    const encodedName = FROM_OUTBOX.exec(path)?.[1];
    if (!encodedName) return this.writeSuspended(send, ask, intents, { notBefore });
    const name = decodeURIComponent(encodedName);
    const kept = (await this.log.events.all(PLACE)).find((each) => each.name === PLACE + name);
    const place = kept ? placeAt(kept, events) : { notBefore };
    return { event_id: (await this.writeOnce(send, ask, intent, name, place)).eventId } as T;
  }

  /** Gives a host all that it might lack, and what no host but its drafter has vouched for. */
  async uploadAll(send: Request, host = this.host) {
    [this.owesUpload, this.host] = [false, host];
    // A browser whose storage has failed can still read.
    const events = await this.readLog().catch(() => []);
    // A room's last event is shown only if all before it are held, back to the user's join.
    const lastOfRoom = new Map(events.filter(isInOrder).map((event) => [event.room, event]));
    // So is the end of each branch. Another machine may answer at its drafter's address by now.
    const continued = new Set(
      events.filter(isInOrder).map((each) => each.upload && draftOf(each).previous),
    );
    const offered = events.filter(
      (each) =>
        !each.delivery ||
        lastOfRoom.get(each.room) === each ||
        (!each.isConfirmed && (each.host !== host || !continued.has(hexOf(each.eventId!)))),
    );
    const ids = new Set(offered.map((each) => each.eventId));
    this.waiting.value = new Set([...this.waiting.value].filter((id) => ids.has(id)));
    await this.deliver(send, offered);
  }

  /**
   * Signs the posts that wait at the host anew, each in its old place. A hostile host may have
   * drafted them so that they wait for ever. But the host in use may be the liar, so this is for the
   * user to ask.
   */
  async sendAgain(send: Request, only = (_event: Signed) => true) {
    await this.followUp(send);
    const stranded = (await this.readLog()).filter(
      (each) => this.waiting.value.has(each.eventId!) && isInOrder(each) && only(each),
    );
    let refusal: unknown;
    for (const event of stranded) {
      try {
        await this.replace(send, event, stranded);
      } catch (failure) {
        if (!isFinal(failure)) throw failure;
        refusal ??= failure;
      }
    }
    if (refusal) throw refusal;
  }

  /** Gives the host in use what it has missed, and asks again about the events that wait there. */
  async followUp(send: Request) {
    if (this.owesUpload) return this.uploadAll(send);
    if (this.waiting.value.size === 0) return;
    const events = await this.readLog().catch(() => []);
    await this.upload(
      send,
      events.filter(({ eventId }) => this.waiting.value.has(eventId!)),
    );
  }

  /** For a request with a transaction id, which makes one event that any host will take. */
  private async writeOnce(
    send: Request,
    ask: (place: Place) => Promise<unknown>,
    intent: Intent,
    name: string,
    place: Place,
  ): Promise<Signed> {
    const logged = async () => (await this.readLog()).find((each) => each.name === name);
    let signed = await logged();
    if (!signed) {
      const failure = await ask(place).catch((refusal) => refusal);
      const draft = draftIn(failure);
      // Another tab may have signed it meanwhile, and then a refusal here is not the last word.
      const event = draft && (await this.sign(send, draft, intent, intent.room!, place));
      if (event && intent.kind === "message" && intent.target && place.at === undefined)
        await this.claimPlace(name, event.signed);
      signed = event ? await this.keep([event], name) : await logged();
      if (!signed) throw failure;
      if (!isEvent(signed)) throw new Refusal(403, "M_FORBIDDEN", "It was stopped.");
    }
    if (!signed.upload) return signed;
    // A signed event may reach a host at any time, so the user must not be offered to discard it.
    const verdicts = await this.deliver(send, [signed]).catch(() => {
      throw new Unconfirmed();
    });
    const verdict = verdicts.get(signed.name);
    if (verdict === "accepted" || verdict === "waiting") return signed;
    throw new Rejected(verdict);
  }

  /** While a reply was drafted, another tab may have kept a place for it and signed later messages. */
  private async claimPlace(name: string, { room, time }: Signed) {
    if (time > FREE_TIME_MAX) return;
    const kept = await this.log.events
      .addIfAbsent({ name: PLACE + name, eventId: "", room, time })
      .catch(() => Promise.reject(browserIsFull()));
    if (kept.time !== time) throw new Error("It must be drafted again, in its place.");
  }

  /**
   * For any other request: the host suspends it for each of its events, until that is signed. It
   * stores none before the last is, and nor does the log, so a room is made whole or not at all.
   */
  private async writeSuspended<T>(
    send: Request,
    ask: (place: Place) => Promise<T>,
    intents: Intent[],
    place: Place,
  ): Promise<T> {
    const events: Unlogged[] = [];
    let answer = ask(place);
    for (const intent of intents) {
      const draft = await answer.then(
        () => undefined,
        (failure) => draftIn(failure) ?? Promise.reject(failure),
      );
      // A request for what is so already makes no event.
      if (!draft && events.length === 0) return answer;
      expect(draft !== undefined, "number of events");
      const before = events.map(({ signed }) => signed);
      const room = before[0]?.room ?? intent.room!;
      const event = await this.sign(send, draft, intent, room, place, before);
      if (events.push(event) === intents.length) await this.keep(events);
      const { signature } = event.signed.upload!;
      answer = send<T>("POST", `${HARBOR}/drafts/${draft.draft_id}`, { signature });
    }
    return answer.catch((failure) => {
      if (isVerdict(failure)) throw failure;
      // What is signed cannot be taken back, since a host may have it. So it did not fail.
      this.owesUpload = true;
      throw new Unconfirmed();
    });
  }

  private async notBefore(room: string, events: Signed[]): Promise<number> {
    const places = await this.log.events.all(PLACE);
    const own = timeAfter([...events, ...places].filter((each) => each.room === room));
    return Math.max(own, (this.seenTimes.get(room) ?? -1) + 1);
  }

  /**
   * Checks a draft, signs it, and fetches what it needs.
   *
   * @param before the earlier events of its request
   */
  private async sign(
    send: Request,
    offered: Draft,
    intent: Intent,
    room: string,
    { notBefore, at = Infinity }: Place,
    before: Signed[] = [],
  ): Promise<Unlogged> {
    const draft = parse(fromBase64(offered.draft));
    check(draft, intent, room);
    expect(draft.user === numberOf(this.user) && draft.device === this.deviceTag, "author");
    // A later event names its room by four bytes only, and inherits it from the one before.
    const previous = [...before, ...(await this.readLog())].find(
      ({ eventId }) => hexOf(eventId!) === draft.previous,
    );
    expect(!previous || previous.room === room, "room");
    const earliest = previous ? previous.time + 1 : draft.previous ? Number(offered.time) : 0;
    // A creation is first in its room, whatever its host's clock says.
    const time = draft.kind === "create" ? 0 : Math.max(draft.declaredTime, earliest);
    expect(time >= 0 && time < TIME_LIMIT && time <= at, "time");
    if (time < notBefore) {
      await this.catchHostUp(send, room);
      throw new Refusal(409, BEHIND, "This node has not got your earlier messages.");
    }
    this.tooEarlySince.delete(room);

    const signed = this.signed(draft, offered.draft, room, time);
    // The enrolment is kept with the events, since signing out deletes the login's copy.
    const first = { ...offered, needs: [this.device.enrolment, ...(offered.needs ?? [])] };
    return { signed, needs: await newNeeds(send, this.log.needs, signed.room, first) };
  }

  private signed(draft: Parsed, bytes: string, room: string, time: number): Signed {
    const signature = signAs(this.device, "event", draft.signedContent);
    const id = idOf(draft, signature);
    if (draft.kind === "create") room = `!${id}:harbor`;
    const upload = { draft: bytes, signature: toBase64(signature) };
    return { name: id, eventId: `$${id}`, room, time, upload, host: this.host };
  }

  /** Logs a request's events, after what they need. Of those with one name, the first is kept. */
  private async keep(events: Unlogged[], name?: string): Promise<Signed> {
    const needs = events.flatMap((each) => each.needs);
    const signed = events.map((each) => each.signed);
    try {
      if (needs.length > 0) await this.log.needs.put(needs);
      if (name) return await this.log.events.addIfAbsent({ ...signed[0]!, name });
      await this.log.events.put(signed);
      return signed[0]!;
    } catch {
      throw browserIsFull();
    }
  }

  /**
   * A host drafts too early only if it cannot place the user's last event. Another tab may have given
   * that to another host. Or an attacker took it to a time that no honest host can reach: if hosts
   * that are in touch with the home server cannot for minutes, such events are sent again.
   */
  private async catchHostUp(send: Request, room: string) {
    if (this.isReplacing) return;
    const isBeyond = (each: Signed) => each.room === room && each.time > FREE_TIME_MAX;
    const events = (await this.readLog()).filter((each) => each.room === room && isInOrder(each));
    const unknown = events.slice(-1).filter(({ eventId }) => !this.waiting.value.has(eventId!));
    await this.deliver(send, unknown);
    const { online } = await send<Status>("GET", `${HARBOR}/status`);
    if (!online) return void this.tooEarlySince.delete(room);
    const since = this.tooEarlySince.get(room) ?? Date.now();
    this.tooEarlySince.set(room, since);
    if (Date.now() - since <= ORDER_PATIENCE_MILLIS) return;
    this.isReplacing = true;
    await this.sendAgain(send, isBeyond).finally(() => (this.isReplacing = false));
  }

  /** Makes a copy of an event that waits, and gives the event up. Of a ban or a setting it makes none. */
  private async replace(send: Request, event: Signed, stranded: Signed[]) {
    const { room } = event;
    const log = (await this.readLog()).filter((each) => each.room === room && each.upload);
    const others = log.filter(({ name }) => !stranded.some((each) => each.name === name));
    const draft = draftOf(event);
    const later = log.filter(({ time }) => time > event.time).map(draftOf);
    const isLast = timeAfter(others) <= event.time;
    // An earlier copy could precede its target. It would be rejected, and the event deleted.
    let place: Place = { notBefore: event.time, at: event.time };
    if (event.time > FREE_TIME_MAX)
      place = isLast ? { notBefore: timeAfter(others) } : placeAt(event, others);
    const isDeleted = later.some(
      ({ kind, target }) => kind === "redaction" && target === hexOf(event.eventId!),
    );
    const givenUp = [event];
    if (draft.kind === "join" && !later.some(({ kind }) => kind === "leave")) {
      const path = roomPath(room, "join");
      const ask = asking(send, "POST", path, {});
      await this.writeSuspended(send, ask, intentsOf("POST", path), {
        notBefore: timeAfter(others),
      });
    } else if (!isDeleted) {
      const copy = await this.copy(send, event, latestCopy(draft.target, log), place);
      // If an earlier version shows after all, so does its deletion, and the text is there once.
      for (const old of copy && draft.kind === "message" ? versionsOf(event, log) : []) {
        const bytes = deletionOf(hexOf(old.eventId!), draftOf(copy!), hexOf(copy!.eventId!));
        givenUp.push(this.signed(parse(bytes), toBase64(bytes), room, copy!.time + 1));
      }
    }
    const marked = givenUp.map((each) => ({ ...each, isGivenUp: true }));
    await this.keep(marked.map((signed) => ({ signed, needs: [] })));
    await this.deliver(send, marked);
  }

  /** If the host lacks the target, a reply goes without it, and anything else does not go. */
  private async copy(
    send: Request,
    event: Signed,
    target: string | undefined,
    place: Place,
  ): Promise<Signed | undefined> {
    const [draft, name] = [draftOf(event), copyName(event.eventId!)];
    const request = requestFor(draft, event.room, name, target);
    if (!request) return undefined;
    const { path, body } = request;
    const [intent] = intentsOf("PUT", path, body);
    // A deletion has no place among the messages.
    const where = draft.kind === "redaction" ? { notBefore: place.notBefore } : place;
    try {
      return await this.writeOnce(send, asking(send, "PUT", path, body), intent!, name, where);
    } catch (failure) {
      if (!target || !(failure instanceof Refusal) || failure.status !== 404) throw failure;
      return draft.kind === "message" ? this.copy(send, event, undefined, place) : undefined;
    }
  }

  /** Uploads events. In a room where the host then lacks something, it is given all there is. */
  private async deliver(send: Request, events: Signed[]): Promise<Map<string, string>> {
    try {
      const verdicts = await this.upload(send, events);
      const lacking = events.filter(
        (each) => isInOrder(each) && isLacking(verdicts.get(each.name)),
      );
      for (const room of new Set(lacking.map((each) => each.room))) {
        const needs = (await needsIn(this.log.needs, room)).map(({ event }) => event);
        for (const batch of inBatches(needs))
          await outcomesOf(batch, (needs) => post(send, { needs, events: [] }));
        const all = (await this.readLog()).filter((each) => each.room === room);
        for (const [name, verdict] of await this.upload(send, all)) verdicts.set(name, verdict);
      }
      return verdicts;
    } catch (failure) {
      this.owesUpload = true;
      throw failure;
    }
  }

  /** Returns the verdict for each name. */
  private async upload(send: Request, signed: Signed[]): Promise<Map<string, string>> {
    const verdicts = new Map<string, string>();
    for (const batch of inBatches(signed.filter((each) => each.upload))) {
      for (const { eventId, name } of batch) this.names.set(eventId!, name);
      const uploads = batch.map(({ name, upload }) => ({ ...upload, transaction_id: name }));
      const events = await outcomesOf(uploads, (events) => post(send, { events }));
      const waiting = new Set(this.waiting.value);
      const confirmed: Signed[] = [];
      for (const [index, event] of batch.entries()) {
        const { name, eventId } = event;
        const { delivery, verdict } = events[index]!;
        verdicts.set(name, verdict);
        if (delivery) this.deliveries.note(eventId!, delivery);
        if (isLacking(verdict) && isInOrder(event)) waiting.add(eventId!);
        else waiting.delete(eventId!);
        if (verdict !== "accepted") {
          if (!isLacking(verdict) && isInOrder(event)) this.rejected.set(eventId!, event);
        } else if (!event.isConfirmed && event.host !== this.host) {
          confirmed.push({ ...event, isConfirmed: true });
        }
      }
      this.waiting.value = waiting;
      // Without room for the note, the events are only offered once more.
      if (confirmed.length > 0) await this.log.events.put(confirmed).catch(() => {});
    }
    return verdicts;
  }

  /** In order of time. On the way, it notes which events have become safe. */
  private async readLog(): Promise<Signed[]> {
    const events = (await this.log.events.all()).filter(isEvent).sort((a, b) => a.time - b.time);
    const safe = events.filter((event, index) => {
      const { upload } = event;
      event.eventId ??= `$${idOf(parse(fromBase64(upload!.draft)), fromBase64(upload!.signature))}`;
      this.names.set(event.eventId, event.name);
      // A host that is given an event late cannot know how far it has come by other ways.
      if (event.delivery) this.deliveries.note(event.eventId, event.delivery);
      const delivery = this.deliveries.of(event.eventId);
      const isRecent = index >= events.length - RECENT_MAX;
      const isSafe = delivery === "reached_home" || (delivery === "left_this_device" && !isRecent);
      if (!isSafe || delivery === event.delivery) return false;
      event.delivery = delivery;
      return true;
    });
    // Without room for the note, the events are only offered once more.
    if (safe.length > 0) await this.log.events.put(safe).catch(() => {});
    return events;
  }
}

const draftIn = (failure: unknown) =>
  failure instanceof Refusal && failure.status === 428 ? (failure.body as Draft) : undefined;

const isVerdict = (failure: unknown) => isFinal(failure) && failure.verdict !== undefined;

/** A host calls an event malformed if it lacks its device's enrolment. */
const isLacking = (verdict: string | undefined) => verdict === "waiting" || verdict === "malformed";

const isInOrder = (event: Signed) => !event.isGivenUp;

const isEvent = (record: Signed) => record.eventId !== "";

const draftOf = ({ upload }: Signed) => parse(fromBase64(upload!.draft));

const idAndOrderOf = ({ eventId, time }: Signed): [id: string, order: string] => [
  eventId!,
  time.toString(16).padStart(16, "0") + hexOf(eventId!),
];

const timeAfter = (events: Signed[]) =>
  events.filter(isInOrder).reduce((next, { time }) => Math.max(next, time + 1), 0);

/** The place that a note or an event has, among the user's other events. */
const placeAt = ({ room, time }: Signed, events: Signed[]): Place => ({
  notBefore: timeAfter(events.filter((each) => each.room === room && each.time < time)),
  at: time,
});

const copyName = (id: string) => `again-${hexOf(id)}`;

/** An event, and those of which it is a copy. */
function versionsOf(event: Signed, log: Signed[]): Signed[] {
  const original = log.find(({ eventId }) => copyName(eventId!) === event.name);
  return [event, ...(original ? versionsOf(original, log) : [])];
}

/** @param target in hex */
function latestCopy(target: string | undefined, log: Signed[]): string | undefined {
  const copy = target && log.find(({ name }) => name === copyName(`$${target}`));
  return copy ? latestCopy(hexOf(copy.eventId!), log) : target && `$${target}`;
}

const asking =
  <T>(send: Request, method: string, path: string, body: unknown) =>
  ({ notBefore, at }: Place) =>
    send<T>(
      method,
      `${path}?chat.harbor.${at === undefined ? `not_before=${notBefore}` : `at=${at}`}`,
      body,
    );

const post = async (send: Request, body: object) =>
  (await send<{ events: Outcome[] }>("POST", `${HARBOR}/events`, body)).events;

/**
 * A hostile host may have given bytes that no honest one can read, and those fail a whole request.
 * They are singled out, or the page could join no other host again.
 */
async function outcomesOf<T>(
  items: T[],
  upload: (some: T[]) => Promise<Outcome[]>,
): Promise<Outcome[]> {
  try {
    return await upload(items);
  } catch (failure) {
    if (!(failure instanceof Refusal && [400, 413].includes(failure.status))) throw failure;
    if (items.length === 1) return [{ verdict: "malformed" }];
    const half = items.length >> 1;
    const first = await outcomesOf(items.slice(0, half), upload);
    return [...first, ...(await outcomesOf(items.slice(half), upload))];
  }
}

function inBatches<T>(items: T[]): T[][] {
  const batches: T[][] = [];
  let length = Infinity;
  for (const item of items) {
    const added = JSON.stringify(item).length;
    if (length + added > BATCH_LENGTH_MAX) {
      batches.push([]);
      length = 0;
    }
    length += added;
    batches[batches.length - 1]!.push(item);
  }
  return batches;
}
