/** Devices and their X25519 keys, as enrolments give them: docs/protocol.md, 2.2. */
import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { readBadge } from "../entry/Badge";
import { expect, hashOf, kindOf, type Parsed, Reader, varint, VERSION } from "../roaming/drafts";
import {
  type DeviceKey,
  encryptionSecretOf,
  fromBase64,
  join,
  KEY_BYTES,
  SIGNATURE_BYTES,
  statement,
  toBase64,
  verify,
} from "../roaming/signing";
import type { KeyPair } from "./hpke";

/** As events name one. */
export type DeviceName = Pick<Parsed, "user" | "device">;

export interface Enrolled extends DeviceName {
  signingKey: Uint8Array;
  publicKey: Uint8Array;
  /** It enrolled no key for encryption. So it is hosted, or is an earlier release's browser. */
  mayBeHosted: boolean;
}

export type OwnDevice = Enrolled & KeyPair;

export const isSameDevice = (one: DeviceName, other: DeviceName) =>
  one.user === other.user && one.device === other.device;

/** As a list of `revoked` devices or of `writers` names one. */
export const textOf = ({ user, device }: DeviceName) =>
  toBase64(join(varint(user), hexToBytes(device)));

/** With a venue's key, it throws unless that venue's badge has signed the enrolment. */
export function readEnrolment(text: string, venue?: Uint8Array): Enrolled {
  const bytes = fromBase64(text);
  expect(kindOf(bytes) === "enrolment", "device");
  const from = new Reader(bytes.subarray(0, -SIGNATURE_BYTES));
  const isCurrent = from.u8() >> 5 === VERSION;
  const badge = readBadge(from);
  const signingKey = from.bytes(KEY_BYTES);
  const hasKey = isCurrent ? from.u8() === 1 : from.at < bytes.length - SIGNATURE_BYTES;
  const publicKey = hasKey ? from.bytes(KEY_BYTES) : ed25519.utils.toMontgomery(signingKey);
  if (venue) {
    const claim = statement("event", venue, from.since(0));
    const isSigned = verify(bytes.subarray(-SIGNATURE_BYTES), claim, badge.key);
    expect(isSigned && badge.isIssuedBy(venue), "device");
  }
  const device = hashOf(signingKey).slice(0, 6);
  return { user: badge.user, device, signingKey, publicKey, mayBeHosted: !hasKey };
}

export function ownDevice({ enrolment, seed }: DeviceKey): OwnDevice {
  const enrolled = readEnrolment(enrolment);
  const secretOf = enrolled.mayBeHosted ? ed25519.utils.toMontgomerySecret : encryptionSecretOf;
  return { ...enrolled, secretKey: secretOf(fromBase64(seed)) };
}
