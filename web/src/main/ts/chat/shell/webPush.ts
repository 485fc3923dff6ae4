/** Has a home server tell this browser of messages while no page is open: see docs/client-api.md. */
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { effect, signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { language } from "../../common/i18n";
import type { Choices } from "../model/choices";
import { isFinal, requestWithin } from "../model/requests";
import type { Session } from "../model/Session";
import { type DeviceKey, fromBase64, signAs, toBase64 } from "../roaming/signing";
import { interestOf, systemPermission } from "./notifications";

const PATH = `${HARBOR}/push`;
const PATIENCE_MILLIS = 5_000;
const RETRY_MILLIS = 60_000;
/** A home server may have lost its disk, or be gone for good. */
const RENEW_MILLIS = 15 * 60_000;
const LATEST_CHOICES = 20;

/** A text is why the browser or the server has refused. */
export const pushState = signal<"off" | "waiting" | "on" | { refusal: string }>("off");
const changes = signal(0);

export const canPush = () => location.protocol === "https:" && "PushManager" in window;

/** After the user has changed the permission, or what to be notified of. */
export const renewPush = () => void changes.value++;

/** Returns the way to stop, which ends the subscription too, as signing out must. */
export function followPush(session: Session, device: DeviceKey): () => void {
  if (!canPush()) return () => {};
  let [turn, timer] = [Promise.resolve(), 0];
  const stop = effect(() => {
    void [changes.value, session.ready.value];
    const choices = {
      urgent_only: interestOf(session) === "nothing",
      muted: session.muted.value,
      blocked: session.blocked.all(),
      choices: latestOf(session.choices.all.peek()),
    };
    const renew = async () => {
      const wanted = systemPermission() === "granted";
      try {
        await (wanted && !session.isStopped ? subscribe(session, device, choices) : unsubscribe());
        pushState.value = wanted ? "on" : "off";
      } catch (failure) {
        pushState.value = isFinal(failure) ? { refusal: failure.message } : "waiting";
      }
      clearTimeout(timer);
      timer = window.setTimeout(
        renewPush,
        pushState.value === "waiting" ? RETRY_MILLIS : RENEW_MILLIS,
      );
    };
    turn = turn.then(renew);
  });
  return () => {
    stop();
    void turn.then(unsubscribe).catch(() => {});
  };
}

/** With their times, since the home server may have older ones while her host is cut off. */
const latestOf = (choices: Choices) =>
  Object.fromEntries(
    Object.entries(choices)
      .filter(([key]) => /^(block |mute |notify$)/.test(key))
      .sort(([, [one]], [, [other]]) => other - one)
      .slice(0, LATEST_CHOICES),
  );

const manager = async () => (await navigator.serviceWorker.ready).pushManager;

const unsubscribe = async () => (await (await manager()).getSubscription())?.unsubscribe();

async function subscribe(session: Session, device: DeviceKey, choices: object) {
  const last = session.shelf.get<string>("pushHost");
  const home =
    (await anyHome(last === undefined ? [] : [last])) ??
    (await anyHome(session.hosts!.addresses()));
  if (!home) throw new Error("No home server can be reached.");
  // A subscription is for one server's key, so no two home servers tell of one message.
  const old = (await (await manager()).getSubscription())?.options.applicationServerKey;
  if (old && toBase64(new Uint8Array(old)) !== home.key) await unsubscribe();
  const options = { userVisibleOnly: true, applicationServerKey: fromBase64(home.key) };
  const { endpoint, keys } = (await (await manager()).subscribe(options)).toJSON();
  const settings = JSON.stringify({
    endpoint,
    keys,
    origin: location.origin,
    language,
    ...choices,
  });
  const proof = toBase64(signAs(device, "push", utf8ToBytes(settings)));
  await at(home.address)("PUT", PATH, { enrolment: device.enrolment, settings, proof });
  session.shelf.put("pushHost", home.address);
}

const at = (address: string) => requestWithin({ address, millis: PATIENCE_MILLIS });

async function anyHome(addresses: string[]) {
  const ask = (address: string) =>
    at(address)<{ key: string }>("GET", PATH).then(
      ({ key }) => [{ address, key }],
      () => [],
    );
  const homes = (await Promise.all(addresses.map(ask))).flat();
  return homes[Math.floor(Math.random() * homes.length)];
}
