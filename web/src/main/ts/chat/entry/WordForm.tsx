import { useEffect, useRef, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { posterState } from "./poster";

/** For whoever has typed the poster's address. It shows only while the poster admits people. */
export function WordForm({ busy, onWord }: { busy: boolean; onWord(word: string): void }) {
  const [isOpen, setOpen] = useState(false);
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => {
    posterState().then(
      ({ open }) => setOpen(open),
      () => {},
    );
  }, []);
  if (!isOpen) return null;
  return (
    <form
      class="entry-word"
      onSubmit={(event) => {
        event.preventDefault();
        onWord(field.current!.value);
      }}
    >
      <label class="field">
        {t("No badge? Type the word from the poster")}
        <input
          ref={field}
          required
          dir="auto"
          maxLength={64}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
          enterKeyHint="go"
        />
      </label>
      <button disabled={busy}>{t("Enter as a guest")}</button>
    </form>
  );
}
