import { t } from "../../common/i18n";

/** The app uses `<dialog>` and the library of ES2022, whose last part to arrive was `Object.hasOwn`. */
export const isTooOld = !("HTMLDialogElement" in window && "hasOwn" in Object);

export const TooOld = () => (
  <main class="entry">
    <h1>{t("This browser is too old for Harbor")}</h1>
    <p>
      {t("It needs Safari 15.4, Chrome 93 or Firefox 98, or a later one. Update, and come back.")}
    </p>
  </main>
);
