import { signal } from "@preact/signals";
import { HARBOR, Refusal } from "../../common/api";
import { Deliveries } from "../model/Deliveries";
import type { Delivery, Status } from "../model/events";
import { BEHIND, browserIsFull, isFinal, type Request, Unconfirmed } from "../model/requests";
import { expect, hashOf, idOf, parse } from "./drafts";
import { check, hexOf, type Intent, intentsOf, numberOf } from "./intents";
import { needsIn, type NeedsPage, newNeeds } from "./needs";
import type { Signed, SignedLog } from "./SignedLog";
import { type DeviceKey, fromBase64, publicKeyOf, signAs, toBase64 } from "./signing";

const FROM_OUTBOX = /^\/rooms\/[^/]+\/(?:send|redact)\/[^/]+\/([^/]+)$/;
/** A host takes 64 KiB in one request. */
const BATCH_LENGTH_MAX = 48_000;
/** So many are brought to a new host even if a second node holds them, in case it lags. */
const RECENT_MAX = 30;
/** See `giveUpOrderIfHopeless`. */
const ORDER_PATIENCE_MILLIS = 120_000;
/** No event's clock and advance add up to this. A host could not even be asked to follow it. */
const TIME_LIMIT = 2 ** 57;

interface Draft extends NeedsPage {
  draft_id: string;
  draft: string;
  time: string;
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
 * event signed in its room, so the order holds even at a host that has not got that one.
 */
export class Signer {
  readonly deliveries = new Deliveries();
  /** Events that the host cannot show, since it lacks one that they need. */
  readonly waiting = signal<ReadonlySet<string>>(new Set());
  private readonly names = new Map<string, string>();
  /** Whether a signed event may have missed the host in use. */
  private owesUpload = false;
  /** For each room whose drafts come too early in the order, since when they have. */
  private readonly tooEarlySince = new Map<string, number>();
  private readonly deviceTag: string;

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
    return (await this.readLog()).filter(isAtRisk).length;
  }

  /** Makes a request that may write events. */
  async write<T>(send: Request, method: string, path: string, body: unknown): Promise<T> {
    const intents = intentsOf(method, path, body);
    if (intents.length === 0) return send<T>(method, path, body);
    if (this.owesUpload) await this.uploadAll(send);
    const name = FROM_OUTBOX.exec(path)?.[1];
    const ask = (notBefore: number) =>
      send<T>(method, `${path}?chat.harbor.not_before=${notBefore}`, body);
    return name
      ? ((await this.writeOnce(send, ask, intents[0]!, decodeURIComponent(name))) as T)
      : this.writeSuspended(send, ask, intents);
  }

  /** Gives a host all that it might lack. */
  async uploadAll(send: Request) {
    this.owesUpload = false;
    // A browser whose storage has failed can still read.
    const events = await this.readLog().catch(() => []);
    // A room's last event is shown only if all before it are held, back to the user's join.
    const lastOfRoom = new Map(events.filter(isInOrder).map((event) => [event.room, event]));
    const offered = events.filter((each) => !each.delivery || lastOfRoom.get(each.room) === each);
    const ids = new Set(offered.map((each) => each.eventId));
    this.waiting.value = new Set([...this.waiting.value].filter((id) => ids.has(id)));
    await this.deliver(send, offered);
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
    ask: (notBefore: number) => Promise<unknown>,
    intent: Intent,
    name: string,
  ) {
    const events = await this.readLog();
    let signed = events.find((each) => each.name === name);
    if (!signed) {
      const room = intent.room!;
      const notBefore = this.notBefore(room, events);
      const failure = await ask(notBefore).catch((refusal) => refusal);
      const draft = draftIn(failure);
      // Another tab may have signed it meanwhile, and then a refusal here is not the last word.
      signed = draft
        ? await this.sign(send, draft, intent, room, notBefore, name)
        : (await this.readLog()).find((each) => each.name === name);
      if (!signed) throw failure;
    }
    const receipt = { event_id: signed.eventId };
    if (!signed.upload) return receipt;
    // A signed event may reach a host at any time, so the user must not be offered to discard it.
    const verdicts = await this.deliver(send, [signed]).catch(() => {
      throw new Unconfirmed();
    });
    const verdict = verdicts.get(signed.name);
    if (verdict === "accepted" || verdict === "waiting") return receipt;
    throw new Refusal(403, "M_FORBIDDEN", "The room did not accept it.", undefined, verdict);
  }

