import { signal } from "@preact/signals";
import { HARBOR, Refusal } from "../../common/api";
import type { Delivery } from "../model/events";
import type { Request } from "../model/requests";
import { chainOf, linkTo } from "./drafts";
import { hexOf } from "./intents";
import { draftOf, isInOrder, type Signed, type SignedLog } from "./SignedLog";

/** A host takes 64 KiB in one request. */
const BATCH_LENGTH_MAX = 48_000;
/** So many are brought to a new host even if a second node holds them, in case it lags. */
const RECENT_MAX = 30;
/** Between questions about events that are not known to be at home. It doubles each time. */
const [ASK_GAP_MIN_MILLIS, ASK_GAP_MAX_MILLIS] = [4_000, 120_000];

interface Outcome {
  delivery?: Delivery;
  verdict: string;
}

/** Gives hosts the events that this browser has signed, and notes what becomes of each. */
export class Uploader {
  /** Events that the host cannot show, since it lacks one that they need. */
  readonly waiting = signal<ReadonlySet<string>>(new Set());
  /** The address of the host in use. */
  host = "";
  /** Whether a signed event may have missed the host in use. */
  owesUpload = false;
  /** The events that a host has rejected, by id. */
  private readonly rejected = new Map<string, Signed>();
  /** The ids of the events that this tab has given to the host in use. */
  private readonly given = new Set<string>();
  private nextAsk = { at: 0, gap: ASK_GAP_MIN_MILLIS };

  constructor(private readonly log: SignedLog) {}

  /** How many of the user's messages are not known to have left the host that they were given to. */
  async messagesAtRisk(): Promise<number> {
    return (await this.log.events()).filter((each) => isMessage(each) && !each.delivery).length;
  }

  /** The ids and order keys of the user's events that a room was found to reject. */
  rejectedIn(room: string): [id: string, order: string][] {
    return [...this.rejected.values()].filter((event) => event.room === room).map(idAndOrderOf);
  }

  /** The same of the user's messages that have left their host. No host need be given those. */
  async safeIn(room: string): Promise<[id: string, order: string][]> {
    return (await this.log.eventsOrNone())
      .filter((each) => each.room === room && each.delivery && isMessage(each))
      .map(idAndOrderOf);
  }

  /** Gives a host all that it might lack, and what no host but its drafter has vouched for. */
  async uploadAll(send: Request, host = this.host) {
    [this.owesUpload, this.host] = [false, host];
    this.given.clear();
    this.nextAsk = { at: 0, gap: ASK_GAP_MIN_MILLIS };
    const events = await this.log.eventsOrNone();
    const isSafe = ({ delivery }: Signed, index: number) =>
      delivery === "reached_home" || (delivery && index < events.length - RECENT_MAX);
    const drafts = new Map(
      events.filter((each) => each.upload && isInOrder(each)).map((each) => [each, draftOf(each)]),
    );
    // A chain's last event is shown only if all before it are held, and the user's join.
    const lastOfChain = new Map(
      [...drafts].map(([each, draft]) => [each.room + chainOf(draft), each]),
    );
    const lasts = new Set(lastOfChain.values());
    // So is the end of each branch. Another machine may answer at its drafter's address by now.
    const continued = new Set([...drafts.values()].map(({ previous = "" }) => linkTo(previous)));
    const offered = events.filter(
      (each, index) =>
        !isSafe(each, index) ||
        lasts.has(each) ||
        (!each.isConfirmed && (each.host !== host || !continued.has(linkTo(hexOf(each.eventId))))),
    );
    const ids = new Set(offered.map((each) => each.eventId));
    this.waiting.value = new Set([...this.waiting.value].filter((id) => ids.has(id)));
    await this.deliver(send, offered);
  }

  /** For an event that another tab may have signed at another host. */
  async ensureGiven(send: Request, event: Signed) {
    if (event.host !== this.host && !this.given.has(event.eventId))
      await this.deliver(send, [event]);
  }

