import { t } from "../../common/i18n";
import { isAnnouncements, type Room } from "../model/Room";
import type { Session } from "../model/Session";

/** In the announcements it holds for every public room. */
export const CLOSED_TO_VISITORS = "closed_to_visitors";

/** Its visitors stay when the poster goes, and so does its cap. */
export const hasHadPoster = (session: Session) =>
  !!session.rooms.value.find(isAnnouncements)?.state.setting("poster.cap");

const isClosed = (room?: Room) => room?.state.setting(CLOSED_TO_VISITORS) === "true";

/** What to show a visitor in place of a composer whose posts her node would refuse. */
export function closureOf(room: Room): string | undefined {
  const { state, session } = room;
  if (!state.roll.isVisitor(session.user)) return undefined;
  const moderates = state.may(session.user, "state_default");
  if (isClosed(room) && !moderates) return t("Guests cannot post in this room.");
  if (state.joinRule.value !== "public" || (moderates && room.official.value)) return undefined;
  return isClosed(session.rooms.value.find(isAnnouncements))
    ? t("Guests can only read for now.")
    : undefined;
}
