/** Entering by the venue's poster: docs/poster.md. */
import { call, callUnlessSilent, HARBOR, Refusal } from "../../common/api";
import { pause } from "../model/requests";
import { drawKey, fromBase64, join, toBase64 } from "../roaming/signing";
import { Badge } from "./Badge";
import type { Login } from "./login";
import { keepPending, pending } from "./pending";
import { signIn } from "./signIn";

const POSTER = `${HARBOR}/poster`;
const SILENCE_MILLIS = 15_000;
const PATIENCE_MILLIS = 60_000;

interface Grant {
  badge: string;
  name: string;
  room_id?: string;
}

/** It outlasts a reload and a lost answer, so that neither costs a second badge. */
interface Application {
  word: string;
  seed: string;
  publicKey: string;
  granted?: Grant;
}

export interface PosterState {
  open: boolean;
  admitted: number;
  /** How many numbers this server can give just now. */
  ready: number;
}

export const posterState = () => call<PosterState>("GET", POSTER);

/** The end of the poster's link. */
export const linkWith = (word: string) => `#join=${encodeURIComponent(word)}`;

/** Undefined unless the text is the poster's link. */
export function wordIn(text: string): string | undefined {
  const word = /#join=(.*)/.exec(text)?.[1];
  try {
    return word && decodeURIComponent(word);
  } catch {
    return word;
  }
}

function applicationWith(word: string): Application {
  const kept: Application | null = JSON.parse(pending("application") ?? "null");
  return kept?.word === word ? kept : { word, ...drawKey() };
}

/** Fails if this server would refuse the word. */
export async function checkWord(word: string) {
  if (applicationWith(word).granted) return;
  await ask("word", { word });
}

/** The badge's secret is drawn here, and no server learns it. */
export async function enterByPoster(word: string, name: string): Promise<[Login, Badge]> {
  const application = applicationWith(word);
  const keep = () => keepPending("application", JSON.stringify(application));
  keep();
  const granted = (application.granted ??= await ask<Grant>("badge", {
    word,
    name,
    key: application.publicKey,
  }));
  keep();
  const bytes = join(fromBase64(granted.badge), fromBase64(application.seed));
  const code = `harbor:badge/1/${toBase64(bytes)}`;
  const badge = Badge.parse(code);
  const login = await signIn({ badge, name, owner: false });
  const arriving = { room: granted.room_id, ...(name !== granted.name && { name }) };
  return [{ ...login, code, arriving }, badge];
}

/** A crowd waits for the rate, or for the server to get more numbers. */
async function ask<T>(path: string, body: object): Promise<T> {
  for (const end = Date.now() + PATIENCE_MILLIS; ;) {
    try {
      return await callUnlessSilent<T>(SILENCE_MILLIS, "POST", `${POSTER}/${path}`, { body });
    } catch (failure) {
      const asked = failure instanceof Refusal ? failure.retryAfterMillis : undefined;
      if (asked === undefined || Date.now() + asked > end) throw failure;
      await pause(asked + 2_000 * Math.random());
    }
  }
}
