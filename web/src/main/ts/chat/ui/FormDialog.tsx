import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { Refusal } from "../../common/api";
import { sentences, t } from "../../common/i18n";
import { BEHIND, pauseAfter, Unconfirmed } from "../model/requests";
import { isBlank } from "../text/scripts";
import { Dialog } from "./Dialog";
import { toast } from "./Toasts";

/** They are a second apart. */
const CATCH_UP_TRIES = 20;

const isCatchingUp = (failure: unknown) =>
  failure instanceof Refusal && failure.errcode === "CHAT.HARBOR_CATCHING_UP";

/** What is wrong with what the user has typed, in words for the user. */
export class Mistake extends Error {}

/** A field's text without the space around it. Throws if nothing of it would show. */
export function mustShow(text = "", complaint: string): string {
  if (isBlank(text)) throw new Mistake(complaint);
  return text.trim();
}

/** Why a request failed, in words for the user. */
export function reasonOf(failure: unknown): string {
  if (failure instanceof Unconfirmed || failure instanceof Mistake) return failure.message;
  if (!(failure instanceof Refusal)) return t("Harbor cannot be reached just now. Try again.");
  if (isCatchingUp(failure)) {
    return t("This device is still catching up, so nothing was done. Try again in a moment.");
  }
  if (failure.errcode === BEHIND)
    return sentences(failure.message, t("Nothing was done. Try again later."));
  return failure.message.replace(/^./, (first) => first.toUpperCase());
}

/**
 * A node that has just met a neighbour may put an act off for a moment, and does nothing then.
 * The user should not have to press the button again for that.
 */
export async function onceCaughtUp<T>(act: () => Promise<T> | T): Promise<T> {
  for (let tries = 1; ; tries++) {
    try {
      return await act();
    } catch (failure) {
      if (!isCatchingUp(failure) || tries === CATCH_UP_TRIES) throw failure;
      await pauseAfter(failure, tries);
    }
  }
}

interface FormProps {
  title: string;
  /** The name of the button that does it. */
  verb: string;
  danger?: boolean;
  /** Gets the values of the named fields. If it fails, the form stays and says why. */
  onSubmit: (fields: Record<string, string>) => Promise<unknown> | void;
  onClose: () => void;
  children: ComponentChildren;
}

/** A dialog that asks before doing something: a confirmation, or a few fields. */
export function FormDialog({ title, verb, danger, onSubmit, onClose, children }: FormProps) {
  const busy = useSignal(false);
  const problem = useSignal("");
  // Cancelling ends the tries.
  const open = useRef(true);
  useEffect(() => () => void (open.current = false), []);
  const submit = async (event: Event) => {
    event.preventDefault();
    if (busy.value) return;
    const fields = Object.fromEntries(new FormData(event.currentTarget as HTMLFormElement));
    busy.value = true;
    try {
      await onceCaughtUp(() => open.current && onSubmit(fields as Record<string, string>));
      onClose();
    } catch (failure) {
      // It can no longer be cancelled or changed, so the form must not offer that.
      if (failure instanceof Unconfirmed) {
        toast(failure.message, { danger: true });
        return onClose();
      }
      problem.value = reasonOf(failure);
      busy.value = false;
    }
  };
  return (
    <Dialog title={title} onClose={onClose}>
      <form onSubmit={submit}>
        {children}
        {problem.value && (
          <p class="problem" role="alert">
            {problem.value}
          </p>
        )}
        <div class="sheet-buttons">
          <button type="button" onClick={onClose}>
            {t("Cancel")}
          </button>
          <button class={danger ? "primary danger" : "primary"} aria-disabled={busy.value}>
            {verb}
          </button>
        </div>
      </form>
    </Dialog>
  );
}
