/** Reads an event's bytes, as in docs/protocol.md, 2, so that the browser knows what it signs. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { join, SIGNATURE_BYTES } from "./signing";

/** In the order of the wire format. */
const KINDS = [
  "enrolment",
  "revocation",
  "create",
  "set_power",
  "set_join_rule",
  "ban",
  "kick",
  "unban",
  "invite",
  "join",
  "leave",
  "setting",
  "message",
  "edit",
  "reaction",
  "redaction",
  "profile",
  "home_receipt",
] as const;

export type Kind = (typeof KINDS)[number] | "opaque";

const VERSION = 2;
const SALTED: Kind[] = ["message", "edit", "reaction", "opaque"];
const SALT_BYTES = 8;
const HINT_BYTES = 4;
export const ID_BYTES = 20;
/** An id ends in two bytes of its author's number. */
const ID_HASH_BYTES = 18;
const [HAS_TARGET, HAS_POWER, HAS_MEMBERSHIP, HAS_AFTER] = [1, 2, 4, 8];
const [HAS_ADVANCE, BODY_IS_HASHED] = [64, 128];

/** A host has drafted something else than it was asked for, or nonsense. */
export class BadDraft extends Error {}

export function expect(holds: boolean, what: string): asserts holds {
  if (!holds) throw new BadDraft(`The host's draft has the wrong ${what}.`);
}

export class Reader {
  at = 0;

  constructor(private readonly all: Uint8Array) {}

  bytes(length: number): Uint8Array {
    expect(this.at + length <= this.all.length, "length");
    return this.all.subarray(this.at, (this.at += length));
  }

  u8 = () => this.bytes(1)[0]!;
  fixed = (width: number) => this.bytes(width).reduce((sum, byte) => sum * 256 + byte, 0);
  id = () => bytesToHex(this.bytes(ID_BYTES));
  optionalId = () => (this.u8() ? this.id() : undefined);
  rest = () => this.bytes(this.all.length - this.at);

  varint = (): number => {
    for (let value = 0, weight = 1; ; weight *= 128) {
      const byte = this.u8();
      value += (byte & 127) * weight;
      expect(weight < 2 ** 56, "number");
      if (byte < 128) return value;
    }
  };

  zigzag = (): number => {
    const value = this.varint();
    return value % 2 ? -(value + 1) / 2 : value / 2;
  };

  list<T>(item: () => T): T[] {
    const items: T[] = [];
    for (let left = this.varint(); left > 0; left--) items.push(item());
    return items;
  }
}

/** An event of a room. Ids are in hex, without Matrix's marks. */
export interface Parsed {
  kind: Kind;
  user: number;
  /** The tag of the device's key. */
  device: string;
  /** The room, if it is the first of its chain; else the first bytes of the room's id. */
  roomPrefix: string;
  sequence: number;
  clock: number;
  previous?: string;
  target?: string;
  /** Its clock and its advance. It is ordered then, or just after `previous` if that is later. */
  declaredTime: number;
  /** Without its salt. */
  body: Uint8Array;
  /** What the signature covers: the event, with a hash in place of its text. */
  signedContent: Uint8Array;
}

export function kindOf(event: Uint8Array): Kind {
  const header = event[0] ?? 0;
  expect(header >> 5 === VERSION, "version");
  return KINDS[header & 31] ?? "opaque";
}

export function parse(event: Uint8Array): Parsed {
  const kind = kindOf(event);
  expect(kind !== "enrolment" && kind !== "revocation", "kind");
  const unsigned = event.subarray(0, -SIGNATURE_BYTES);
  const from = new Reader(unsigned);
  const flags = from.bytes(2)[1]!;
  expect(!(flags & BODY_IS_HASHED), "flags");
  const [user, device, sequence] = [from.varint(), bytesToHex(from.bytes(3)), from.varint()];
  const clock = from.fixed(6);
  // A zero comes before an advance that is negative.
  const declaredTime = clock + (flags & HAS_ADVANCE ? from.varint() || -from.varint() : 0);
  const roomPrefix = bytesToHex(from.bytes(sequence > 0 ? HINT_BYTES : ID_BYTES));
  const previous = sequence > 0 ? from.id() : undefined;
  const target = flags & HAS_TARGET ? from.id() : undefined;
  if (flags & HAS_POWER) from.id();
  if (flags & HAS_MEMBERSHIP) from.id();
  if (flags & HAS_AFTER) from.list(from.id);
  from.bytes(((flags >> 4) & 3) * HINT_BYTES);
  let signedContent = unsigned;
  if (SALTED.includes(kind)) {
    const hash = sha256(unsigned.subarray(from.at)).subarray(0, ID_BYTES);
    signedContent = join(unsigned.subarray(0, from.at), hash);
    signedContent[1] = flags | BODY_IS_HASHED;
    from.bytes(SALT_BYTES);
  }
  const body = from.rest();
  const header = { kind, user, device, roomPrefix, sequence, clock, previous, target };
  return { ...header, declaredTime, body, signedContent };
}

/**
 * The draft of a deletion that needs a message and its copy, and nothing else. No host can draft
 * it, since it is for a message that the host cannot place. It continues the copy's chain: the
 * message may be of a device that has signed out, and if the copy cites a false membership, the
 * deletion then does too.
 */
export function deletionOf(messageId: string, copy: Parsed, copyId: string): Uint8Array {
  const clock = Math.min(copy.clock, copy.declaredTime);
  return join(
    [(VERSION << 5) | KINDS.indexOf("redaction"), HAS_TARGET],
    varint(copy.user),
    hexToBytes(copy.device),
    varint(copy.sequence + 1),
    hexToBytes(Math.max(0, clock).toString(16).padStart(12, "0")),
    hexToBytes(copy.roomPrefix.slice(0, 2 * HINT_BYTES) + copyId + messageId),
    new Uint8Array(SIGNATURE_BYTES),
  );
}

const varint = (value: number): number[] =>
  value < 128 ? [value] : [(value % 128) + 128, ...varint(Math.floor(value / 128))];

export function idOf({ signedContent, user }: Parsed, signature: Uint8Array): string {
  const hash = sha256(join(signedContent, signature)).subarray(0, ID_HASH_BYTES);
  return bytesToHex(join(hash, [(user >> 8) & 255, user & 255]));
}

export const hashOf = (bytes: Uint8Array) => bytesToHex(sha256(bytes));
