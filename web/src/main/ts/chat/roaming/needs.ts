/** The events of others that a browser keeps, because its own cannot show without them. */
import { HARBOR } from "../../common/api";
import type { Request } from "../model/requests";
import { hashOf, idOf, kindOf, parse } from "./drafts";
import type { Need } from "./SignedLog";
import { fromBase64, SIGNATURE_BYTES } from "./signing";

const IDS_PER_REQUEST = 64;
// Only so that a hostile host cannot go on for ever. What lies beyond is left behind.
const PAGES_MAX = 2_000;
const LENGTH_MAX = 32_000_000;

/** A host gives the first page with its draft. */
export interface NeedsPage {
  needs?: string[];
  /** Each is an id, a full stop, and the host's leave to ask for it. */
  more_needs?: string[];
}

/** Enrolments sort first, since no signature can be checked before them. */
function keyOf(room: string, event: string): string {
  const bytes = fromBase64(event);
  if (kindOf(bytes) === "enrolment") return `${room} #${hashOf(bytes)}`;
  return `${room} $${idOf(parse(bytes), bytes.subarray(-SIGNATURE_BYTES))}`;
}

/**
 * What a draft needs and is not stored yet. It must be stored all at once, since a need that is held
 * is taken to be held with its own.
 */
export async function newNeeds(
  send: Request,
  stored: Need[],
  room: string,
  first: NeedsPage,
): Promise<Need[]> {
  const held = new Set(stored.map(({ key }) => key));
  const found: Need[] = [];
  let wanted: string[] = [];
  for (let page = first, pages = 1, length = 0; ; pages++) {
    for (const event of page.needs ?? []) {
      const key = keyOf(room, event);
      if (held.has(key)) continue;
      held.add(key);
      found.push({ key, event });
      length += event.length;
    }
    wanted = [...new Set([...wanted, ...(page.more_needs ?? [])])].filter(
      (cursor) => !held.has(`${room} ${cursor.split(".")[0]}`),
    );
    if (wanted.length === 0 || pages >= PAGES_MAX || length >= LENGTH_MAX) return found;
    const ids = wanted.splice(0, IDS_PER_REQUEST);
    page = await send<NeedsPage>("POST", `${HARBOR}/needs`, { ids });
  }
}
