/** Which edition of the programme is the latest, as the announcements say. */
import { effect, type Signal, signal, untracked } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { isHeldAtHost } from "../model/Absences";
import { orderOf, type RoomEvent } from "../model/events";
import { isAnnouncements } from "../model/Room";
import type { Session } from "../model/Session";
import { route } from "../ui/route";

/** No sync tells of a room that the user is out of. */
const ASK_EVERY_MILLIS = 60_000;
const ASK_WHILE_SHOWN_MILLIS = 5_000;

/** The announcements' setting `programme`: a room's id, a space and a version. */
interface Pointer {
  value: string;
  event_id: string;
  order: string;
}

/** The latest that any host has given, since one that is behind must not bring old times back. */
const pointers = new WeakMap<Session, Signal<Pointer | undefined>>();

function keptBy(session: Session) {
  if (!pointers.has(session)) pointers.set(session, signal(session.shelf.get("programme pointer")));
  return pointers.get(session)!;
}

const joinedAnnouncements = ({ rooms }: Session) =>
  rooms.value.find((room) => isAnnouncements(room) && room.membership.value === "join");

function syncedTo(session: Session): Pointer | undefined {
  const settings = joinedAnnouncements(session)?.state.settingsUnder("programme") as RoomEvent[];
  const event = settings?.find(({ state_key }) => state_key === "programme");
  return (
    event && {
      value: String(event.content.value ?? ""),
      event_id: event.event_id,
      order: orderOf(event),
    }
  );
}

/** The room that holds the programme, and its latest version. */
export function announced(session: Session) {
  const [kept, synced] = [keptBy(session).value, syncedTo(session)];
  const latest = synced && !(kept && kept.order > synced.order) ? synced : kept;
  const [room, version] = latest?.value.split(" ") ?? [];
  return room && version ? { room, version } : undefined;
}

/** Returns the way to stop. */
export function followPointer(session: Session): () => void {
  const kept = keptBy(session);
  const take = async (told: Pointer | undefined) => {
    const known = kept.peek();
    if (!told || told.event_id === known?.event_id) return;
    // A host that holds the later one, and names an earlier, knows that the later was withdrawn.
    if (known && known.order > told.order && !(await isHeldAtHost(session.request, known.event_id)))
      return;
    if (kept.peek() === known) session.shelf.put("programme pointer", (kept.value = told));
  };
  const ask = () =>
    session
      .request<{ programme?: Pointer }>("GET", `${HARBOR}/announcements`)
      .then(({ programme }) => take(programme))
      .catch(() => {});
  return effect(() => {
    if (session.connection.value !== "live") return undefined;
    const synced = syncedTo(session);
    if (synced) return void untracked(() => take(synced)).catch(() => {});
    const mayBeOut = session.rooms.value.some(({ membership }) =>
      ["leave", "ban"].includes(membership.value),
    );
    if (!mayBeOut || joinedAnnouncements(session)) return undefined;
    void untracked(ask);
    const isShown = route.value[0] === "programme";
    const timer = setInterval(ask, isShown ? ASK_WHILE_SHOWN_MILLIS : ASK_EVERY_MILLIS);
    return () => clearInterval(timer);
  });
}
