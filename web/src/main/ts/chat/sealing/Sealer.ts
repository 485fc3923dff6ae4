import { utf8ToBytes } from "@noble/hashes/utils.js";
import { Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { type RoomEvent, SEALED } from "../model/events";
import { type Deed, requestOf } from "../model/Outbox";
import { BEHIND, type Request, SEEN } from "../model/requests";
import { expect, hashOf, idOfSigned, parse, type Parsed } from "../roaming/drafts";
import { hexOf, type Intent, intentsOf, numberOf, userOf } from "../roaming/intents";
import { type Ask, asking } from "../roaming/places";
import type { Signer } from "../roaming/Signer";
import { derive, type DeviceKey, fromBase64, toBase64 } from "../roaming/signing";
import type { Told, Writing } from "./Auditor";
import { bodyOf } from "./bodies";
import { isSameDevice, textOf } from "./devices";
import { type Audience, Epoch, readShare, SECRET_BYTES, shareOf, unlessDamaged } from "./Epoch";
import { Keys } from "./Keys";

/** In a request for a draft: the key share that it is to need, or the room's creation for none. */
const SHARE = "chat.harbor.share";

/**
 * The secret of an epoch that no other device has, so that only this browser has written under it.
 * It is kept until it has been granted to all whom it is for, since a sign-out deletes the device.
 */
export interface LoneKey {
  epoch: string;
  secret: string;
  share: string;
  /** The device of this browser that a share or grant gives it to. */
  holder: string;
  invited: number[];
  /** Those of them who have had no grant. */
  owed: number[];
}

/** What the page knows of a room's readers, whatever its present host does. */
export interface Witness {
  /** Ends once all that earlier pages knew has been read from the disk. */
  readonly restored: Promise<void>;
  /** The `departures`, `sanctions` and `revoked` of a request for the audience. */
  exclusions(): { revoked: string[] };
  /** Of the audience that was last shown. */
  readonly digest: string | undefined;
  /** Asks for the audience. It fails while the host lacks what the page has shown of that. */
  askHost(send: Request, question: object): Promise<Told>;
  showsAsGone(user: string): boolean;
  take(told: Told): void;
  noteWriting(writing: Writing): void;
  keepLoneKey(key: LoneKey): Promise<unknown>;
  noteGranted(epoch: string, users: number[]): void;
  writingUnder(epoch: string): Writing | undefined;
}

type Shared = [epoch: Epoch, lastShare: string, time: number];

interface Current {
  epoch: Epoch;
  share: string;
  exclusions: string;
  digest: string;
}

/**
 * Encrypts this browser's posts. A host drafts each with no text, and the body is put in here.
 * Before the first post to a new audience, it signs the shares of a new epoch, unless a member has.
 */
export class Sealer {
  readonly keys: Keys;
  /** The session sets this. */
  witnessOf!: (room: string) => Witness;

  private readonly current = new Map<string, Current>();

  constructor(
    private readonly device: DeviceKey,
    private readonly signer: Pick<Signer, "writeOnce" | "log">,
  ) {
    this.keys = new Keys(device);
  }

  /** Turns the request for a post into one that tells the host nothing of its words. */
  async prepare(
    send: Request,
    name: string,
    intent: Intent,
    content: RoomEvent["content"],
  ): Promise<[Ask, Intent]> {
    // What is signed already needs no draft, and must not wait for a key.
    if (await this.signer.log.outcomeOf(name))
      return [() => Promise.reject(new Error("It was stopped meanwhile.")), intent];
    const { room, kind, target } = intent;
    const plain = bodyOf(kind, content);
    const seen = content[SEEN];
    const { epoch, share } = await this.epochIn(send, room!, seen);
    const blanks: Record<string, Deed> = {
      message: { kind: "post", text: "", replyTo: target },
      edit: { kind: "edit", text: "", target: target! },
      reaction: { kind: "react", key: "", target: target! },
    };
    const fill = (draft: Parsed) => epoch.seal(draft, share, plain);
    return blank(send, { room: room!, name, deed: blanks[kind]!, share, seen }, fill);
  }

  /** The plain body of a post that this browser has signed, and that no host may be able to place. */
  async reopen(send: Request, room: string, post: Parsed): Promise<Uint8Array> {
    const { log } = this.signer;
    const own = (await log.events()).filter((each) => each.room === room);
    const held = [
      ...own.map(({ upload }) => upload?.draft ?? ""),
      ...(await log.needsIn(room)).map(({ event }) => event),
    ];
    const epochs = [
      ...(await this.keys.find(send, room, [shareOf(post)!])).values(),
      ...held.map((event) => this.keys.openAny(room, [event])),
    ];
    for (const epoch of epochs) {
      const plain = epoch instanceof Epoch && epoch.open(post);
      if (plain) return plain;
    }
    throw new Refusal(403, "M_FORBIDDEN", t("This browser no longer has the key to that message."));
  }

  /** Gives an epoch's secret, or the key of one post, to those who were invited before it. */
  async grant(send: Request, room: string, grants: Told["grants"]) {
    const { auditor } = this.keys;
    for (const { source, follows, post, enrolments, ...proof } of grants) {
      const epoch = this.keys.openAny(room, [source]);
      if (!epoch) continue;
      // The secret opens only under the header that it was sealed with.
      const { invited } = readShare(parse(fromBase64(source)).body)!;
      const writing = this.witnessOf(room).writingUnder(epoch.id);
      const own = post ? auditor.signedByOneOf([this.keys.device], post) : undefined;
      expect(!post || !!(own && epoch.open(own)), "key");
      const owed = [
        ...invited,
        ...(writing
          ? auditor.overlookedBy(
              { ...writing, time: own?.declaredTime ?? writing.time },
              proof,
              room,
            )
          : []),
      ];
      const { revoked } = this.witnessOf(room).exclusions();
      const named = enrolments.map(auditor.genuine).filter(({ user }) => owed.includes(user));
      // An honest host cannot know whom this browser will take for overlooked.
      expect(named.length === enrolments.length || proof.invitations.length > 0, "members");
      const devices = named.filter(
        (each) =>
          !revoked.includes(textOf(each)) &&
          !(own && this.witnessOf(room).showsAsGone(userOf(each.user))),
      );
      const body = own
        ? new Epoch(room, epoch.keyOf(own)).grantTo(devices, idOfSigned(fromBase64(post!)))
        : epoch.grantTo(devices);
      if (devices.length > 0 || enrolments.length === 0)
        await this.publish(send, room, body, follows);
      if (!own)
        this.witnessOf(room).noteGranted(
          epoch.id,
          devices.map(({ user }) => user),
        );
    }
  }

  /** Makes this device the holder of a key that an earlier sign-in in this browser has left. */
  async inherit(send: Request, room: string, key: LoneKey) {
    const holder = textOf(this.keys.device);
    if (key.holder === holder) return;
    const grant = new Epoch(room, fromBase64(key.secret)).handOverTo(this.keys.device, key.invited);
    await this.publish(send, room, grant, key.share);
    await this.witnessOf(room).keepLoneKey({ ...key, holder });
  }

  private async epochIn(send: Request, room: string, seen: unknown): Promise<Current> {
    const witness = this.witnessOf(room);
    await witness.restored;
    const exclusions = JSON.stringify(witness.exclusions());
    const last = [this.current.get(room)].find((each) => each?.exclusions === exclusions);
    const inUse = last?.digest === witness.digest ? last : undefined;
    const question = { share: inUse?.share, last_share: last?.share, [SEEN]: seen };
    const told = await witness.askHost(send, question);
    if (inUse && told.unchanged) return inUse;
    if (told.obstacle) throw new Refusal(403, "M_FORBIDDEN", told.obstacle);
    expect(!told.unchanged, "members");
    const audience = this.keys.auditor.audienceIn(told, room);
    expect(
      audience.devices.some((each) => isSameDevice(each, this.keys.device)),
      "members",
    );
    const users = [...audience.invited, ...audience.devices.map(({ user }) => user)];
    if (users.some((user) => witness.showsAsGone(userOf(user))))
      throw new Refusal(409, BEHIND, t("This node counts someone as a member who has gone."));
    witness.take(told);
    if (last && told.lasts) {
      await this.grant(send, room, told.grants);
      return Object.assign(last, { digest: told.digest });
    }
    const [epoch, share, time] =
      this.adopt(room, audience, told) ?? (await this.make(send, room, audience));
    witness.noteWriting({
      epoch: epoch.id,
      time,
      users: [...new Set(users)],
      gone: (told.gone ?? []).map(numberOf),
      goneAt: Object.fromEntries(
        Object.entries(told.gone_at ?? {}).map(([user, time]) => [numberOf(user), time]),
      ),
    });
    if (audience.devices.length === 1 && audience.invited.length > 0)
      await witness.keepLoneKey({
        epoch: epoch.id,
        secret: toBase64(epoch.secret),
        share,
        holder: textOf(this.keys.device),
        invited: audience.invited,
        owed: audience.invited,
      });
    const current = { epoch, share, exclusions, digest: told.digest };
    this.current.set(room, current);
    return current;
  }

  /** An epoch whose shares a member has signed, and which give it to just this audience. */
  private adopt(room: string, audience: Audience, told: Told): Shared | undefined {
    for (const parts of told.epochs) {
      const events = parts.map((each) => this.keys.auditor.signedByOneOf(audience.devices, each));
      const epoch = this.keys.openAny(room, parts);
      const bodies = events.map((each) => each && toBase64(each.body));
      // Some who were only invited when it was made may have joined since.
      const invited = unlessDamaged(() => readShare(events[0]!.body))?.invited || [];
      const isReader = (user: number) =>
        audience.invited.includes(user) || audience.devices.some((each) => each.user === user);
      if (!invited.every(isReader) || audience.invited.some((user) => !invited.includes(user)))
        continue;
      if (epoch && `${epoch.sharesFor({ ...audience, invited }).map(toBase64)}` === `${bodies}`)
        return [
          epoch,
          `$${idOfSigned(fromBase64(parts[parts.length - 1]!))}`,
          events[events.length - 1]!.declaredTime,
        ];
    }
    return undefined;
  }

  /** The secret depends on all who are to have it, so a repeat after a failure makes no second. */
  private async make(send: Request, room: string, audience: Audience): Promise<Shared> {
    const keys = audience.devices.map(({ publicKey }) => toBase64(publicKey));
    // One whose share was given up must not come back later, when it would be granted to more.
    const givenUp = (await this.signer.log.events()).filter((each) => each.isGivenUp).length;
    const whom = utf8ToBytes(
      JSON.stringify([room, audience.digest, audience.invited, keys, givenUp]),
    );
    const secret = derive(fromBase64(this.device.seed), "epoch", whom).subarray(0, SECRET_BYTES);
    const epoch = new Epoch(room, secret);
    let last = { eventId: creationOf(room), time: 0 };
    for (const body of epoch.sharesFor(audience))
      last = await this.publish(send, room, body, last.eventId);
    return [epoch, last.eventId, last.time];
  }

  /** Signs a share once, unless a host has drafted it so that it had to be given up. */
  private async publish(send: Request, room: string, body: Uint8Array, share: string) {
    const deed: Deed = { kind: "react", key: "", target: creationOf(room) };
    for (let tries = 0; ; tries++) {
      const name = `share-${hashOf(body)}-${hexOf(share)}-${tries}`;
      const earlier = await this.signer.log.outcomeOf(name);
      if (typeof earlier === "object" && earlier.isGivenUp) continue;
      const [ask, intent] = blank(send, { room, name, deed, share }, () => body);
      return this.signer.writeOnce(send, ask, intent, name, { notBefore: 0 });
    }
  }
}

export const wantsSealing = (body: unknown): body is RoomEvent["content"] =>
  (body as RoomEvent["content"] | undefined)?.[SEALED] === true;

const creationOf = (room: string) => `$${hexOf(room)}`;

interface Blank {
  room: string;
  name: string;
  deed: Deed;
  share: string;
  seen?: unknown;
}

function blank(
  send: Request,
  { room, name, deed, share, seen }: Blank,
  bodyFor: (draft: Parsed) => Uint8Array,
): [Ask, Intent] {
  const { path, body } = requestOf(room, name, deed);
  const fill = (draft: Parsed) => {
    expect(share === creationOf(room) || draft.after.includes(hexOf(share)), "key");
    return bodyFor(draft);
  };
  const ask = asking(send, "PUT", path, { ...body, [SHARE]: share, [SEEN]: seen });
  return [ask, { ...intentsOf("PUT", path, body)[0]!, fill }];
}
