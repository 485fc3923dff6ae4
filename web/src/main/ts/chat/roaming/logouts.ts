/**
 * Ends a device's sessions at every host, and its place in every audience. A host may be out of
 * reach just then, so the request is kept until each has answered. It can do nothing else, so it is
 * safe to leave in the browser.
 */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { HARBOR } from "../../common/api";
import { isFinal, pause, requestWithin } from "../model/requests";
import type { Shelf } from "../model/Shelf";
import { readEnrolment } from "../sealing/devices";
import { draftOfSignOut, hashOf, parse } from "./drafts";
import { type DeviceKey, fromBase64, join, signAs, toBase64 } from "./signing";

const RETRY_MILLIS = 15_000;
const PATIENCE_MILLIS = 10_000;
/** A host that has been gone for so long has been packed away. */
const OWED_MILLIS_MAX = 14 * 86_400_000;

interface Logout {
  key: string;
  address: string;
  body: { enrolment: string; proof: string; sign_out?: string };
  since: number;
}

export function logOutEverywhere(shelf: Shelf, device: DeviceKey, addresses: string[]) {
  const { enrolment } = device;
  const proof = toBase64(signAs(device, "login", utf8ToBytes("logout")));
  const body = { enrolment, proof, sign_out: toBase64(signOutOf(device)) };
  for (const address of addresses) {
    const key = `${hashOf(fromBase64(enrolment))} ${address}`;
    const logout: Logout = { key, address, body, since: Date.now() };
    shelf.put(key, logout);
    void insist(shelf, logout);
  }
}

function signOutOf(device: DeviceKey): Uint8Array {
  const draft = draftOfSignOut(readEnrolment(device.enrolment));
  const { head, body, signedContent } = parse(draft);
  return join(head, body, signAs(device, "event", signedContent));
}

/** Goes on with those that an earlier page could not deliver. */
export function finishLogouts(shelf: Shelf) {
  for (const logout of shelf.all<Logout>()) void insist(shelf, logout);
}

async function insist(shelf: Shelf, { key, address, body, since }: Logout) {
  const send = requestWithin({ address, millis: PATIENCE_MILLIS, isShort: true });
  const isAnswered = () => send("POST", `${HARBOR}/device/logout`, body).then(() => true, isFinal);
  while (!(await isAnswered()) && Date.now() - since < OWED_MILLIS_MAX) await pause(RETRY_MILLIS);
  shelf.remove(key);
}
