import { effect, untracked } from "@preact/signals";
import { android } from "../../common/android";
import { t } from "../../common/i18n";
import { usersLanguages } from "../../common/language";
import { removalFrom } from "../conversation/words";
import type { Membership } from "../model/events";
import type { Message } from "../model/messages";
import { followRestorable } from "../model/restorable";
import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";
import { isQueued } from "../reports/queue";
import { unreadInWords } from "../rooms/counts";
import { versionFor } from "../text/multilingual";
import { shortened } from "../text/scripts";
import { toast } from "../ui/Toasts";
import { hrefOf, openRoomId } from "../ui/route";

export type Interest = "everything" | "mentions" | "nothing";

/** A catch-up brings hundreds at once. The room's badge counts those that go untold. */
const GAP_MILLIS = 5_000;
const TEXT_MAX = 140;

export const interestOf = (session: Session) =>
  (session.choices.interest.value ?? "mentions") as Interest;

export function setInterest(session: Session, it: Interest) {
  session.choices.setInterest(it);
}

/** Undefined where the browser has none to give, as over plain HTTP. */
export const systemPermission = () =>
  isSecureContext && "Notification" in window ? Notification.permission : undefined;

/** Keeps the count in the title, and tells of messages. Returns the way to stop that. */
export function notify(session: Session): () => void {
  const toldAt = new Map<string, number>();
  const stopTelling = session.onMessage((room, message) => {
    if (!document.hidden && openRoomId() === room.id) return;
    if (session.muted.value.includes(room.id)) return;
    if (!isWanted(interestOf(session), room, message)) return;
    const matter = `${room.id} ${room.mentionsUser(message)}`;
    if (performance.now() - (toldAt.get(matter) ?? -Infinity) < GAP_MILLIS) return;
    toldAt.set(matter, performance.now());
    const name = room.state.nameOf(message.sender);
    tell(
      room.state.partner.value
        ? name
        : t("{name} in {room}", { name, room: room.state.name.value }),
      isAnnouncements(room) ? versionFor(usersLanguages(), message.text) : message.text,
      room,
      hrefOf("room", room.id, "event", message.id),
    );
  });
  const stopWatching = tellOfStandings(session);
  const stopAsking = followRestorable(session, (room, words) => {
    if (document.hidden || openRoomId() !== room.id)
      tell(room.state.name.value, words, room, hrefOf("room", room.id));
  });
  // She may have chosen on another device.
  const stopPassingOn = effect(() => {
    if (session.choices.interest.value) android?.setInterest(interestOf(session));
  });
  const stopTitling = effect(() => void (document.title = titleOf(session)));
  return () => {
    stopTelling();
    stopWatching();
    stopAsking();
    stopPassingOn();
    stopTitling();
    document.title = "Harbor";
  };
}

function isWanted(interest: Interest, room: Room, message: Message): boolean {
  if (interest !== "mentions") return interest === "everything";
  return (
    room.mentionsUser(message) ||
    isAnnouncements(room) ||
    !!(room.state.partner.value ?? room.reporter.value)
  );
}

/** Tells of an invitation, a kick or a ban that comes while the page is open. */
function tellOfStandings(session: Session): () => void {
  let known: Map<string, Membership> | undefined;
  return effect(() => {
    if (session.connection.value !== "live") return;
    const before = known;
    known = new Map(session.rooms.value.map((room) => [room.id, room.membership.value]));
    // A host that is behind may lack a room for a while.
    if (before) known = new Map([...before, ...known]);
    for (const room of before ? session.rooms.value : []) {
      const was = before!.get(room.id);
      if (was !== room.membership.value) untracked(() => tellOfStanding(room, was));
    }
  });
}

function tellOfStanding(room: Room, was: Membership | undefined) {
  const { membership, state, session } = room;
  if (room.unwanted.value || (!document.hidden && openRoomId() === room.id)) return;
  const href = hrefOf("room", room.id);
  if (membership.value === "invite" && interestOf(session) !== "nothing") {
    const name = state.nameOf(room.inviter.value);
    if (isQueued(room)) tell(t("New report"), t("From {name}.", { name }), room, hrefOf("reports"));
    else tell(state.name.value, t("{name} invites you.", { name }), room, href);
  } else if (was === "join" && room.removal.value)
    tell(state.name.value, removalFrom(room)!, room, href);
}

function tell(title: string, text: string, room: Room, href: string) {
  const body = shortened(text, TEXT_MAX);
  if (!document.hidden || systemPermission() !== "granted") return toast(body, { title, href });
  try {
    const notification = new Notification(title, { body, tag: room.id });
    notification.onclick = () => {
      focus();
      location.hash = href;
      notification.close();
    };
  } catch {
    // Chrome on Android gives the permission, but notifies only from a service worker.
  }
}

/** Whatever the user's choice of notifications. Returns the way to take it back. */
export function notifyUrgently({
  id,
  text,
}: {
  id: string;
  text: string;
}): (() => void) | undefined {
  if (!document.hidden || systemPermission() !== "granted") return undefined;
  try {
    const notification = new Notification(t("Urgent"), {
      body: text,
      tag: id,
      requireInteraction: true,
    });
    notification.onclick = () => focus();
    return () => notification.close();
  } catch {
    // As in `tell`.
    return undefined;
  }
}

function titleOf(session: Session): string {
  let count = 0;
  for (const { id, membership, reading, unwanted } of session.rooms.value) {
    if (membership.value === "join" && !session.muted.value.includes(id))
      count += reading.unread.value;
    if (membership.value === "invite" && !unwanted.value) count++;
  }
  const open = session.room(openRoomId() ?? "")?.state.name.value;
  return `${count > 0 ? `(${unreadInWords(count)}) ` : ""}${open ? `${open} · ` : ""}Harbor`;
}
