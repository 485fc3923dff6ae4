/** What a page does, beside its banner, when an urgent announcement comes. */
import { effect, signal, untracked } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { keepTrying } from "../model/requests";
import type { Session } from "../model/Session";
import { type Announcement, editionOf } from "../model/UrgentNews";

const REMEMBERED_MAX = 50;
/** A whole hall shows it at once. */
const SPREAD_MILLIS = 2_000;

export const pathOf = (announcement: Announcement, part: string) =>
  `${HARBOR}/urgent/${encodeURIComponent(editionOf(announcement))}/${part}`;

export const isOwn = (session: Session, { room_id, event_id }: Announcement) =>
  session.room(room_id)?.message(event_id)?.sender === session.user;

/** What this browser has done already, in any tab and before any reload. */
function ledger({ shelf }: Session, name: string) {
  const all = () => shelf.get<string[]>(name) ?? [];
  return {
    has: (id: string) => all().includes(id),
    add: (id: string) => shelf.put(name, [id, ...all()].slice(0, REMEMBERED_MAX)),
  };
}

/** Sounds once for each wording, but not for its sender. Returns the way to stop. */
export function soundUrgentNews(session: Session, sound: () => void): () => void {
  const sounded = ledger(session, "urgent-sounded");
  // A browser whose storage is full must not sound again and again.
  const here = new Set<string>();
  return effect(() => {
    for (const each of session.urgent.shown.value) {
      const wording = each.pin.event_id + (each.edit?.event_id ?? "");
      if (here.has(wording) || sounded.has(wording)) continue;
      here.add(wording);
      sounded.add(wording);
      if (!untracked(() => isOwn(session, each))) sound();
    }
  });
}

/** Tells one host of each wording that has been on the screen, and so is counted once. */
export function tellOfShownNews(session: Session): () => void {
  const told = ledger(session, "urgent-counted");
  const isVisible = signal(!document.hidden);
  const look = () => (isVisible.value = !document.hidden);
  const telling = new Map<string, () => void>();
  const tell = (announcement: Announcement) => {
    const edition = editionOf(announcement);
    let stop = () => clearTimeout(timer);
    const timer = setTimeout(() => {
      stop = keepTrying(async () => {
        const isRunning = session.urgent.running.peek().some((it) => editionOf(it) === edition);
        if (!isRunning || told.has(edition)) return;
        await session.request("POST", pathOf(announcement, "shown"), {});
        told.add(edition);
      });
    }, Math.random() * SPREAD_MILLIS);
    telling.set(edition, () => stop());
  };
  document.addEventListener("visibilitychange", look);
  const stopWatching = effect(() => {
    for (const each of isVisible.value ? session.urgent.running.value : [])
      if (!telling.has(editionOf(each))) tell(each);
  });
  return () => {
    document.removeEventListener("visibilitychange", look);
    stopWatching();
    telling.forEach((stop) => stop());
  };
}
