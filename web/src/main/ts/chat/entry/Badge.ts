import { sha256 } from "@noble/hashes/sha2.js";
import { Reader } from "../roaming/drafts";
import {
  type DeviceKey,
  drawKey,
  fromBase64,
  getPublicKey,
  join,
  KEY_BYTES,
  sign,
  SIGNATURE_BYTES,
  statement,
  toBase64,
  verify,
} from "../roaming/signing";

const CODE = /harbor:badge\/(\d+)\/([\w-]*)/;
const CHALLENGE_BYTES = 32;
const ENROLMENT_HEADER = 0x60;
const NO_ENCRYPTION_KEY = 0;
const [NAME_HASH_BYTES, SALT_BYTES] = [20, 8];
/** A badge's second field. Below the first of these it is an old badge's role. */
const [BY_VENUE, BY_DESK] = [0x10, 0x20];
const ROLES = 4;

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
    if (!version) throw new BadBadge("That is not the code of a Harbor badge.");
    if (version !== "1") throw new BadBadge("This badge needs a newer version of Harbor.");
    try {
      const bytes = fromBase64(code);
      const [venue, seed] = [bytes.slice(0, KEY_BYTES), bytes.slice(-KEY_BYTES)];
      const named = bytes.slice(KEY_BYTES, -KEY_BYTES);
      const length = checkedLength(named, venue, getPublicKey(seed));
      if (length) return new Badge(venue, named.slice(0, length), named.slice(length), seed);
    } catch {
      // A part is missing.
    }
    throw new BadBadge("This code is damaged, or a part of it is missing. Try again.");
  }

  /** The half that every enrolment shows to everyone. */
  publicPart(): string {
    return toBase64(join(this.issued, this.label));
  }

  enrol(deviceKey: string): string {
    const key = exactly(KEY_BYTES, deviceKey);
    const content = join([ENROLMENT_HEADER], this.issued, key, [NO_ENCRYPTION_KEY]);
    return toBase64(
      join(content, this.label, sign(statement("event", this.venue, content), this.seed)),
    );
  }

  /** Makes this browser a device of the badge. */
  enrolBrowser(): DeviceKey {
    const { seed, publicKey } = drawKey();
    const enrolment = this.enrol(publicKey);
    return { venue: toBase64(this.venue), badge: this.publicPart(), enrolment, seed };
  }

  prove(challenge: string): string {
    return toBase64(
      sign(statement("login", this.venue, exactly(CHALLENGE_BYTES, challenge)), this.seed),
    );
  }
}

/** How much of a named badge comes before its label. 0 unless it is the venue's, for this key. */
function checkedLength(named: Uint8Array, venue: Uint8Array, key: Uint8Array): number {
  const from = new Reader(named);
  const isSigned = (purpose: "badge" | "desk", start: number, by: Uint8Array) => {
    const claims = statement(purpose, venue, named.subarray(start, from.at));
    return verify(from.bytes(SIGNATURE_BYTES), claims, by);
  };
  const [user, form] = [from.varint(), from.u8()];
  const isOld = form < ROLES;
  if (!isOld && form !== BY_DESK && (form < BY_VENUE || form >= BY_VENUE + ROLES)) return 0;
  const nameOrHash = from.bytes(isOld ? from.varint() : NAME_HASH_BYTES);
  if (!same(from.bytes(KEY_BYTES), key)) return 0;
  let issuer = venue;
  if (form === BY_DESK) {
    const [start, first, last] = [from.at, from.varint(), from.varint()];
    issuer = from.bytes(KEY_BYTES);
    if (!isSigned("desk", start, venue) || user < first || user > last) return 0;
  }
  if (!isSigned("badge", 0, issuer)) return 0;
  const length = from.at;
  if (!isOld) {
    const hash = sha256(join(from.bytes(SALT_BYTES), from.bytes(from.varint())));
    if (!same(hash.subarray(0, NAME_HASH_BYTES), nameOrHash)) return 0;
  }
  return from.rest().length === 0 ? length : 0;
}

const same = (one: Uint8Array, other: Uint8Array) => toBase64(one) === toBase64(other);

function exactly(length: number, text: string): Uint8Array {
  const bytes = fromBase64(text);
  if (bytes.length === length) return bytes;
  throw new BadBadge(
    "This page asked for a signature that it should not need. Tell the organiser.",
  );
}
