import { HARBOR, Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { BEHIND, isFinal, Rejected, type Request, Unconfirmed } from "../model/requests";
import { Sealer, wantsSealing } from "../sealing/Sealer";
import { chainOf, expect, hashOf, idOf, parse, type Parsed, withBody } from "./drafts";
import { check, hexOf, type Intent, intentsOf, numberOf } from "./intents";
import { type NeedsPage, newNeeds } from "./needs";
import { type Ask, asking, FREE_TIME_MAX, type Place, placeAt, timeAfter } from "./places";
import { Resender } from "./Resender";
import { draftOf, isInOrder, type LogTables, type Need, type Signed, SignedLog } from "./SignedLog";
import { type DeviceKey, fromBase64, publicKeyOf, signAs, toBase64 } from "./signing";
import { isTaken, Uploader } from "./Uploader";

const FROM_OUTBOX = /^\/rooms\/[^/]+\/(?:send|redact)\/[^/]+\/([^/]+)$/;
/** No event's clock and advance add up to this. A host could not even be asked to follow it. */
const TIME_LIMIT = 2 ** 57;

interface Draft extends NeedsPage {
  draft_id: string;
  draft: string;
  time: string;
}

/** An event that is signed and not yet logged, so no host may be given the whole of its request. */
interface Unlogged {
  signed: Signed;
  needs: Need[];
}

/**
 * Signs the events that a host drafts.
 *
 * A message is signed once, and logged before any host sees the signature. Whichever hosts it is
 * then given to, it is the same event, so it cannot be doubled. Each draft must come after the last
 * event signed in its room, and after all that the user has seen there, so the order holds even at a
 * host that has not got those.
 */
export class Signer {
  readonly log: SignedLog;
  readonly uploader: Uploader;
  readonly resender: Resender;
  readonly sealer: Sealer;
  /** By a request's body, what is to be done once it can no longer be taken back. It must not fail. */
  readonly whenSigned = new WeakMap<object, (room: string) => Promise<unknown>>();
  /** For each room, the latest time in the order that the user has seen. */
  private readonly seenTimes = new Map<string, number>();
  private readonly deviceTag: string;

  constructor(
    private readonly user: string,
    private readonly device: DeviceKey,
    tables: LogTables,
  ) {
    this.log = new SignedLog(tables);
    this.uploader = new Uploader(this.log);
    this.resender = new Resender(this.log, this.uploader, this);
    this.sealer = new Sealer(device, this);
    this.deviceTag = hashOf(publicKeyOf(device)).slice(0, 6);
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
    const time = await this.notBefore(room, await this.log.events());
    // Out there, the time may have to be taken back: see `Resender.catchHostUp`.
    if (time > FREE_TIME_MAX) throw new Error("No place can be kept.");
    await this.log.keepPlace(name, room, time);
  }

  /** Makes a request that may write events. */
  async write<T>(send: Request, method: string, path: string, body: unknown): Promise<T> {
    const intents = intentsOf(method, path, body);
    if (intents.length === 0) return send<T>(method, path, body);
    if (this.uploader.owesUpload) await this.uploader.uploadAll(send);
    const name = decodeURIComponent(FROM_OUTBOX.exec(path)?.[1] ?? "");
    const [ask, intent] = wantsSealing(body)
      ? await this.sealer.prepare(send, name, intents[0]!, body)
      : [asking(send, method, path, body), intents[0]!];
    const events = await this.log.events();
    const notBefore = intent.kind === "create" ? 0 : await this.notBefore(intent.room!, events);
    if (!name)
      return this.writeSuspended(
        send,
        ask as Ask<T>,
        intents,
        { notBefore },
        this.whenSigned.get(body as object),
      );
    const kept = await this.log.placeOf(name);
    const place: Place = kept ? placeAt(kept, events) : { notBefore };
    const last = lastMessageBefore(place, intent.room!, events);
    if (last) await this.uploader.ensureGiven(send, last);
    place.previous = last?.eventId;
    return { event_id: (await this.writeOnce(send, ask, intent, name, place)).eventId } as T;
  }

  /** For a request with a transaction id, which makes one event that any host will take. */
  async writeOnce(
    send: Request,
    ask: Ask,
    intent: Intent,
    name: string,
    place: Place,
  ): Promise<Signed> {
    const signed =
      (await this.log.outcomeOf(name)) ?? (await this.signOnce(send, ask, intent, name, place));
    if (signed === "barred") throw new Refusal(403, "M_FORBIDDEN", t("It was stopped."));
    if (!signed.upload) return signed;
    // A signed event may reach a host at any time, so the user must not be offered to discard it.
    const verdicts = await this.uploader.deliver(send, [signed]).catch(() => {
      throw new Unconfirmed();
    });
    const verdict = verdicts.get(signed.name);
    if (isTaken(verdict) || verdict === "waiting") return signed;
    throw new Rejected(verdict);
  }

  /**
   * For any other request: the host suspends it for each of its events, until that is signed. It
   * stores none before the last is, and nor does the log, so a room is made whole or not at all.
   */
  async writeSuspended<T>(
    send: Request,
    ask: Ask<T>,
    intents: Intent[],
    place: Place,
    whenSigned?: (room: string) => Promise<unknown>,
  ): Promise<T> {
    const [events, needs]: [Signed[], Need[]] = [[], []];
    let answer = ask(place);
    for (const intent of intents) {
      const draft = await answer.then(
        () => undefined,
        (failure) => draftIn(failure) ?? Promise.reject(failure),
      );
      // A request for what is so already makes no event.
      if (!draft && events.length === 0) return answer;
      expect(draft !== undefined, "number of events");
      const room = events[0]?.room ?? intent.room!;
      const event = await this.sign(send, draft, intent, room, place, events);
      for (const need of event.needs) needs.push(need);
      if (events.push(event.signed) === intents.length) {
        await this.log.add(events, needs);
        await whenSigned?.(event.signed.room);
      }
      const { signature } = event.signed.upload!;
      answer = send<T>("POST", `${HARBOR}/drafts/${draft.draft_id}`, { signature });
    }
    return answer.catch((failure) => {
      if (isVerdict(failure)) throw failure;
      // What is signed cannot be taken back, since a host may have it. So it did not fail.
      this.uploader.owesUpload = true;
      throw new Unconfirmed();
    });
  }

  /** Signs bytes that were checked, or put together here. */
  signed(bytes: Uint8Array, room: string, time: number): Signed {
    const draft = parse(bytes);
    const signature = signAs(this.device, "event", draft.signedContent);
    const id = idOf(draft, signature);
    if (draft.kind === "create") room = `!${id}:harbor`;
    const upload = { draft: toBase64(bytes), signature: toBase64(signature) };
    return { name: id, eventId: `$${id}`, room, time, upload, host: this.uploader.host };
  }

  private async signOnce(send: Request, ask: Ask, intent: Intent, name: string, place: Place) {
    const failure = await ask(place).catch((refusal) => refusal);
    const draft = draftIn(failure);
    // Another tab may have signed it meanwhile, and then a refusal here is not the last word.
    if (!draft) return (await this.log.outcomeOf(name)) ?? Promise.reject(failure);
    const { signed, needs } = await this.sign(send, draft, intent, intent.room!, place);
    if (intent.kind === "message" && intent.target && place.at === undefined)
      await this.claimPlace(name, signed);
    return this.log.addOnce({ ...signed, name }, needs);
  }

  /** While a reply was drafted, another tab may have kept a place for it and signed later messages. */
  private async claimPlace(name: string, { room, time }: Signed) {
    if (time <= FREE_TIME_MAX && (await this.log.keepPlace(name, room, time)) !== time)
      throw new Error("It must be drafted again, in its place.");
  }

  private async notBefore(room: string, events: Signed[]): Promise<number> {
    const own = [...events, ...(await this.log.places())].filter((each) => each.room === room);
    return Math.max(timeAfter(own), (this.seenTimes.get(room) ?? -1) + 1);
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
    const bytes = fromBase64(offered.draft);
    const draft = parse(bytes);
    check(draft, intent, room);
    expect(draft.user === numberOf(this.user) && draft.device === this.deviceTag, "author");
    const own = [...before, ...(await this.log.events())];
    const time = timeOf(draft, room, own, Number(offered.time));
    expect(time >= 0 && time < TIME_LIMIT && time <= at, "time");
    if (time < notBefore) {
      await this.resender.catchHostUp(send, room);
      throw new Refusal(409, BEHIND, t("This node has not got your earlier messages."));
    }
    this.resender.noteTimelyDraft(room);

    const signed = this.signed(intent.fill ? withBody(draft, intent.fill) : bytes, room, time);
    // The enrolment is kept with the events, since signing out deletes the login's copy.
    const first = { ...offered, needs: [this.device.enrolment, ...(offered.needs ?? [])] };
    const held = await this.log.needsIn(signed.room);
    return { signed, needs: await newNeeds(send, held, signed.room, first) };
  }
}

/** Deletions, reactions and keys wait behind no message, so they may be shown while it is not. */
function lastMessageBefore({ at = Infinity }: Place, room: string, events: Signed[]) {
  return events
    .filter((each) => each.room === room && each.time < at && each.upload && isInOrder(each))
    .sort((a, b) => b.time - a.time)
    .find((each) => {
      const draft = draftOf(each);
      return chainOf(draft) === "talk" && ["message", "edit"].includes(draft.kind);
    });
}

/**
 * A draft's time in the order. It names its room by four bytes only, and has it from the event that
 * it continues or rests on, so those are checked too where they are the user's own.
 *
 * @param claimed the host's word, for an act that continues one which is not among those
 */
function timeOf(draft: Parsed, room: string, own: Signed[], claimed: number): number {
  const [previous, basis] = [draft.previous, draft.basis].map((start) =>
    own.find(({ eventId }) => start !== undefined && hexOf(eventId).startsWith(start)),
  );
  for (const each of [previous, basis]) expect(!each || each.room === room, "room");
  const isChained = !previous?.upload || chainOf(draftOf(previous)) === chainOf(draft);
  expect(isChained, "previous event");
  // A creation is first in its room, whatever its host's clock says.
  if (draft.kind === "create") return 0;
  if (chainOf(draft) === "acts")
    return Math.max(
      draft.declaredTime,
      previous ? previous.time + 1 : draft.previous ? claimed : 0,
    );
  // Otherwise no node would ever place it. Beyond 2^53 two times may look the same here.
  for (const each of [previous, basis])
    expect(!each || each.time < draft.declaredTime || each.time >= 2 ** 53, "time");
  return draft.declaredTime;
}

const draftIn = (failure: unknown) =>
  failure instanceof Refusal && failure.status === 428 ? (failure.body as Draft) : undefined;

const isVerdict = (failure: unknown) => isFinal(failure) && failure.verdict !== undefined;
