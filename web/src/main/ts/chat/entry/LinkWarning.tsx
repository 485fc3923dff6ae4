import { android } from "../../common/android";
import { t } from "../../common/i18n";

/** A page can only hide an address in a browser's history, and a badge's link is its secret. */
export function LinkWarning() {
  if (android) return null;
  return (
    <p class="problem">
      {t(
        "If a badge’s link was opened in this browser, it is still in the browser’s history. Whoever opens it there is signed in with that badge, and can read its drafts. On a shared device, delete it from the history.",
      )}
    </p>
  );
}
