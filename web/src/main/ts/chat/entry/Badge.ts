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
const ENROLMENT_HEADER = 0x40;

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
      const badge = new Badge(
        bytes.slice(0, KEY_BYTES),
        bytes.slice(KEY_BYTES, -KEY_BYTES),
        bytes.slice(-KEY_BYTES),
      );
      if (badge.isWhole()) return badge;
    } catch {
      // A part is missing.
    }
    throw new BadBadge("This code is damaged, or a part of it is missing. Try again.");
  }

  private isWhole(): boolean {
    const claims = this.issued.slice(0, -SIGNATURE_BYTES);
    const signature = this.issued.slice(-SIGNATURE_BYTES);
    return (
      toBase64(getPublicKey(this.seed)) === toBase64(claims.slice(-KEY_BYTES)) &&
      verify(signature, statement("badge", this.venue, claims), this.venue)
    );
  }

  /** The half that every enrolment shows to everyone. */
  publicPart(): string {
    return toBase64(this.issued);
  }

  enrol(deviceKey: string): string {
    const content = join([ENROLMENT_HEADER], this.issued, exactly(KEY_BYTES, deviceKey));
    return toBase64(join(content, sign(statement("event", this.venue, content), this.seed)));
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

function exactly(length: number, text: string): Uint8Array {
  const bytes = fromBase64(text);
  if (bytes.length === length) return bytes;
  throw new BadBadge(
    "This page asked for a signature that it should not need. Tell the organiser.",
  );
}
