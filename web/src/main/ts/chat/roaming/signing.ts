/** Keys and statements, as in docs/protocol.md, 1.2. Bytes travel and are kept as base64url. */
// crypto.subtle is not there over plain HTTP.
import { ed25519 } from "@noble/curves/ed25519.js";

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

type Purpose = "badge" | "desk" | "event" | "login";

export function statement(purpose: Purpose, venue: Uint8Array, content: Uint8Array): Uint8Array {
  const label = new TextEncoder().encode(`harbor/1/${purpose}`);
  return join([label.length], label, venue, content);
}

export const signAs = (device: DeviceKey, purpose: Purpose, content: Uint8Array) =>
  sign(statement(purpose, fromBase64(device.venue), content), fromBase64(device.seed));

export const publicKeyOf = (device: DeviceKey) => getPublicKey(fromBase64(device.seed));

export function drawKey(): { seed: string; publicKey: string } {
  const seed = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  return { seed: toBase64(seed), publicKey: toBase64(getPublicKey(seed)) };
}

export const join = (...parts: Iterable<number>[]) =>
  Uint8Array.from(parts.flatMap((part) => [...part]));

export const fromBase64 = (text: string) =>
  Uint8Array.from(atob(text.replace(/-/g, "+").replace(/_/g, "/")), (char) => char.charCodeAt(0));

export const toBase64 = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replace(/\+/g, "-")
    .replace(/\//g, "_")
    .replace(/=/g, "");
