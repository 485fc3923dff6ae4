/** Keys and statements, as in docs/protocol.md, 1.2. Bytes travel and are kept as base64url. */
// crypto.subtle is not there over plain HTTP.
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";

export const { getPublicKey, sign, verify } = ed25519;

export const KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;

/** The device that this browser is. Unlike the badge's secret, its seed is kept. */
export interface DeviceKey {
  venue: string;
  /** The public half of the badge that enrolled it. */
  badge: string;
  enrolment: string;
  seed: string;
}

type Purpose = "push" | "badge" | "desk" | "event" | "login";

export function statement(purpose: Purpose, venue: Uint8Array, content: Uint8Array): Uint8Array {
  return join(sized(`harbor/1/${purpose}`), venue, content);
}

/** A short label in ASCII, after its length. */
export const sized = (label: string) => join([label.length], new TextEncoder().encode(label));

export const derive = (seed: Uint8Array, purpose: string, input: Iterable<number>): Uint8Array =>
  hmac(sha256, seed, join(sized(`harbor/2/${purpose}`), input));

export const encryptionSecretOf = (seed: Uint8Array) => derive(seed, "encryption", []);

export const encryptionKeyOf = (seed: Uint8Array) => x25519.getPublicKey(encryptionSecretOf(seed));

export const signAs = (device: DeviceKey, purpose: Purpose, content: Uint8Array) =>
  sign(statement(purpose, fromBase64(device.venue), content), fromBase64(device.seed));

export const publicKeyOf = (device: DeviceKey) => getPublicKey(fromBase64(device.seed));

export function drawKey(): { seed: string; publicKey: string } {
  const seed = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  return { seed: toBase64(seed), publicKey: toBase64(getPublicKey(seed)) };
}

export const join = (...parts: Iterable<number>[]) =>
  Uint8Array.from(parts.flatMap((part) => [...part]));

export function fromBase64(text: string) {
  const chars = atob(text.replace(/-/g, "+").replace(/_/g, "/"));
  const bytes = new Uint8Array(chars.length);
  for (let i = 0; i < chars.length; i++) bytes[i] = chars.charCodeAt(i);
  return bytes;
}

export const toBase64 = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replace(/\+/g, "-")
    .replace(/\//g, "_")
    .replace(/=/g, "");
