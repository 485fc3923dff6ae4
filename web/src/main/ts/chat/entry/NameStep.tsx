import { useEffect, useRef, useState } from "preact/hooks";
import { sentences, t } from "../../common/i18n";
import { isBlank } from "../text/scripts";
import { LinkWarning } from "./LinkWarning";

const NAME_BYTES_MAX = 64;

interface Props {
  suggested: string;
  /** Whether she comes by the poster. */
  isVisitor: boolean;
  /** The badge that is signed in here now. */
  replaced?: string;
  busy: boolean;
  problem?: string;
  onName: (name: string) => void;
  onBack: () => void;
}

export function NameStep({ suggested, isVisitor, replaced, busy, problem, onName, onBack }: Props) {
  const [typed, setTyped] = useState(suggested);
  const field = useRef<HTMLInputElement>(null);
  useEffect(() => field.current!.focus(), []);
  const name = typed.trim();
  const tooLong = new TextEncoder().encode(name).length > NAME_BYTES_MAX;
  const complaint = tooLong ? t("That name is too long.") : problem;
  return (
    <>
      <div class="entry-initial" aria-hidden="true">
        {[...name][0]?.toUpperCase()}
      </div>
      <h1>{t("What should people call you?")}</h1>
      <p class="quiet">
        {sentences(
          t("Everyone at the event sees this name. You can change it later."),
          isVisitor && t("You enter as a guest. Your badge will be in Settings, to save."),
        )}
      </p>
      {replaced && (
        <p class="problem">
          {t(
            "This browser is signed in with badge {badge}. If you go on, that login ends, and you write under the badge that you have just opened. What {badge} has not sent yet waits until that badge signs in here again. Its key in this browser is deleted, so it cannot read the encrypted messages that it has now again.",
            { badge: replaced },
          )}
        </p>
      )}
      {replaced && <LinkWarning />}
      <form
        onSubmit={(event) => {
          event.preventDefault();
          onName(name);
        }}
      >
        <label class="field">
          {t("Your name")}
          <input
            ref={field}
            value={typed}
            dir="auto"
            autocomplete="name"
            enterKeyHint="go"
            onInput={(event) => setTyped(event.currentTarget.value)}
          />
        </label>
        {complaint && (
          <p class="problem" role="alert">
            {complaint}
          </p>
        )}
        <button class="primary" disabled={busy || tooLong || isBlank(name)}>
          {busy ? t("Joining…") : t("Start chatting")}
        </button>
      </form>
      <div class="entry-others">
        <button disabled={busy} onClick={onBack}>
          {isVisitor ? t("Back") : t("Use another badge")}
        </button>
      </div>
    </>
  );
}
