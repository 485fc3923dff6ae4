/** Epoch keys, key shares and sealed posts, as in docs/encryption.md. */
import { gcmsiv } from "@noble/ciphers/aes.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { splitPrefix } from "../files/attachment";
import { ID_BYTES, type Parsed, Reader, varint } from "../roaming/drafts";
import { hexOf } from "../roaming/intents";
import { join, sized } from "../roaming/signing";
import { type DeviceName, type Enrolled, isSameDevice, type OwnDevice } from "./devices";
import { open, seal } from "./hpke";

/** No text begins with either. */
const [SHARE, POST] = [0xfd, 0xfe];
const FIRST_BLOCK = Uint8Array.of(1);
export const SECRET_BYTES = 16;
const [NONCE_BYTES, WRAP_BYTES, WRAPS_MAX] = [12, 64, 128];
const NO_AUDIENCE = "00".repeat(ID_BYTES);
/** More keys than this under one device's name overdraw its badge. */
const WRAPS_TRIED_MAX = 4;

export interface KeyShare {
  header: Uint8Array;
  epoch: string;
  invited: number[];
  wraps: (DeviceName & { bytes: Uint8Array })[];
}

export interface Audience {
  digest: string;
  invited: number[];
  devices: Enrolled[];
}

/** Undefined unless the body is a well-formed one. */
export function readShare(body: Uint8Array): KeyShare | undefined {
  return unlessDamaged(() => {
    const from = new Reader(body);
    if (from.u8() !== SHARE) return undefined;
    const [epoch, , invited] = [from.id(), from.id(), from.list(from.varint)];
    const header = from.since(0);
    const wrap = () => ({
      user: from.varint(),
      device: from.hex(3),
      bytes: from.bytes(WRAP_BYTES),
    });
    return { header, epoch, invited, wraps: from.list(wrap) };
  });
}

/** The id of a sealed post's key share. Undefined for any other event. */
export function shareOf({ body, after }: Parsed): string | undefined {
  const [, [marker, index]] = splitPrefix(body);
  const id = marker === POST ? after[index!] : undefined;
  return id && `$${id}`;
}

/** The secret that one audience shares. */
export class Epoch {
  /** It commits to the secret, so that no post can read differently for two members. */
  readonly id: string;
  /** HKDF's first step, which is the same for all that is derived. */
  private readonly extracted: Uint8Array;
  /** Its second step for posts, up to the nonce. A long room needs ten thousand keys. */
  private readonly postKeys: ReturnType<typeof hmac.create>;

  constructor(
    private readonly room: string,
    readonly secret: Uint8Array,
  ) {
    this.extracted = extract(sha256, secret, hexToBytes(hexOf(room)));
    this.postKeys = hmac.create(sha256, this.extracted).update(sized("harbor/3/post"));
    this.id = bytesToHex(this.derive("id", [], ID_BYTES));
  }

  /** Undefined unless the share gives this device the very secret that it names. */
  static openedBy(reader: OwnDevice, room: string, share: KeyShare): Epoch | undefined {
    const wraps = share.wraps.filter((each) => isSameDevice(each, reader));
    for (const { bytes } of wraps.slice(0, WRAPS_TRIED_MAX)) {
      const secret = unlessDamaged(() => open(reader, infoOf(room, share.header), bytes));
      const epoch = secret && new Epoch(room, secret);
      if (epoch?.id === share.epoch) return epoch;
    }
    return undefined;
  }

  /** The bodies of the shares that give this secret to an audience. Any holder makes the same. */
  sharesFor({ digest, invited, devices }: Audience): Uint8Array[] {
    const users = [invited.length, ...invited].flatMap(varint);
    const header = join([SHARE], hexToBytes(this.id + digest), users);
    const info = infoOf(this.room, header);
    const shares = [];
    for (let at = 0; at === 0 || at < devices.length; at += WRAPS_MAX) {
      const wraps = devices.slice(at, at + WRAPS_MAX).map((each) => this.wrapFor(each, info));
      shares.push(join(header, varint(wraps.length), ...wraps));
    }
    return shares;
  }

  /** @param digest the id of the post, if the secret is the key of one */
  grantTo(devices: Enrolled[], digest = NO_AUDIENCE): Uint8Array {
    return this.sharesFor({ digest, invited: [], devices })[0]!;
  }

  /** The grant by which a browser's new device takes over a secret, and whom that is owed to. */
  handOverTo(heir: Enrolled, invited: number[]): Uint8Array {
    return this.sharesFor({ digest: NO_AUDIENCE, invited, devices: [heir] })[0]!;
  }

  /** The body for a post whose `after` names this share. */
  seal({ head, after }: Parsed, share: string, plain: Uint8Array): Uint8Array {
    const [prefix, rest] = splitPrefix(plain);
    return join(
      prefix,
      [POST, after.indexOf(hexOf(share))],
      cipherOf(this.keyOf({ head }), head).encrypt(rest),
    );
  }

  /** Undefined if it is damaged, or was sealed for another envelope. */
  open(post: Parsed): Uint8Array | undefined {
    return openWith(this.keyOf(post), post);
  }

  /** Each post has its own, so that a report can disclose one and no other. */
  keyOf({ head }: Pick<Parsed, "head">): Uint8Array {
    return this.postKeys
      .clone()
      .update(head.subarray(-NONCE_BYTES))
      .update(FIRST_BLOCK)
      .digest()
      .subarray(0, 16);
  }

  /** A key of small order gets zeros. It must neither give the secret away nor stop the room. */
  private wrapFor({ user, device, publicKey }: Enrolled, info: Uint8Array): Uint8Array {
    const coins = this.derive("coins", sha256(join(info, publicKey)), 32);
    const sealed = unlessDamaged(() => seal(publicKey, info, coins, this.secret));
    return join(varint(user), hexToBytes(device), sealed ?? new Uint8Array(WRAP_BYTES));
  }

  private derive(purpose: string, input: Iterable<number>, length: number): Uint8Array {
    const info = join(sized(`harbor/3/${purpose}`), input);
    return expand(sha256, this.extracted, info, length);
  }
}

const cipherOf = (key: Uint8Array, head: Uint8Array) =>
  gcmsiv(key, head.subarray(-NONCE_BYTES), head);

export function openWith(key: Uint8Array, { head, body }: Parsed): Uint8Array | undefined {
  const [prefix, rest] = splitPrefix(body);
  const plain = unlessDamaged(() => cipherOf(key, head).decrypt(rest.subarray(2)));
  return plain && prefix.length > 0 ? join(prefix, plain) : plain;
}

const infoOf = (room: string, header: Uint8Array) =>
  sha256(join(utf8ToBytes("harbor/3/epoch"), hexToBytes(hexOf(room)), header));

export function unlessDamaged<T>(read: () => T): T | undefined {
  try {
    return read();
  } catch {
    return undefined;
  }
}
