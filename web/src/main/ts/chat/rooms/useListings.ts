import { useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { pause } from "../model/requests";
import type { Session } from "../model/Session";
import { plain } from "../ui/SearchBox";

export interface Listing {
  room_id: string;
  name?: string;
  topic?: string;
  num_joined_members: number;
  "chat.harbor.official": boolean;
  /** Whether the venue itself made it, and so counts among the members. */
  "chat.harbor.by_venue"?: boolean;
  "chat.harbor.archived"?: boolean;
  "chat.harbor.announcements"?: boolean;
}

interface Page {
  chunk: Listing[];
  next_batch?: string;
  /** A phone is asking other nodes. */
  "chat.harbor.searching"?: boolean;
  /** No server has answered it. */
  "chat.harbor.incomplete"?: boolean;
}

/**
 * No sync tells of a room that the user is not in. They keep coming during a catch-up, and
 * otherwise each wait is as long as all before it: ten requests in the first hour.
 */
const REFRESH_MILLIS = 5_000;
const SEARCHING_MILLIS = 400;
const TYPING_MILLIS = 150;
/** A phone fetches each room that it lists, perhaps over Bluetooth. */
const PHONES_PAGE = 30;
/** Of the list that is kept for when there is no host. */
const KEPT_MAX = 300;

/** The open rooms in the directory, as many pages of them as the user has asked for. */
export function useListings(session: Session, term: string, isEnough = (_: Listing[]) => false) {
  const [found, setFound] = useState<Page>();
  const [hasFailed, setHasFailed] = useState(false);
  const [asked, setAsked] = useState({ term, pages: 1 });
  const pages = asked.term === term ? asked.pages : 1;
  const isSettled = useComputed(
    () => session.connection.value === "live" && !session.status.value?.catching_up,
  ).value;
  useEffect(() => {
    let wanted = true;
    void (async () => {
      if (term) await pause(TYPING_MILLIS);
      let all: Page | undefined;
      let restedMillis = 0;
      const restMillis = () => {
        if (all?.["chat.harbor.searching"]) return SEARCHING_MILLIS;
        if (!all || all["chat.harbor.incomplete"] || !isSettled) return pages * REFRESH_MILLIS;
        const millis = Math.max(restedMillis, pages * REFRESH_MILLIS);
        restedMillis += millis;
        return millis;
      };
      for (; wanted; await pause(restMillis())) {
        all = await read(session, term.trim(), pages).catch(() => undefined);
        if (!wanted) return;
        setHasFailed(!all);
        if (!all) continue;
        setFound(all);
        if (!term) session.shelf.put("directory", all.chunk.slice(0, KEPT_MAX).map(brief));
        if (isEnough(all.chunk)) return;
      }
    })();
    return () => void (wanted = false);
  }, [term, pages, isSettled]);
  // A request may wait a long time for a host.
  if (hasFailed || session.connection.value === "lost") {
    const kept = session.shelf.get<Listing[]>("directory") ?? [];
    const listings = kept.filter(({ name = "" }) => plain(name).includes(plain(term.trim())));
    return { listings, hasFailed: true };
  }
  const showMore = found?.next_batch ? () => setAsked({ term, pages: pages + 1 }) : undefined;
  const [searching, incomplete] = [
    found?.["chat.harbor.searching"],
    found?.["chat.harbor.incomplete"],
  ];
  return { listings: found?.chunk, hasFailed, showMore, searching, incomplete };
}

const brief = (listing: Listing): Listing => ({ ...listing, topic: undefined });

async function read(session: Session, term: string, pages: number): Promise<Page> {
  const listings = new Map<string, Listing>();
  const limit = session.hosted.value ? undefined : PHONES_PAGE;
  let since: string | undefined;
  let page: Page;
  do {
    const body = { filter: { generic_search_term: term }, since, limit };
    page = await session.request<Page>("POST", "/publicRooms?chat.harbor.wait=false", body);
    for (const each of page.chunk)
      if (!each["chat.harbor.archived"] || each.room_id === term) listings.set(each.room_id, each);
    since = page.next_batch;
  } while (since && (--pages > 0 || listings.size === 0));
  return { ...page, chunk: [...listings.values()] };
}
