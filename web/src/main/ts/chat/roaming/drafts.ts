/** Reads an event's bytes, as in docs/protocol.md, 2, so that the browser knows what it signs. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { join, SIGNATURE_BYTES } from "./signing";

/** In the order of the wire format. Version 2 has those up to `home_receipt`. */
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
  "opaque",
  "opaque",
  "opaque",
  "opaque",
  "keep",
  "retire",
  "rules",
  "message_in_thread",
] as const;

export type Kind = (typeof KINDS)[number];

/** The browser signs only this. It reads version 2 too, in its log and in what its events need. */
export const VERSION = 3;
const OLD_VERSION = 2;

const POSTS: Kind[] = ["message", "message_in_thread", "edit", "reaction"];
const TALK: Kind[] = [...POSTS, "redaction", "keep"];
const SALT_BYTES = 8;
const HINT_BYTES = 4;
const LINK_BYTES = 10;
export const ID_BYTES = 20;
/** An id ends in two bytes of its author's number. */
const ID_HASH_BYTES = 18;
const [HAS_TARGET, HAS_POWER, HAS_AFTER, HAS_ADVANCE, BODY_IS_HASHED] = [1, 2, 8, 64, 128];
/** Talk has its link where an act has its membership. */
const [HAS_MEMBERSHIP, HAS_LINK] = [4, 4];
/** The age of a link that may be any. */
const AGE_UNKNOWN = 255;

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
  hex = (length: number) => bytesToHex(this.bytes(length));
  id = () => this.hex(ID_BYTES);
  optionalId = () => (this.u8() ? this.id() : undefined);
  since = (start: number) => this.all.subarray(start, this.at);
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

/** What ties an event to its room, and to its device's earlier ones. Ids are in hex. */
interface Ties {
  /** The room, if the event names it; else the first bytes of the room's id. */
  roomPrefix: string;
  /** For talk, its count. */
  sequence: number;
  /** The id of the event that it continues. Talk has only the start of that, its link. */
  previous?: string;
  /** For talk, the start of the id of the join or creation that gives it its room. */
  basis?: string;
}

/** An event of a room. Ids are in hex, without Matrix's marks. */
export interface Parsed extends Ties {
  version: number;
  kind: Kind;
  user: number;
  /** The tag of the device's key. */
  device: string;
  clock: number;
  target?: string;
  after: string[];
  /** Its clock and its advance. Talk is ordered then, and an act no earlier. */
  declaredTime: number;
  /** Whether its text is erased, so that its body is only a length and a hash. */
  isStub: boolean;
  /** All before its body, the salt included. */
  head: Uint8Array;
  /** Without its salt. */
  body: Uint8Array;
  /** What the signature covers: the event, with a hash in place of its text. */
  signedContent: Uint8Array;
}

export function kindOf(event: Uint8Array): Kind {
  const [version, code] = [(event[0] ?? 0) >> 5, (event[0] ?? 0) & 31];
  expect(version === VERSION || version === OLD_VERSION, "version");
  const isKnown = version === VERSION || code <= KINDS.indexOf("home_receipt");
  return (isKnown && KINDS[code]) || "opaque";
}

/** In each room a device has a chain of acts, one of talk, and maybe one of version 2. */
export const chainOf = ({ version, kind }: Pick<Parsed, "version" | "kind">) =>
  version === OLD_VERSION ? "old" : TALK.includes(kind) ? "talk" : "acts";

/** Whatever continues an event names at least so much of its id. */
export const linkTo = (id: string) => id.slice(0, 2 * LINK_BYTES);

export function parse(event: Uint8Array): Parsed {
  const [version, kind] = [(event[0] ?? 0) >> 5, kindOf(event)];
  expect(kind !== "enrolment" && kind !== "revocation", "kind");
  const isTalk = chainOf({ version, kind }) === "talk";
  const unsigned = event.subarray(0, -SIGNATURE_BYTES);
  const from = new Reader(unsigned);
  const flags = from.bytes(2)[1]!;
  const isStub = (flags & BODY_IS_HASHED) !== 0;
  const [user, device, sequence] = [from.varint(), from.hex(3), isTalk ? 0 : from.varint()];
  const clock = from.fixed(6);
  // A zero comes before an advance that is negative.
  const declaredTime = clock + (flags & HAS_ADVANCE ? from.varint() || -from.varint() : 0);
  const ties = isTalk ? tiesOfTalk(from, kind, flags) : tiesOfAct(from, sequence);
  const target = flags & HAS_TARGET ? from.id() : undefined;
  if (kind === "message_in_thread") from.id();
  if (flags & HAS_POWER) from.id();
  if (!isTalk && flags & HAS_MEMBERSHIP) from.id();
  const after = flags & HAS_AFTER ? from.list(from.id) : [];
  from.bytes(((flags >> 4) & 3) * HINT_BYTES);
  const isSalted =
    !isStub && (POSTS.includes(kind) || kind === (version === VERSION ? "profile" : "opaque"));
  const saltAt = from.at;
  if (isSalted) from.bytes(SALT_BYTES);
  const [head, body] = [from.since(0), from.rest()];
  return {
    version,
    kind,
    user,
    device,
    clock,
    target,
    after,
    declaredTime,
    isStub,
    head,
    body,
    // A post that is only being opened needs no hash.
    get signedContent() {
      return isSalted ? withHashedBody(unsigned, saltAt, version) : unsigned;
    },
    ...ties,
  };
}

