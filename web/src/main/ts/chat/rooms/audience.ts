import { t } from "../../common/i18n";
import { isAnnouncements, type Room } from "../model/Room";

/** Every badge follows the announcements, and only their staff are counted as members. */
export const audienceOfSize = (count?: number) =>
  count === undefined
    ? t("For everyone")
    : t("{count, plural, one {# member} other {# members}}", { count });

export const audienceOf = (room: Room) =>
  audienceOfSize(isAnnouncements(room) ? undefined : room.state.peopleCount.value);
