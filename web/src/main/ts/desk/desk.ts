import { signal } from "@preact/signals";
import { reasonOf } from "../chat/ui/FormDialog";
import { callUnlessSilent, HARBOR, Refusal } from "../common/api";

/** Kept for this tab alone. */
const KEY = "harbor.desk.password";
const ISSUED_KEY = "harbor.desk.issued";
const PATIENCE_MILLIS = 60_000;

export interface Holder {
  badge: number;
  name: string;
  replaced_by: number | null;
}

export interface Person extends Holder {
  email: string;
  /** Those that an erasure of this one covers. */
  badges: number[];
  /** Whether a desk issued it in place of another, and so may have been deceived. */
  can_be_disowned: boolean;
  /** Whether an organiser has said that the wrong person got it. */
  impostors: boolean;
  organiser: boolean;
  /** 0 if it was not printed beforehand. */
  sheet: number;
  standing: "unused" | "in_use" | "revoked" | "banned";
}

export interface Waiting extends Holder {
  works: boolean;
  /** Those in which only a member can hand its ban on. */
  closed_rooms: string[];
}

export interface Issued {
  badge: number;
  name: string;
  /** Markup, as on the sheets of `venue make`. */
  card: string;
}

export interface State {
  venue: string;
  left: number;
  obstacle: string | null;
  caught_up: boolean;
  cut_off: boolean;
  organiser: string | null;
  /** The replaced badges that have yet to end, or to hand on their bans and levels. */
  pending: Waiting[];
}

export const state = signal<State>();
export const trouble = signal("");
/** Counts what was done here, so that lists are read again. */
export const changes = signal(0);

/** The desk stores no badge's secret, so this is the only copy, and must outlast a reload. */
export const issued = signal<Issued | null>(
  JSON.parse(sessionStorage.getItem(ISSUED_KEY) ?? "null"),
);
issued.subscribe((badge) => sessionStorage.setItem(ISSUED_KEY, JSON.stringify(badge)));

/** Only in memory, so a reload ends an organiser's turn. */
let organiser = "";

export const ask = <T>(job: string, body: object = {}) =>
  callUnlessSilent<T>(PATIENCE_MILLIS, "POST", `${HARBOR}/desk/${job}`, {
    token: encodeURIComponent(sessionStorage.getItem(KEY) ?? ""),
    body: { ...body, organiser },
  });

export async function change<T>(job: string, body: object = {}): Promise<T> {
  try {
    return await ask<T>(job, body);
  } finally {
    changes.value++;
    void refresh();
  }
}

export async function refresh() {
  if (!sessionStorage.getItem(KEY)) return;
  try {
    const latest = await ask<State>("state");
    if (sessionStorage.getItem(KEY)) state.value = latest;
    trouble.value = "";
  } catch (failure) {
    const status = failure instanceof Refusal ? failure.status : 0;
    if ([401, 403, 404].includes(status)) close();
    trouble.value = status === 404 ? "This server is not a desk." : reasonOf(failure);
  }
}

export function open(password: string) {
  sessionStorage.setItem(KEY, password.trim());
  void refresh();
}

export function close() {
  sessionStorage.removeItem(KEY);
  organiser = "";
  state.value = undefined;
}

/** The badge signs the enrolment of a key that the desk has drawn. Its secret stays in this page. */
export async function unlock(enrol: (deviceKey: string) => string) {
  const challenge = await ask<{ organiser: string; device_key: string }>("challenge");
  organiser = challenge.organiser;
  await change("unlock", { enrolment: enrol(challenge.device_key) });
}
