import { t } from "../../common/i18n";
import { dismissFarewell, type Farewell } from "./farewell";

export function FarewellPage({ why, unsent }: Farewell) {
  return (
    <main class="entry">
      <h1>{why === "ended" ? t("The event is over") : t("You were erased from this event")}</h1>
      <p>
        {why === "ended"
          ? t(
              "The organiser has ended it, and every device deletes its messages. This one has done so.",
            )
          : t(
              "An organiser has erased your name and your messages, and your badge no longer works.",
            )}
      </p>
      {unsent.length > 0 && (
        <>
          <p class="problem" role="alert">
            {t(
              "{count, plural, one {# message} other {# messages}} of yours may never have reached anyone. Copy what you want to keep.",
              { count: unsent.length },
            )}
          </p>
          <ul class="unsent">
            {unsent.map((text) => (
              <li dir="auto">{text || <i>{t("Its text is no longer here.")}</i>}</li>
            ))}
          </ul>
        </>
      )}
      <button type="button" onClick={dismissFarewell}>
        {unsent.length > 0 ? t("Delete these too") : t("Close")}
      </button>
    </main>
  );
}
