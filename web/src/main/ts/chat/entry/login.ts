import { call, CLIENT, Refusal } from "../../common/api";
import { tableOf } from "../model/Table";
import type { DeviceKey } from "../roaming/signing";

export interface Login {
  /** For the node that served the page. */
  token: string;
  user: string;
  /** If the browser keeps its own key, with which it can get a token from any host. */
  device?: DeviceKey;
  /** The badge itself, if it came by the poster and so exists nowhere else. */
  code?: string;
  /** Until onboarding has done all that it promised: to set the name, and to join the room. */
  arriving?: { name?: string; room?: string };
}

const KEY = "harbor.login";
const REVISION_KEY = "harbor.revision";

const durable = tableOf<{ key: string; login?: Login; revision: number }>("harbor/login", "key");

/** A browser that forbids storage still works, until the page is closed. */
export function keptLogin(): Login | undefined {
  try {
    const { token, user, device, code, arriving } = JSON.parse(localStorage.getItem(KEY) ?? "{}");
    return typeof token === "string" && typeof user === "string"
      ? { token, user, device, code, arriving }
      : undefined;
  } catch {
    return undefined;
  }
}

/** Completes once the change is on the disk, or cannot be put there. It never fails. */
export async function keepLogin(login: Login | undefined) {
  try {
    const revision = Math.max(Date.now(), keptRevision() + 1);
    share(login, revision);
    await durable.put([{ key: KEY, login, revision }]);
  } catch {
    // See keptLogin.
  }
}

/** Must come first: after a kill, `localStorage` may lack the last sign-in, or the last sign-out. */
export async function restoreLogin() {
  try {
    const [kept] = await durable.all();
    if (kept && kept.revision > keptRevision()) share(kept.login, kept.revision);
    else if (!kept && keptLogin()) await keepLogin(keptLogin());
  } catch {
    // See keptLogin.
  }
}

const keptRevision = () => Number(localStorage.getItem(REVISION_KEY)) || 0;

function share(login: Login | undefined, revision: number) {
  if (login) localStorage.setItem(KEY, JSON.stringify(login));
  else localStorage.removeItem(KEY);
  localStorage.setItem(REVISION_KEY, String(revision));
}

/** Whether another tab's change to the storage may have changed the login. */
export const isOfLogin = ({ key }: StorageEvent) => key === null || key === KEY;

/** It stays the same while a device's tokens come and go. */
export const identityOf = (login: Login | undefined) => login?.device?.enrolment ?? login?.token;

/** Changes nothing if another tab has signed out, or in as someone else. */
export function amendLogin(login: Login, change: Partial<Login>) {
  const kept = keptLogin();
  if (kept && identityOf(kept) === identityOf(login)) void keepLogin({ ...kept, ...change });
}

export async function loginOf(token: string): Promise<Login> {
  const { user_id } = await call<{ user_id: string }>("GET", `${CLIENT}/account/whoami`, { token });
  return { token, user: user_id };
}

/**
 * Any page can send the browser to a link with its author's token. Whoever is signed in would then
 * write, unawares, under a login that the author can read.
 */
export async function wouldOustAnother(login: Login): Promise<boolean> {
  const kept = keptLogin();
  if (!kept || kept.user === login.user) return false;
  if (kept.device) return true;
  return loginOf(kept.token).then(
    () => true,
    (failure) => !(failure instanceof Refusal && failure.status === 401),
  );
}

/** Takes `#NAME=VALUE` out of the address, so that the secret is neither shown nor bookmarked. */
export function takeFromAddress(name: "token" | "badge" | "join"): string | undefined {
  const prefix = `#${name}=`;
  if (!location.hash.startsWith(prefix)) return undefined;
  const value = location.hash.slice(prefix.length);
  const page = location.pathname + location.search;
  // Only this makes it a redirect, whose first address Chromium leaves out of its list of history.
  location.replace(`${page}#`);
  history.replaceState(null, "", page);
  try {
    return decodeURIComponent(value);
  } catch {
    return value;
  }
}
