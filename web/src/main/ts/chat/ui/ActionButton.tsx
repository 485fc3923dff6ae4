import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { onceCaughtUp, reasonOf } from "./FormDialog";
import { toast } from "./Toasts";

interface Props {
  act: () => Promise<unknown>;
  class?: string;
  label?: string;
  children: ComponentChildren;
}

/** A button that asks something of the node: once at a time, and saying why if it fails. */
export function ActionButton({ act, class: style, label, children }: Props) {
  const busy = useSignal(false);
  const press = async () => {
    if (busy.value) return;
    busy.value = true;
    await onceCaughtUp(act).catch((failure) => toast(reasonOf(failure), { danger: true }));
    busy.value = false;
  };
  return (
    <button
      type="button"
      class={style}
      aria-label={label}
      aria-disabled={busy.value}
      onClick={press}
    >
      {children}
    </button>
  );
}
