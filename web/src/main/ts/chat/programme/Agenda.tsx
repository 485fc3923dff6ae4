import { android } from "../../common/android";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { calendarOf } from "./calendar";
import { announced } from "./pointer";
import type { Talk } from "./talks";

const DOWNLOAD_MILLIS_MAX = 60_000;

/** What follows the user's starred talks. Android's WebView can save no file that a page makes. */
export function AgendaNote({ session, talks }: { session: Session; talks: Talk[] }) {
  const save = () => {
    const venue = announced(session)?.room.slice(1, 17) ?? "";
    const file = new Blob([calendarOf(talks, venue, Date.now())], { type: "text/calendar" });
    const href = URL.createObjectURL(file);
    Object.assign(document.createElement("a"), { href, download: "agenda.ics" }).click();
    setTimeout(() => URL.revokeObjectURL(href), DOWNLOAD_MILLIS_MAX);
  };
  if (talks.length === 0)
    return <p class="footnote">{t("Tap a talk’s star, and it is here on all your devices.")}</p>;
  return android ? null : (
    <p class="footnote">
      <button type="button" class="pill" onClick={save}>
        {t("Save as a calendar file")}
      </button>
    </p>
  );
}
