import { HARBOR, Refusal } from "../../common/api";
import type { Status } from "../model/events";
import { isFinal, type Request, roomPath } from "../model/requests";
import { readShare, shareOf } from "../sealing/Epoch";
import { deletionOf, type Known, parse } from "./drafts";
import { hexOf, intentsOf, requestFor } from "./intents";
import { asking, FREE_TIME_MAX, type Place, placeAt, timeAfter } from "./places";
import { draftOf, isInOrder, type Signed, type SignedLog } from "./SignedLog";
import type { Signer } from "./Signer";
import type { Uploader } from "./Uploader";

/** See `catchHostUp`. */
const ORDER_PATIENCE_MILLIS = 120_000;

/** Replaces the user's events that may never show, as when a hostile host has drafted them so. */
export class Resender {
  /** For each room whose drafts come too early in the order, since when they have. */
  private readonly tooEarlySince = new Map<string, number>();
  private isReplacing = false;

  constructor(
    private readonly log: SignedLog,
    private readonly uploader: Uploader,
    private readonly signer: Pick<Signer, "writeOnce" | "writeSuspended" | "signed" | "sealer">,
  ) {}

  /**
   * Signs the posts that wait at the host anew, each in its old place. The host in use may be the
   * liar, so this is for the user to ask.
   */
  async sendAgain(send: Request, only = (_event: Signed) => true) {
    await this.uploader.followUp(send);
    const stranded = (await this.log.events()).filter(
      (each) => this.uploader.waiting.value.has(each.eventId) && isInOrder(each) && only(each),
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

  /**
   * A host drafts too early only if it cannot place the user's last event. Another tab may have given
   * that to another host. Or an attacker took it to a time that no honest host can reach: if hosts
   * that are in touch with the home server cannot for minutes, such events are sent again.
   */
  async catchHostUp(send: Request, room: string) {
    if (this.isReplacing) return;
    const isBeyond = (each: Signed) => each.room === room && each.time > FREE_TIME_MAX;
    const events = (await this.log.events()).filter(
      (each) => each.room === room && isInOrder(each),
    );
    const { waiting } = this.uploader;
    await this.uploader.deliver(
      send,
      events.slice(-1).filter(({ eventId }) => !waiting.value.has(eventId)),
    );
    const { online } = await send<Status>("GET", `${HARBOR}/status`);
    if (!online) return void this.tooEarlySince.delete(room);
    const since = this.tooEarlySince.get(room) ?? Date.now();
    this.tooEarlySince.set(room, since);
    if (Date.now() - since <= ORDER_PATIENCE_MILLIS) return;
    this.isReplacing = true;
    await this.sendAgain(send, isBeyond).finally(() => (this.isReplacing = false));
  }

  noteTimelyDraft(room: string) {
    this.tooEarlySince.delete(room);
  }

  /** Makes a copy of an event that waits, and gives the event up. Of a ban or a setting it makes none. */
  private async replace(send: Request, event: Signed, stranded: Signed[]) {
    const { room } = event;
    const log = (await this.log.events()).filter((each) => each.room === room && each.upload);
    const others = log.filter(({ name }) => !stranded.some((each) => each.name === name));
    const draft = draftOf(event);
    const later = log.filter(({ time }) => time > event.time).map(draftOf);
    const isLast = timeAfter(others) <= event.time;
    // An earlier copy could precede its target. It would be rejected, and the event deleted.
    let place: Place = { notBefore: event.time, at: event.time };
    if (event.time > FREE_TIME_MAX)
      place = isLast ? { notBefore: timeAfter(others) } : placeAt(event, others);
    const isDeleted = later.some(
      ({ kind, target }) => kind === "redaction" && target === hexOf(event.eventId),
    );
    const givenUp = [event];
    if (draft.kind === "join" && !later.some(({ kind }) => kind === "leave")) {
      const path = roomPath(room, "join");
      const ask = asking(send, "POST", path, {});
      await this.signer.writeSuspended(send, ask, intentsOf("POST", path), {
        notBefore: timeAfter(others),
      });
    } else if (!isDeleted) {
      const copy = await this.copy(send, event, latestCopy(draft.target, log), place);
      // If an earlier version shows after all, so does its deletion, and the text is there once.
      for (const old of copy && draft.kind === "message" ? versionsOf(event, log) : []) {
        const bytes = deletionOf(known(old), known(copy!));
        givenUp.push(this.signer.signed(bytes, room, parse(bytes).declaredTime));
      }
    }
    const marked = givenUp.map((each) => ({ ...each, isGivenUp: true }));
    await this.log.add(marked);
    await this.uploader.deliver(send, marked);
  }

  /** If the host lacks the target, a reply goes without it, and anything else does not go. */
  private async copy(
    send: Request,
    event: Signed,
    target: string | undefined,
    place: Place,
  ): Promise<Signed | undefined> {
    const [draft, name] = [draftOf(event), copyName(event.eventId)];
    // The copy of a sealed post gets a key share of its own, if it needs one.
    if (readShare(draft.body)) return undefined;
    const { sealer } = this.signer;
    const plain = shareOf(draft) && (await sealer.reopen(send, event.room, draft));
    const request = requestFor({ ...draft, body: plain || draft.body }, event.room, name, target);
    if (!request) return undefined;
    const { path, body } = request;
    const asked = intentsOf("PUT", path, body)[0]!;
    const [ask, intent] = plain
      ? await sealer.prepare(send, name, asked, { ...body })
      : [asking(send, "PUT", path, body), asked];
    // A deletion has no place among the messages.
    const where = draft.kind === "redaction" ? { notBefore: place.notBefore } : place;
    try {
      return await this.signer.writeOnce(send, ask, intent, name, where);
    } catch (failure) {
      if (!target || !(failure instanceof Refusal) || failure.status !== 404) throw failure;
      return draft.kind === "message" ? this.copy(send, event, undefined, place) : undefined;
    }
  }
}

const known = (each: Signed): Known => ({
  id: hexOf(each.eventId),
  event: draftOf(each),
  time: each.time,
});

const copyName = (id: string) => `again-${hexOf(id)}`;

/** An event, and those of which it is a copy. */
function versionsOf(event: Signed, log: Signed[]): Signed[] {
  const original = log.find(({ eventId }) => copyName(eventId) === event.name);
  return [event, ...(original ? versionsOf(original, log) : [])];
}

/** @param target in hex */
function latestCopy(target: string | undefined, log: Signed[]): string | undefined {
  const copy = target && log.find(({ name }) => name === copyName(`$${target}`));
  return copy ? latestCopy(hexOf(copy.eventId), log) : target && `$${target}`;
}
