/** RFC 9180's base mode for one message, with X25519, HKDF-SHA256 and AES-128-GCM. */
import { gcm } from "@noble/ciphers/aes.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { expand, extract } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes as ascii } from "@noble/hashes/utils.js";
import { join, KEY_BYTES } from "../roaming/signing";

export interface KeyPair {
  secretKey: Uint8Array;
  publicKey: Uint8Array;
}

const NOTHING = new Uint8Array();

function labeled(suite: Uint8Array) {
  const label = (name: string) => join(ascii("HPKE-v1"), suite, ascii(name));
  return {
    extract: (salt: Uint8Array, name: string, input: Uint8Array) =>
      extract(sha256, join(label(name), input), salt),
    expand: (key: Uint8Array, name: string, info: Uint8Array, length: number) =>
      expand(sha256, key, join([0, length], label(name), info), length),
  };
}

const kem = labeled(join(ascii("KEM"), [0, 0x20]));
const hpke = labeled(join(ascii("HPKE"), [0, 0x20, 0, 1, 0, 1]));

/** Throws for a key of small order. `coins` are the input of DeriveKeyPair. */
export function seal(to: Uint8Array, info: Uint8Array, coins: Uint8Array, plain: Uint8Array) {
  const ephemeral = kem.expand(kem.extract(NOTHING, "dkp_prk", coins), "sk", NOTHING, KEY_BYTES);
  const enc = x25519.getPublicKey(ephemeral);
  return join(enc, cipherOf(x25519.getSharedSecret(ephemeral, to), enc, to, info).encrypt(plain));
}

/** Throws unless it was sealed to this key, with this info. */
export function open({ secretKey, publicKey }: KeyPair, info: Uint8Array, sealed: Uint8Array) {
  const enc = sealed.subarray(0, KEY_BYTES);
  const cipher = cipherOf(x25519.getSharedSecret(secretKey, enc), enc, publicKey, info);
  return cipher.decrypt(sealed.subarray(KEY_BYTES));
}

function cipherOf(dh: Uint8Array, enc: Uint8Array, recipient: Uint8Array, info: Uint8Array) {
  const prk = kem.extract(NOTHING, "eae_prk", dh);
  const shared = kem.expand(prk, "shared_secret", join(enc, recipient), KEY_BYTES);
  const context = join(
    [0],
    hpke.extract(NOTHING, "psk_id_hash", NOTHING),
    hpke.extract(NOTHING, "info_hash", info),
  );
  const secret = hpke.extract(shared, "secret", NOTHING);
  return gcm(
    hpke.expand(secret, "key", context, 16),
    hpke.expand(secret, "base_nonce", context, 12),
  );
}