  /** Gives the host in use what it has missed, and asks again about the events that wait there. */
  async followUp(send: Request) {
    if (this.owesUpload) return this.uploadAll(send);
    if (this.waiting.value.size === 0) return;
    const events = await this.log.eventsOrNone();
    await this.upload(
      send,
      events.filter(({ eventId }) => this.waiting.value.has(eventId)),
    );
  }

  /**
   * A sync tells only of the events that came in at its own host. So one that has a way home is asked,
   * now and then, about those that have left another.
   */
  async askWhatIsAtHome(send: Request) {
    const { at, gap } = this.nextAsk;
    if (Math.abs(Date.now() - at) < gap) return;
    this.nextAsk = { at: Date.now(), gap: Math.min(at ? 2 * gap : gap, ASK_GAP_MAX_MILLIS) };
    const events = await this.log.eventsOrNone();
    await this.upload(
      send,
      events.filter(({ delivery }) => delivery === "left_this_device"),
    );
  }

  /**
   * Uploads events, and returns the verdict for each name. In a room where the host then lacks
   * something, it is given all there is.
   */
  async deliver(send: Request, events: Signed[]): Promise<Map<string, string>> {
    try {
      const verdicts = await this.upload(send, events);
      const lacking = events.filter(
        (each) => isInOrder(each) && isLacking(verdicts.get(each.name)),
      );
      for (const room of new Set(lacking.map((each) => each.room))) {
        await this.uploadNeeds(send, room);
        const all = (await this.log.events()).filter((each) => each.room === room);
        for (const [name, verdict] of await this.upload(send, all)) verdicts.set(name, verdict);
      }
      return verdicts;
    } catch (failure) {
      this.owesUpload = true;
      throw failure;
    }
  }

  /** Gives a host the events of others that are kept for a room. */
  async uploadNeeds(send: Request, room: string) {
    const needs = (await this.log.needsIn(room)).map(({ event }) => event);
    for (const batch of inBatches(needs))
      await outcomesOf(batch, (needs) => post(send, { needs, events: [] }));
  }

  private async upload(send: Request, signed: Signed[]): Promise<Map<string, string>> {
    const verdicts = new Map<string, string>();
    for (const batch of inBatches(signed.filter((each) => each.upload))) {
      const uploads = batch.map(({ name, upload }) => ({ ...upload, transaction_id: name }));
      const outcomes = await outcomesOf(uploads, (events) => post(send, { events }));
      const waiting = new Set(this.waiting.value);
      const confirmed: Signed[] = [];
      for (const [index, event] of batch.entries()) {
        const { name, eventId } = event;
        const { delivery, verdict } = outcomes[index]!;
        verdicts.set(name, verdict);
        this.given.add(eventId);
        if (delivery) this.log.deliveries.note(eventId, delivery);
        if (isLacking(verdict) && isInOrder(event)) waiting.add(eventId);
        else waiting.delete(eventId);
        if (!isTaken(verdict)) {
          if (!isLacking(verdict) && isInOrder(event)) this.rejected.set(eventId, event);
        } else if (!event.isConfirmed && event.host !== this.host) {
          confirmed.push({ ...event, isConfirmed: true });
        }
      }
      this.waiting.value = waiting;
      await this.log.amend(confirmed);
    }
    return verdicts;
  }
}

const isMessage = (event: Signed) =>
  event.upload && isInOrder(event) && draftOf(event).kind === "message";

/** A host calls an event malformed if it lacks its device's enrolment. */
const isLacking = (verdict: string | undefined) => verdict === "waiting" || verdict === "malformed";

const idAndOrderOf = ({ eventId, time }: Signed): [id: string, order: string] => [
  eventId,
  time.toString(16).padStart(16, "0") + hexOf(eventId),
];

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

/** What is unwitnessed is in the conversation too, though folded. */
export const isTaken = (verdict: string | undefined) =>
  verdict === "accepted" || verdict === "unwitnessed";
