import { isAnnouncements, type Room } from "../model/Room";
import { counted } from "../ui/words";

/** Every badge follows the announcements, and only their staff are counted as members. */
export const EVERYONE = "For everyone";

export const audienceOf = (room: Room) =>
  isAnnouncements(room) ? EVERYONE : counted(room.state.peopleCount.value, "member");
