import { useSignal } from "@preact/signals";
import { language, t } from "../../common/i18n";
import { chooseLanguage, chosenLanguage, languages } from "../../common/language";
import { keepsNothing } from "../entry/storage";
import { reasonOf } from "../ui/FormDialog";
import { loadAnew } from "../ui/route";

/** Each is named in itself, for whoever cannot read the present one. */
const ownNameOf = (tag: string) =>
  new Intl.DisplayNames(tag, { type: "language" })
    .of(tag)!
    .replace(/^./, (first) => first.toUpperCase());

export function LanguageChoice() {
  const problem = useSignal("");
  const choose = (choice: HTMLSelectElement) =>
    chooseLanguage(choice.value).then(loadAnew, (failure) => {
      choice.value = chosenLanguage();
      problem.value = reasonOf(failure);
    });
  return (
    <div class="language">
      {/* A browser that keeps nothing would lose the choice, and its sign-in too. */}
      {!keepsNothing && (
        <label class="field">
          {t("Language")}
          <select onChange={(event) => choose(event.currentTarget)}>
            <option value="">{t("Same as this device")}</option>
            {languages.map((tag) => (
              <option key={tag} value={tag} lang={tag} selected={tag === chosenLanguage()}>
                {ownNameOf(tag)}
              </option>
            ))}
          </select>
        </label>
      )}
      {problem.value && (
        <p class="problem" role="alert">
          {problem.value}
        </p>
      )}
      {language !== "en" && (
        <p class="quiet">
          {t(
            "This language is machine-translated. To mend it or add another, see docs/languages.md in Harbor’s manual.",
          )}
        </p>
      )}
    </div>
  );
}
