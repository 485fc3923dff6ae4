import { useSignal } from "@preact/signals";
import { language, locale, t } from "../../common/i18n";
import { languages } from "../../common/language";
import { bodyOf, versionsIn } from "../text/multilingual";
import { isBlank } from "../text/scripts";
import { mustShow } from "../ui/FormDialog";

const TEXT_MAX = 300;

const nameOf = (tag: string) =>
  new Intl.DisplayNames(locale, { type: "language" }).of(tag.split("-")[0]!);

/** An urgent announcement's text, and a field for each further language that its writer adds. */
export function UrgentFields({ body = "" }: { body?: string }) {
  const earlier = versionsIn(body);
  const versions = useSignal(earlier.length > 0 ? earlier : [{ tag: language, text: body }]);
  const isLabelled = earlier.length > 0 || versions.value.length > 1;
  const unused = languages.filter((each) => versions.value.every(({ tag }) => tag !== each));
  const add = (choice: HTMLSelectElement) => {
    versions.value = [...versions.value, { tag: choice.value, text: "" }];
    choice.value = "";
  };
  return (
    <>
      {versions.value.map(({ tag, text }, i) => (
        <label key={i} class="field">
          {isLabelled ? nameOf(tag) : t("Announcement")}
          <input type="hidden" name={`tag${i}`} value={isLabelled ? tag : ""} />
          <textarea
            name={`text${i}`}
            dir="auto"
            defaultValue={text}
            maxLength={TEXT_MAX}
            rows={3}
            required={!isLabelled}
          />
        </label>
      ))}
      {unused.length > 0 && (
        <div class="field">
          <select aria-label={t("Add a language")} onChange={(event) => add(event.currentTarget)}>
            <option value="">{t("Add a language")}</option>
            {unused.map((tag) => (
              <option key={tag} value={tag}>
                {nameOf(tag)}
              </option>
            ))}
          </select>
        </div>
      )}
    </>
  );
}

/** What those fields hold, as one message. A language that is left empty is left out. */
export function bodyIn(fields: Record<string, string>): string {
  const all = [];
  for (let i = 0; `text${i}` in fields; i++)
    all.push({ tag: fields[`tag${i}`]!, text: fields[`text${i}`]!.trim() });
  const written = all.filter(({ text }) => !isBlank(text));
  const first = mustShow(written[0]?.text, t("The announcement needs something that can be seen."));
  return written.length > 1 ? bodyOf(written) : first;
}
