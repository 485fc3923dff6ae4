import { call, CLIENT, Refusal } from "../../common/api";
import type { DeviceKey } from "../roaming/signing";

export interface Login {
  /** For the node that served the page. */
  token: string;
  user: string;
  /** If the browser keeps its own key, with which it can get a token from any host. */
  device?: DeviceKey;
  /** Until onboarding has done all that it promised. The name is there until it is set. */
  arriving?: { name?: string };
}

const KEY = "harbor.login";

/** A browser that forbids storage still works, until the page is closed. */
export function keptLogin(): Login | undefined {
  try {
    const { token, user, device, arriving } = JSON.parse(localStorage.getItem(KEY) ?? "{}");
    return typeof token === "string" && typeof user === "string"
      ? { token, user, device, arriving }
      : undefined;
  } catch {
    return undefined;
  }
}

export function keepLogin(login: Login | undefined) {
  try {
    if (login) localStorage.setItem(KEY, JSON.stringify(login));
    else localStorage.removeItem(KEY);
  } catch {
    // See keptLogin.
  }
}

/** It stays the same while a device's tokens come and go. */
export const identityOf = (login: Login | undefined) => login?.device?.enrolment ?? login?.token;

/** Changes nothing if another tab has signed out, or in as someone else. */
export function amendLogin(login: Login, change: Partial<Login>) {
  const kept = keptLogin();
  if (kept && identityOf(kept) === identityOf(login)) keepLogin({ ...kept, ...change });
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
export function takeFromAddress(name: "token" | "badge"): string | undefined {
  const prefix = `#${name}=`;
  if (!location.hash.startsWith(prefix)) return undefined;
  const value = location.hash.slice(prefix.length);
  history.replaceState(null, "", location.pathname + location.search);
  try {
    return decodeURIComponent(value);
  } catch {
    return value;
  }
}
