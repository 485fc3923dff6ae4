import { useEffect, useRef, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { Icon } from "../ui/Icon";
import { Camera } from "./Camera";
import { hasLiveCamera, readPhoto } from "./scanning";

interface Props {
  /** Said in place of the welcome, to someone who is signed in already. */
  purpose?: string;
  busy: boolean;
  problem?: string;
  onCode: (text: string | Promise<string>) => void;
  onProblem: (problem?: string) => void;
}

/** Gets a badge's code: by the live camera where the browser has one, or by a photo, or pasted. */
export function ScanStep({ purpose, busy, problem, onCode, onProblem }: Props) {
  const [live, setLive] = useState(hasLiveCamera);
  const [way, setWay] = useState<"camera" | "paste">();
  const photo = useRef<HTMLInputElement>(null);
  const pasted = useRef<HTMLInputElement>(null);
  useEffect(() => pasted.current?.focus(), [way]);

  function choose(next: typeof way) {
    onProblem(undefined);
    setWay(next);
  }

  function takePhoto(input: HTMLInputElement) {
    const file = input.files?.[0];
    if (file) onCode(readPhoto(file));
    input.value = "";
  }

  return (
    <>
      {way === "camera" ? (
        <Camera
          onCode={(text) => {
            setWay(undefined);
            onCode(text);
          }}
          onFailure={() => {
            setLive(false);
            setWay(undefined);
            onProblem(t("The camera could not be opened. Use a photo of your badge instead."));
          }}
        />
      ) : (
        <BadgePicture />
      )}
      {!purpose && <h1>{t("Welcome to Harbor")}</h1>}
      <p class="quiet">
        {way === "camera"
          ? t("Hold your badge’s code in the frame.")
          : (purpose ??
            t("The event’s chat, with or without the internet. Your badge is all you need."))}
      </p>
      {problem && (
        <p class="problem" role="alert">
          {problem}
        </p>
      )}
      {way === "paste" ? (
        <form
          onSubmit={(event) => {
            event.preventDefault();
            onCode(pasted.current!.value);
          }}
        >
          <label class="field">
            {t("Badge code")}
            <input
              ref={pasted}
              required
              dir="ltr"
              placeholder="harbor:badge/1/…"
              autocomplete="off"
              autocapitalize="off"
              spellcheck={false}
            />
          </label>
          <button class="primary" disabled={busy}>
            {t("Continue")}
          </button>
        </form>
      ) : (
        way !== "camera" && (
          <button
            class="primary"
            disabled={busy}
            onClick={() => (live ? choose("camera") : photo.current!.click())}
          >
            <Icon name="camera" />
            {busy
              ? t("Reading your badge…")
              : live
                ? t("Scan your badge")
                : t("Take a photo of your badge")}
          </button>
        )
      )}
      <div class="entry-others">
        {way && <button onClick={() => choose(undefined)}>{t("Back")}</button>}
        {live && way !== "paste" && (
          <button onClick={() => photo.current!.click()}>{t("Use a photo")}</button>
        )}
        {!way && <button onClick={() => choose("paste")}>{t("Paste the code")}</button>}
      </div>
      <input
        ref={photo}
        type="file"
        accept="image/*"
        hidden
        aria-label={t("Photo of your badge")}
        onChange={(event) => takePhoto(event.currentTarget)}
      />
    </>
  );
}

function BadgePicture() {
  return (
    <svg class="entry-picture" viewBox="0 0 120 140" aria-hidden="true">
      <rect class="card" x="14" y="22" width="92" height="114" rx="12" />
      <path class="strap" d="M52 0h16v30a3 3 0 0 1-3 3H55a3 3 0 0 1-3-3z" />
      <path class="marks" d="M38 48h14v14H38zM68 48h14v14H68zM38 78h14v14H38z" />
      <path
        class="dots"
        d="M43 53h4v4h-4zM73 53h4v4h-4zM43 83h4v4h-4zM58 46h4v8h-4zM58 60h4v12h-4zM36 68h8v4h-8zM48 68h6v4h-6zM68 68h16v4H68zM58 78h10v4H58zM64 82h4v12h-4zM74 78h10v6H74zM72 88h6v6h-6z"
      />
      <path class="name" d="M38 109h44M48 120h24" />
    </svg>
  );
}
