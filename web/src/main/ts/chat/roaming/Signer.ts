import { signal } from "@preact/signals";
import { HARBOR, Refusal } from "../../common/api";
import { Deliveries } from "../model/Deliveries";
import type { Delivery } from "../model/events";
import type { Request } from "../model/requests";
import type { Signed, SignedLog } from "./SignedLog";
import { type DeviceKey, fromBase64, signAs, toBase64 } from "./signing";

const FROM_OUTBOX = /^\/rooms\/([^/]+)\/(?:send|redact)\/[^/]+\/([^/]+)$/;
/** A host takes 64 KiB in one request. */
const BATCH_LENGTH_MAX = 48_000;
/** So many are brought to a new host even if a second node holds them, in case it lags. */
const RECENT_MAX = 30;

interface Draft {
  draft_id: string;
  draft: string;
  /** What the signature covers: the draft, with a hash in place of its text. */
  signed_content: string;
  room_id: string;
  time: string;
}

interface Outcome {
  event_id: string;
  delivery?: Delivery;
  verdict: string;
}

/**
 * Signs the events that a host drafts, and keeps each until it is safe on other machines.
 *
 * A message is signed once, and logged before any host sees the signature. Whichever hosts it is
 * then given to, it is the same event, so it cannot be doubled. Each draft must come after the last
 * event signed in its room, so the order holds even at a host that has not got that one.
 */
export class Signer {
  readonly deliveries = new Deliveries();
  /** Events that the host holds but cannot show, since it lacks one that they need. */
  readonly waiting = signal<ReadonlySet<string>>(new Set());
  private readonly names = new Map<string, string>();

  constructor(
    private readonly device: DeviceKey,
    private readonly log: SignedLog,
  ) {}

  /** The outbox entry that became this event. Only the host that stored it first can say so too. */
  nameOf(eventId: string): string | undefined {
    return this.names.get(eventId);
  }

  /** Makes a request that may write events. */
  async write<T>(send: Request, method: string, path: string, body: unknown): Promise<T> {
    const [, room, name] = FROM_OUTBOX.exec(path)?.map(decodeURIComponent) ?? [];
    if (room && name) return (await this.writeOnce(send, room, name, path, body)) as T;
    for (let answer = send<T>(method, path, body); ;) {
      try {
        return await answer;
      } catch (failure) {
        const draft = draftIn(failure);
        if (!draft) throw failure;
        answer = confirm(send, draft, await this.log.addIfAbsent(this.sign(draft)));
      }
    }
  }

  /** Gives a host all that it might lack. */
  async uploadAll(send: Request) {
    const events = await this.readLog();
    const batches: Signed[][] = [];
    let length = Infinity;
    for (const event of events.filter((each) => each.upload)) {
      const added = JSON.stringify(event).length;
      if (length + added > BATCH_LENGTH_MAX) {
        batches.push([]);
        length = 0;
      }
      length += added;
      batches[batches.length - 1]!.push(event);
    }
    for (const batch of batches) await this.upload(send, batch);
  }

  private async writeOnce(send: Request, room: string, name: string, path: string, body: unknown) {
    const events = await this.readLog();
    let signed = events.find((each) => each.name === name);
    if (!signed) {
      const last = events.filter((each) => each.room === room).pop()?.time ?? -1;
      const failure = await send("PUT", `${path}?chat.harbor.not_before=${last + 1}`, body).catch(
        (refusal) => refusal,
      );
      const draft = draftIn(failure);
      // Another tab may have signed it meanwhile, and then a refusal here is not the last word.
      signed = draft
        ? await this.log.addIfAbsent(this.sign(draft, name))
        : (await this.readLog()).find((each) => each.name === name);
      if (!signed) throw failure;
    }
    if (!signed.upload) return { event_id: signed.eventId };
    // A signed event may reach a host at any time, so the user must not be offered to discard it.
    const [outcome] = await this.upload(send, [signed]).catch((failure) => {
      throw new Error(`Not stored yet: ${failure}`);
    });
    const { verdict } = outcome!;
    if (verdict === "accepted" || verdict === "waiting") return outcome;
    throw new Refusal(403, "M_FORBIDDEN", "The room did not accept it.", undefined, verdict);
  }

  private sign({ draft_id, draft, signed_content, room_id, time }: Draft, name = draft_id): Signed {
    const signature = toBase64(signAs(this.device, "event", fromBase64(signed_content)));
    return { name, room: room_id, time: Number(time), upload: { draft, signature } };
  }

  private async upload(send: Request, batch: Signed[]): Promise<Outcome[]> {
    const body = { events: batch.map(({ name, upload }) => ({ ...upload, transaction_id: name })) };
    const { events } = await send<{ events: Outcome[] }>("POST", `${HARBOR}/events`, body);
    const waiting = new Set(this.waiting.value);
    for (const [index, { event_id, delivery, verdict }] of events.entries()) {
      this.names.set(event_id, batch[index]!.name);
      if (delivery) this.deliveries.note(event_id, delivery);
      if (verdict === "waiting") waiting.add(event_id);
      else waiting.delete(event_id);
    }
    this.waiting.value = waiting;
    return events;
  }

  /** In order of time. On the way, it drops the bytes of the events that need no more uploading. */
  private async readLog(): Promise<Signed[]> {
    const events = (await this.log.all()).sort((a, b) => a.time - b.time);
    const ids = new Map([...this.names].map(([eventId, name]) => [name, eventId]));
    const safe = events.filter(({ name, upload }, index) => {
      const eventId = ids.get(name);
      if (!upload || !eventId || this.waiting.value.has(eventId)) return false;
      const delivery = this.deliveries.of(eventId);
      const isRecent = index >= events.length - RECENT_MAX;
      return delivery === "reached_home" || (delivery === "left_this_device" && !isRecent);
    });
    // The rest of a record stays, so that a tab that wakes late cannot sign the message again.
    for (const event of safe)
      Object.assign(event, { eventId: ids.get(event.name), upload: undefined });
    if (safe.length > 0) await this.log.replace(safe);
    return events;
  }
}

const draftIn = (failure: unknown) =>
  failure instanceof Refusal && failure.status === 428 ? (failure.body as Draft) : undefined;

const confirm = <T>(send: Request, draft: Draft, signed: Signed) =>
  send<T>("POST", `${HARBOR}/drafts/${draft.draft_id}`, { signature: signed.upload?.signature });
