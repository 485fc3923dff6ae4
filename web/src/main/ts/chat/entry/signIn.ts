import { call, HARBOR, Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { pause, requestWithin } from "../model/requests";
import { logIn } from "../roaming/Hosts";
import { logTablesOf } from "../roaming/SignedLog";
import { BadBadge, type Badge } from "./Badge";
import type { Login } from "./login";

const TRIES = 4;

// A transaction id holds for one Matrix device, and the outbox outlives a login: under a new device
// a message whose answer was lost would be sent twice. The ids are random, so browsers can share it.
const DEVICE_ID = "APP";

interface Invitation {
  device_key: string;
  challenge: string;
  displayname: string;
  /** Whether the badge is the node's own. */
  owner: boolean;
}

export interface Holder {
  badge: Badge;
  name: string;
  owner: boolean;
}

const invite = (badge: Badge, address = "", resume = "") =>
  call<Invitation>("POST", `${address}${HARBOR}/badge/challenge`, {
    body: { badge: badge.publicPart(), resume },
  });

/** Fails if this node would refuse the badge. Nothing is signed yet. */
export async function holderOf(badge: Badge): Promise<Holder> {
  const { displayname, owner } = await patiently(() => invite(badge));
  return { badge, name: displayname, owner };
}

/** The browser becomes a device of its own, unless it is on its owner's node or can keep nothing. */
export async function signIn({ badge, owner }: Holder): Promise<Login> {
  if (owner || !(await canKeepEvents())) return signInToHostedDevice(badge);
  const device = badge.enrolBrowser();
  const grant = await patiently(() => logIn(device, requestWithin({})));
  return { token: grant.access_token, user: grant.user_id, device };
}

const canKeepEvents = () =>
  logTablesOf("")
    .events.all()
    .then(
      () => true,
      () => false,
    );

/**
 * The node keeps this device's key, so the login holds only there.
 *
 * @param resume a token or the password of an earlier device, to get that one again
 */
export function signInToHostedDevice(badge: Badge, address = "", resume = ""): Promise<Login> {
  return patiently(async () => {
    const { device_key, challenge } = await invite(badge, address, resume);
    const body = {
      resume,
      enrolment: badge.enrol(device_key),
      challenge,
      proof: badge.prove(challenge),
      device_id: DEVICE_ID,
    };
    const grant = await call<{ access_token: string; user_id: string }>(
      "POST",
      `${address}${HARBOR}/badge/login`,
      { body },
    );
    return { token: grant.access_token, user: grant.user_id };
  });
}

/** A crowd may have used up the address's turns, or another browser may have answered first. */
async function patiently<T>(attempt: () => Promise<T>): Promise<T> {
  for (let tries = 1; ; tries++) {
    try {
      return await attempt();
    } catch (failure) {
      const passing =
        failure instanceof Refusal &&
        (failure.status === 429 || failure.errcode === "CHAT.HARBOR_STALE_CHALLENGE");
      if (!passing || tries === TRIES) throw failure;
      await pause(tries * (500 + 1000 * Math.random()));
    }
  }
}

const adviceByCode = (): Record<string, string> => ({
  "CHAT.HARBOR_OTHER_VENUE": t(
    "This badge is for another event. Use the one that you were given here.",
  ),
  "CHAT.HARBOR_REVOKED": t("This badge has been revoked. Ask the organiser for a new one."),
  "CHAT.HARBOR_ALLOWANCE_SPENT": t("This badge is used up. Ask the organiser for a new one."),
  "CHAT.HARBOR_STORAGE_FULL": t("Harbor is out of storage here. Tell the organiser."),
  "CHAT.HARBOR_WRONG_WORD": t("That is not the poster’s word. It may have been changed."),
  "CHAT.HARBOR_POSTER_SHUT": t("The poster admits nobody just now. Ask an organiser."),
  "CHAT.HARBOR_POSTER_FULL": t("The poster has admitted all it may. Ask an organiser."),
  "CHAT.HARBOR_POSTER_WAITS": t(
    "This hall is cut off, and cannot admit more guests yet. Try again soon, or in another hall.",
  ),
  M_LIMIT_EXCEEDED: t("Many people are signing in just now. Try again in a moment."),
});

export function advice(failure: unknown): string {
  if (failure instanceof Refusal) return adviceByCode()[failure.errcode] ?? failure.message;
  if (failure instanceof BadBadge) return failure.message;
  return t("Harbor cannot be reached. Check that you are on the event’s Wi-Fi, and try again.");
}
