/** The one way in which a sign-in ends: by a sign-out, a refusal, another tab or another badge. */
import { requestWithin } from "../model/requests";
import { shelfOf } from "../model/Session";
import { tableOf } from "../model/Table";
import { addressesOn } from "../roaming/Hosts";
import { logOutEverywhere } from "../roaming/logouts";
import { owedLogouts } from "../roaming/setup";
import type { Badge } from "./Badge";
import { Lockers } from "./Lockers";
import { identityOf, keepLogin, keptLogin, type Login } from "./login";
import { storage } from "./storage";

const lockers = new Lockers(storage, tableOf, () => keptLogin()?.user);
let last = Promise.resolve();

/** A failure leaves things where they are, and the next start or sign-in tries again. */
const inTurn = (work: () => Promise<void>) => (last = last.then(work).catch(() => {}));

export const lockAbsent = () => inTurn(() => lockers.lockAbsent());

export const unlock = (badge: Badge) => inTurn(() => lockers.unlock(badge));

export const discardLockers = (user: string) => inTurn(() => lockers.discard(user));

/** Its session must have stopped. Another login may have taken its place already. */
export async function endSignIn(login: Login) {
  const { user, device, token } = login;
  const shelf = shelfOf(user, storage);
  if (device) logOutEverywhere(owedLogouts, device, addressesOn(shelf));
  else requestWithin({ token })("POST", "/logout").catch(() => {});
  // Not even her badge may read it again.
  shelf.remove("history");
  if (identityOf(keptLogin()) === identityOf(login)) void keepLogin(undefined);
  if (device && shelf.names().length > 0) void inTurn(() => lockers.noteBadge(user, device.badge));
  await lockAbsent();
}

/** Ends the sign-in that it replaces, unless that only had an earlier token of the same device. */
export async function beginSignIn(login: Login, badge?: Badge) {
  if (badge) await unlock(badge);
  const { user, device } = login;
  if (device) void inTurn(() => lockers.noteBadge(user, device.badge));
  const before = keptLogin();
  await keepLogin(login);
  if (before && (before.device || before.user !== user)) await endSignIn(before);
}