/** A post's draft with another body, and with a salt that no host has chosen. */
export function withBody(draft: Parsed, bodyFor: (salted: Parsed) => Uint8Array): Uint8Array {
  const head = draft.head.slice();
  crypto.getRandomValues(head.subarray(-SALT_BYTES));
  return join(head, bodyFor({ ...draft, head }), new Uint8Array(SIGNATURE_BYTES));
}

function tiesOfAct(from: Reader, sequence: number): Ties {
  if (sequence === 0) return { sequence, roomPrefix: from.id() };
  return { sequence, roomPrefix: from.hex(HINT_BYTES), previous: from.id() };
}

function tiesOfTalk(from: Reader, kind: Kind, flags: number): Ties {
  const isServers = kind === "keep" && from.u8() !== 0;
  const place = isServers
    ? { roomPrefix: from.id() }
    : { roomPrefix: from.hex(HINT_BYTES), basis: from.hex(ID_HASH_BYTES) };
  if (!(flags & HAS_LINK)) return { ...place, sequence: 0 };
  const [previous, sequence] = [from.hex(LINK_BYTES), from.u8(), from.u8()];
  return { ...place, previous, sequence };
}

function withHashedBody(unsigned: Uint8Array, saltAt: number, version: number): Uint8Array {
  const salted = unsigned.subarray(saltAt);
  const length = version === VERSION ? varint(Math.max(0, salted.length - SALT_BYTES)) : [];
  const content = join(unsigned.subarray(0, saltAt), length, sha256(salted).subarray(0, ID_BYTES));
  content[1] = content[1]! | BODY_IS_HASHED;
  return content;
}

/** An event that is signed. */
export interface Known {
  id: string;
  event: Parsed;
  time: number;
}

/**
 * The draft of a deletion that shows only beside a message and its copy. No host can draft it, since
 * it is for a message that the host cannot place. It rests on the copy's basis and links to the copy:
 * the message may be of a device that has signed out, and if the copy cites a false membership, the
 * deletion then does too. It follows what the message follows, and so can reach as far a time.
 */
export function deletionOf(message: Known, copy: Known): Uint8Array {
  const { user, device, clock, roomPrefix, basis = "", sequence } = copy.event;
  const latest = Math.max(message.time, copy.time);
  // Beyond 2^53 a number has no room for one more.
  const advance = latest + Math.ceil((latest + 1) / 2 ** 52) - clock;
  const { after } = message.event;
  return join(
    [(VERSION << 5) | KINDS.indexOf("redaction")],
    [HAS_TARGET | HAS_LINK | (advance ? HAS_ADVANCE : 0) | (after.length ? HAS_AFTER : 0)],
    varint(user),
    hexToBytes(device + clock.toString(16).padStart(12, "0")),
    advance > 0 ? varint(advance) : advance < 0 ? [0, ...varint(-advance)] : [],
    hexToBytes(roomPrefix + basis + linkTo(copy.id)),
    [(sequence + 1) % 256, AGE_UNKNOWN],
    hexToBytes(message.id),
    after.length ? [after.length, ...hexToBytes(after.join(""))] : [],
    new Uint8Array(SIGNATURE_BYTES),
  );
}

/** As in docs/encryption.md. Its sequence, clock, room and salt are zeros. */
export const draftOfSignOut = ({ user, device }: Pick<Parsed, "user" | "device">) =>
  join(
    [(VERSION << 5) | KINDS.indexOf("profile"), 0],
    varint(user),
    hexToBytes(device),
    new Uint8Array(1 + 6 + ID_BYTES + SALT_BYTES),
    [0xfd],
    new Uint8Array(SIGNATURE_BYTES),
  );

export const varint = (value: number): number[] =>
  value < 128 ? [value] : [(value % 128) + 128, ...varint(Math.floor(value / 128))];

export function idOf({ signedContent, user }: Parsed, signature: Uint8Array): string {
  const hash = sha256(join(signedContent, signature)).subarray(0, ID_HASH_BYTES);
  return bytesToHex(join(hash, [(user >> 8) & 255, user & 255]));
}

export const idOfSigned = (event: Uint8Array) =>
  idOf(parse(event), event.subarray(-SIGNATURE_BYTES));

export const hashOf = (bytes: Uint8Array) => bytesToHex(sha256(bytes));
