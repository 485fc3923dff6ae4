/** A node refuses in English. Other languages go by its codes: see docs/client-api.md. */
import { language, t } from "./i18n";

const byCode = (): Record<string, string> => ({
  banned: t("You are banned from this room."),
  kicked: t("You are not in this room."),
  not_joined: t("You are not in this room."),
  not_invited: t("This room is by invitation only."),
  revoked: t("Your badge or device was revoked."),
  level_too_low: t("Only moderators can do that here."),
  demoted: t("Only moderators can do that here."),
  subject_banned: t("That person is banned from this room."),
  messages: t("You are sending too fast. Wait a moment."),
  rooms: t("You have begun many rooms or conversations. Try again later."),
  reports: t("You have made many reports. Please go to the staff in person."),
  "CHAT.HARBOR_ALLOWANCE_SPENT": t(
    "Your badge has sent all it may. Ask the organiser for another.",
  ),
  "CHAT.HARBOR_BEHIND": t("Some of what you have seen has not arrived here yet."),
  "CHAT.HARBOR_CATCHING_UP": t(
    "This device is still catching up, so nothing was done. Try again in a moment.",
  ),
  "CHAT.HARBOR_ENDED": t("The event is over"),
  "CHAT.HARBOR_NOT_HOSTED": t("This device takes no guests. Use the event’s own address."),
  "CHAT.HARBOR_NO_STAFF": t(
    "No organiser is known who could take this. Please go to the staff in person.",
  ),
  "CHAT.HARBOR_OTHER_VENUE": t(
    "This badge is for another event. Use the one that you were given here.",
  ),
  "CHAT.HARBOR_OVERLOADED": t("Harbor is busy. Try again in a moment."),
  "CHAT.HARBOR_REVOKED": t("This badge has been revoked. Ask the organiser for a new one."),
  "CHAT.HARBOR_STALE_CHALLENGE": t("Harbor is busy. Try again in a moment."),
  "CHAT.HARBOR_STANDBY": t("Harbor cannot be reached just now. Try again."),
  "CHAT.HARBOR_STORAGE_FAILED": t("It could not be saved. Try again."),
  "CHAT.HARBOR_STORAGE_FULL": t("Harbor is out of storage here. Tell the organiser."),
  "CHAT.HARBOR_TOO_MANY_DEVICES": t(
    "This badge has too many devices. Ask the organiser for a new one.",
  ),
  M_LIMIT_EXCEEDED: t("Harbor is busy. Try again in a moment."),
  M_NOT_FOUND: t("That is not available here just now."),
  M_NOT_YET_UPLOADED: t("That is not available here just now."),
  M_TOO_LARGE: t("That is too long. Make it shorter, and try again."),
  M_UNKNOWN_TOKEN: t("You are signed out. Sign in again."),
});

/** Where a code says little, the node's own reason follows, for whoever is asked to help. */
export function refusalInWords(errcode: string, verdict: string | undefined, reason: string) {
  if (language === "en") return reason;
  const known = byCode();
  return (
    known[verdict ?? errcode] ??
    (errcode === "M_FORBIDDEN"
      ? t("That is not allowed. ({reason})", { reason })
      : t("That could not be done. ({reason})", { reason }))
  );
}
