import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { listedRooms } from "../rooms/order";
import { hrefOf, openRoomId } from "../ui/route";

export const shortcuts = () => [
  [t("Search"), "Ctrl K"],
  [t("Previous or next room"), "Alt ↑ ↓"],
  [t("Previous or next unread room"), "Alt Shift ↑ ↓"],
];

/** Obeys the shortcuts, which are Element's. Returns the way to stop that. */
export function followKeys(session: Session): () => void {
  const pressed = (event: KeyboardEvent) => {
    const href = destinationOf(event, session);
    if (!href || document.querySelector("dialog[open]")) return;
    event.preventDefault();
    event.stopPropagation();
    location.hash = href;
  };
  // Ahead of the composer and the timeline, which have their own use for the arrows.
  addEventListener("keydown", pressed, true);
  return () => removeEventListener("keydown", pressed, true);
}

function destinationOf(event: KeyboardEvent, session: Session): string | undefined {
  if (event.key === "k" && (event.ctrlKey || event.metaKey)) return hrefOf("search");
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step || !event.altKey) return undefined;
  const rooms = listedRooms(session).present;
  if (step < 0) rooms.reverse();
  const after = rooms.findIndex((room) => room.id === openRoomId()) + 1;
  const next = [...rooms.slice(after), ...rooms.slice(0, after)].find(
    (room) => !event.shiftKey || room.reading.unread.value > 0,
  );
  return next && hrefOf("room", next.id);
}