  /** For any other request: the host suspends it for each of its events, until that is signed. */
  private async writeSuspended<T>(
    send: Request,
    ask: (notBefore: number) => Promise<T>,
    intents: Intent[],
  ): Promise<T> {
    let room = intents[0]!.room!;
    const isCreation = intents[0]!.kind === "create";
    const notBefore = isCreation ? 0 : this.notBefore(room, await this.readLog());
    let answer = ask(notBefore);
    for (let count = 0; ; count++) {
      let draft: Draft | undefined;
      try {
        return await answer;
      } catch (failure) {
        draft = draftIn(failure);
        if (!draft && (count === 0 || (count === 1 && isVerdict(failure)))) throw failure;
      }
      try {
        const intent = intents[count];
        expect(draft !== undefined && intent !== undefined, "number of events");
        const signed = await this.sign(send, draft, intent, room, notBefore);
        room = signed.room;
        const { signature } = signed.upload!;
        answer = send<T>("POST", `${HARBOR}/drafts/${draft.draft_id}`, { signature });
      } catch (failure) {
        if (count === 0) throw failure;
        // What is signed cannot be taken back, since a host may have it. So it did not fail.
        this.owesUpload = true;
        throw new Unconfirmed(count < intents.length);
      }
    }
  }

  private notBefore(room: string, events: Signed[]): number {
    return (events.filter((each) => each.room === room && isInOrder(each)).pop()?.time ?? -1) + 1;
  }

  /** Checks a draft, and logs it with its signature. What it needs is stored first. */
  private async sign(
    send: Request,
    offered: Draft,
    intent: Intent,
    room: string,
    notBefore: number,
    name?: string,
  ): Promise<Signed> {
    const draft = parse(fromBase64(offered.draft));
    check(draft, intent, room);
    expect(draft.user === numberOf(this.user) && draft.device === this.deviceTag, "author");
    // A later event names its room by four bytes only, and inherits it from the one before.
    const previous = (await this.readLog()).find(
      ({ eventId }) => hexOf(eventId!) === draft.previous,
    );
    expect(!previous || previous.room === room, "room");
    const earliest = previous ? previous.time + 1 : draft.previous ? Number(offered.time) : 0;
    // A creation is first in its room, whatever its host's clock says.
    const time = draft.kind === "create" ? 0 : Math.max(draft.declaredTime, earliest);
    expect(time >= 0 && time < TIME_LIMIT, "time");
    if (time < notBefore) {
      await this.giveUpOrderIfHopeless(send, room, time);
      throw new Refusal(409, BEHIND, "This node has not got your earlier messages.");
    }
    this.tooEarlySince.delete(room);

    const signature = signAs(this.device, "event", draft.signedContent);
    const id = idOf(draft, signature);
    if (draft.kind === "create") room = `!${id}:harbor`;
    // The enrolment is kept with the events, since signing out deletes the login's copy.
    const first = { ...offered, needs: [this.device.enrolment, ...(offered.needs ?? [])] };
    const needs = await newNeeds(send, this.log.needs, room, first);
    const upload = { draft: offered.draft, signature: toBase64(signature) };
    const signed = { name: name ?? id, eventId: `$${id}`, room, time, upload };
    try {
      if (needs.length > 0) await this.log.needs.put(needs);
      return await this.log.events.addIfAbsent(signed);
    } catch {
      throw browserIsFull();
    }
  }

  /**
   * A hostile host may have drafted an event at a time that no honest one can follow. If hosts that
   * are in touch with the home server cannot for minutes, the order is given up, and not the room:
   * but only that of the events at or beyond the time which they can reach.
   */
  private async giveUpOrderIfHopeless(send: Request, room: string, reached: number) {
    const { online } = await send<Status>("GET", `${HARBOR}/status`);
    if (!online) return void this.tooEarlySince.delete(room);
    const since = this.tooEarlySince.get(room) ?? Date.now();
    this.tooEarlySince.set(room, since);
    if (Date.now() - since <= ORDER_PATIENCE_MILLIS) return;
    const beyond = (await this.readLog()).filter(
      (each) => each.room === room && each.time >= reached,
    );
    await this.log.events.put(beyond.map((each) => ({ ...each, isOutOfOrder: true })));
  }

  /** Uploads events. In a room where the host then lacks something, it is given all there is. */
  private async deliver(send: Request, events: Signed[]): Promise<Map<string, string>> {
    try {
      const verdicts = await this.upload(send, events);
      const lacking = events.filter(({ name }) => isLacking(verdicts.get(name)));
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
      for (const [index, { name, eventId }] of batch.entries()) {
        const { delivery, verdict } = events[index]!;
        verdicts.set(name, verdict);
        if (delivery) this.deliveries.note(eventId!, delivery);
        if (isLacking(verdict)) waiting.add(eventId!);
        else waiting.delete(eventId!);
      }
      this.waiting.value = waiting;
    }
    return verdicts;
  }

  /** In order of time. On the way, it notes which events have become safe. */
  private async readLog(): Promise<Signed[]> {
    const events = (await this.log.events.all()).sort((a, b) => a.time - b.time);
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

const isInOrder = (event: Signed) => !event.isOutOfOrder;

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
