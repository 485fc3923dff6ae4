import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { t } from "../../common/i18n";
import { expect, Reader } from "../roaming/drafts";
import { userOf } from "../roaming/intents";
import {
  type DeviceKey,
  drawKey,
  encryptionKeyOf,
  fromBase64,
  getPublicKey,
  join,
  KEY_BYTES,
  sign,
  SIGNATURE_BYTES,
  sized,
  statement,
  toBase64,
  verify,
} from "../roaming/signing";
import { open, seal } from "../sealing/hpke";

const CODE = /harbor:badge\/(\d+)\/([\w-]*)/;
const CHALLENGE_BYTES = 32;
const ENROLMENT_HEADER = 0x60;
const [NAME_HASH_BYTES, SALT_BYTES] = [20, 8];
/** A badge's second field. Below the first of these it is an old badge's role. */
const [BY_VENUE, BY_DESK] = [0x10, 0x20];
const ROLES = 4;
/** With its check. A browser has no use for it. */
const FRAME_KEY_BYTES = 20;

const SEALED_TO_BADGE = sized("harbor/3/locker");

/** Says, to the person who holds the badge, what is wrong with it. */
export class BadBadge extends Error {}

/**
 * A printed badge (docs/protocol.md, 1.3). Its secret signs two things only, and both are put
 * together here from values of a fixed size: a node never chooses what is signed.
 */
export class Badge {
  private constructor(
    private readonly venue: Uint8Array,
    private readonly issued: Uint8Array,
    /** The salt and the name, which a badge signs only by their hash. An old badge has none. */
    private readonly label: Uint8Array,
    private readonly seed: Uint8Array,
  ) {}

  /** From the bare code, or from a link that holds it. */
  static parse(text: string): Badge {
    const [, version, code = ""] =
      CODE.exec(text.replace(/\s/g, "").replace(/%3A/gi, ":").replace(/%2F/gi, "/")) ?? [];
    if (!version) throw new BadBadge(t("That is not the code of a Harbor badge."));
    if (version !== "1") throw new BadBadge(t("This badge needs a newer version of Harbor."));
    try {
      const bytes = fromBase64(code);
      const [venue, seed] = [bytes.slice(0, KEY_BYTES), bytes.slice(-KEY_BYTES)];
      const named = bytes.slice(KEY_BYTES, -KEY_BYTES);
      const [length, end] = checkedLengths(named, venue, getPublicKey(seed)) ?? [];
      if (length) return new Badge(venue, named.slice(0, length), named.slice(length, end), seed);
    } catch {
      // A part is missing.
    }
    throw new BadBadge(t("This code is damaged, or a part of it is missing. Try again."));
  }

  get user(): string {
    return userOf(readBadge(new Reader(this.issued)).user);
  }

  get venueKey(): string {
    return toBase64(this.venue);
  }

  /** The half that every enrolment shows to everyone. */
  publicPart(): string {
    return toBase64(join(this.issued, this.label));
  }

  /** A hosted device enrols no encryption key, which is how others know it for one. */
  enrol(deviceKey: string, encryptionKey?: Uint8Array): string {
    const key = exactly(KEY_BYTES, deviceKey);
    const content = join(
      [ENROLMENT_HEADER],
      this.issued,
      key,
      encryptionKey ? [1, ...encryptionKey] : [0],
    );
    return toBase64(
      join(content, this.label, sign(statement("event", this.venue, content), this.seed)),
    );
  }

  /** Makes this browser a device of the badge. */
  enrolBrowser(): DeviceKey {
    const { seed, publicKey } = drawKey();
    const enrolment = this.enrol(publicKey, encryptionKeyOf(fromBase64(seed)));
    return { venue: toBase64(this.venue), badge: this.publicPart(), enrolment, seed };
  }

  /** Throws unless `sealToBadge` has sealed it to this badge. */
  open(sealed: Uint8Array): Uint8Array {
    const { toMontgomery, toMontgomerySecret } = ed25519.utils;
    const [secretKey, publicKey] = [
      toMontgomerySecret(this.seed),
      toMontgomery(getPublicKey(this.seed)),
    ];
    return open({ secretKey, publicKey }, SEALED_TO_BADGE, sealed);
  }

  prove(challenge: string): string {
    return toBase64(
      sign(statement("login", this.venue, exactly(CHALLENGE_BYTES, challenge)), this.seed),
    );
  }
}

/** It takes only the badge's public part, which is all that a browser keeps of it. */
export function sealToBadge(publicPart: string, secret: Uint8Array): Uint8Array {
  const { key } = readBadge(new Reader(fromBase64(publicPart)));
  const coins = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  return seal(ed25519.utils.toMontgomery(key), SEALED_TO_BADGE, coins, secret);
}

/** Reads a badge, up to its label. */
export function readBadge(from: Reader) {
  const signed = (purpose: "badge" | "desk", start: number) => {
    const [claims, signature] = [from.since(start), from.bytes(SIGNATURE_BYTES)];
    return (venue: Uint8Array, by: Uint8Array) =>
      verify(signature, statement(purpose, venue, claims), by);
  };
  const readDesk = () => {
    const [start, first, last, key] = [
      from.at,
      from.varint(),
      from.varint(),
      from.bytes(KEY_BYTES),
    ];
    return { key, mayIssue: first <= user && user <= last, isSigned: signed("desk", start) };
  };
  const [start, user, form] = [from.at, from.varint(), from.u8()];
  const isOld = form < ROLES;
  expect(isOld || form === BY_DESK || (form >= BY_VENUE && form < BY_VENUE + ROLES), "badge");
  const nameOrHash = from.bytes(isOld ? from.varint() : NAME_HASH_BYTES);
  const key = from.bytes(KEY_BYTES);
  const desk = form === BY_DESK ? readDesk() : undefined;
  const isSigned = signed("badge", start);
  const isIssuedBy = (venue: Uint8Array) =>
    (!desk || (desk.mayIssue && desk.isSigned(venue, venue))) &&
    isSigned(venue, desk?.key ?? venue);
  return { user, key, nameHash: isOld ? undefined : nameOrHash, isIssuedBy };
}

/** Where a badge's label begins and ends. Undefined unless it is the venue's, for this key. */
function checkedLengths(named: Uint8Array, venue: Uint8Array, key: Uint8Array) {
  const from = new Reader(named);
  const badge = readBadge(from);
  if (!same(badge.key, key) || !badge.isIssuedBy(venue)) return undefined;
  const length = from.at;
  if (badge.nameHash) {
    const hash = sha256(join(from.bytes(SALT_BYTES), from.bytes(from.varint())));
    if (!same(hash.subarray(0, NAME_HASH_BYTES), badge.nameHash)) return undefined;
  }
  return [0, FRAME_KEY_BYTES].includes(named.length - from.at) ? [length, from.at] : undefined;
}

const same = (one: Uint8Array, other: Uint8Array) => toBase64(one) === toBase64(other);

function exactly(length: number, text: string): Uint8Array {
  const bytes = fromBase64(text);
  if (bytes.length === length) return bytes;
  throw new BadBadge(
    t("This page asked for a signature that it should not need. Tell the organiser."),
  );
}
