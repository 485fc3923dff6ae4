import { callUnlessSilent, CLIENT, Refusal } from "../../common/api";
import { t } from "../../common/i18n";
import { type Line, SLOW_HEARTBEAT_MILLIS } from "./stream";
import { isDatabaseLost } from "./Table";

/** Follows an answer that goes on, until that ends or the signal says so. */
export interface Follower {
  heartbeatMillis: number;
  signal: AbortSignal;
  take(line: Line): unknown;
}

/** Calls the client API as the user. The path is whole, or what follows `/_matrix/client/v3`. */
export type Request = <T>(
  method: string,
  path: string,
  body?: unknown,
  follower?: Follower,
) => Promise<T>;

// A connection that died with the Wi-Fi never fails by itself. This much silence is taken for that.
const PATIENCE_MILLIS = SLOW_HEARTBEAT_MILLIS + 10_000;
const PAUSE_MIN_MILLIS = 250;
const PAUSE_MAX_MILLIS = 4_000;

/** In a request's body: the events that it rests on. A host that lacks one answers `BEHIND`. */
export const SEEN = "chat.harbor.seen";
export const BEHIND = "CHAT.HARBOR_BEHIND";

/** In a request for new levels: the one user whose level it is to change. */
export const MEMBER = "chat.harbor.member";

export const whyNotStored = () =>
  isDatabaseLost.value
    ? t("This browser has lost its storage, so it was not sent. Reload the page to mend that.")
    : t("This browser has no room to store it, so it was not sent.");
export const notStored = () => new Refusal(507, "CHAT.HARBOR_BROWSER_FULL", whyNotStored());

/** The browser has signed it, and no host has said that it has it. It goes to the next that will. */
export class Unconfirmed extends Error {
  /** @param isPartial whether the user asked for further events, which were not signed */
  constructor(readonly isPartial = false) {
    super(
      isPartial
        ? t("Harbor could not be reached halfway, so only a part of it will be done.")
        : t("Not confirmed yet. It will be done as soon as Harbor can be reached."),
    );
  }
}

/** The browser has signed it, and the room's rules reject it. */
export class Rejected extends Refusal {
  constructor(verdict: string | undefined) {
    super(403, "M_FORBIDDEN", t("The room did not accept it."), undefined, verdict);
  }
}

/** The page has moved to another host meanwhile, where the request can be made at once. */
export class Moved extends Error {}

interface Target {
  /** Empty for the node that served the page. */
  address?: string;
  token?: string;
  millis?: number;
  abort?: AbortController;
  onProgress?: () => void;
  /** Whether all answers are short, so that one that trickles is given no more time. */
  isShort?: boolean;
}

/** Requests that fail if nothing of the answer comes for `millis`. */
export function requestWithin(target: Target): Request {
  const { address = "", token, millis = PATIENCE_MILLIS, abort, onProgress, isShort } = target;
  return <T>(method: string, path: string, body?: unknown, follower?: Follower) => {
    const whole = address + (path.startsWith("/_matrix/") ? path : CLIENT + path);
    const signal = abort?.signal ?? follower?.signal;
    const options = { token, body, signal, onProgress, isShort, onLine: follower?.take };
    return callUnlessSilent<T>(millis, method, whole, options);
  };
}

export const pause = (millis: number) => new Promise<void>((wake) => setTimeout(wake, millis));

export const roomPath = (room: string, ...parts: string[]) =>
  `/rooms/${[room, ...parts].map(encodeURIComponent).join("/")}`;

/** Whether the node has said no for good, rather than "not now" or nothing at all. A login can be renewed. */
export const isFinal = (failure: unknown): failure is Refusal =>
  failure instanceof Refusal && ![401, 408, 429, 502, 503, 504].includes(failure.status);

/** Waits before the next try. A hall of browsers loses its gateway at once, so each draws a time. */
export function pauseAfter(failure: unknown, failures: number): Promise<void> {
  if (failure instanceof Moved) return Promise.resolve();
  const usual = Math.min(PAUSE_MAX_MILLIS, PAUSE_MIN_MILLIS * 2 ** failures);
  const asked = failure instanceof Refusal ? failure.retryAfterMillis : undefined;
  return pause(asked ?? usual * (0.5 + Math.random() / 2));
}

/** Repeats a read until it succeeds. Returns the way to stop. */
export function keepTrying(read: () => Promise<unknown>, onFailure = () => {}): () => void {
  let stopped = false;
  void (async () => {
    for (let failures = 0; !stopped; failures++) {
      try {
        return await read();
      } catch (failure) {
        if (!stopped) onFailure();
        await pauseAfter(failure, failures);
      }
    }
    return undefined;
  })();
  return () => void (stopped = true);
}
