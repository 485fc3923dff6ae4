import { signal } from "@preact/signals";
import { t } from "../../common/i18n";
import { IconButton } from "./Icon";

interface Toast {
  text: string;
  /** A line above the text. */
  title?: string;
  /** Makes it a link, such as `#/room/ID`. */
  href?: string;
  danger?: boolean;
}

const SHOWN_MILLIS = 6_000;
const shown = signal<Toast | undefined>(undefined);

/**
 * Says something in passing, in place of what was said before: a pile would hide a phone's screen.
 * What the user must not miss belongs beside what it is about.
 */
export function toast(text: string, options: Omit<Toast, "text"> = {}) {
  if (shown.peek()?.danger && !options.danger) return;
  const latest = (shown.value = { text, ...options });
  setTimeout(() => shown.peek() === latest && dismiss(), SHOWN_MILLIS);
}

const dismiss = () => (shown.value = undefined);

export function Toasts() {
  const current = shown.value;
  return (
    <div class="toasts" role="log" aria-label={t("Notices")}>
      {current && (
        <div key={current.text} class={current.danger ? "toast danger" : "toast"}>
          <a href={current.href} onClick={dismiss}>
            {current.title && (
              <strong>
                {current.title}
                <span class="unseen">: </span>
              </strong>
            )}
            <bdi>{current.text}</bdi>
          </a>
          <IconButton icon="close" label={t("Dismiss")} onClick={dismiss} />
        </div>
      )}
    </div>
  );
}
