import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef } from "preact/hooks";
import { t } from "../../common/i18n";
import { IconButton } from "./Icon";

/** Opens a `<dialog>` for as long as it is rendered. The browser keeps the focus inside it. */
export function useModal(onClose: () => void) {
  const ref = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => {
    const opener = document.activeElement as HTMLElement | null;
    const dialog = ref.current!;
    dialog.showModal();
    return () => {
      dialog.close();
      opener?.focus({ preventScroll: true });
    };
  }, []);
  return {
    ref,
    onCancel: (event: Event) => {
      event.preventDefault();
      onClose();
    },
    // The dialog has no padding, so only its backdrop can be the target.
    onClick: (event: Event) => event.target === ref.current && onClose(),
  };
}

interface DialogProps {
  title: string;
  onClose: () => void;
  children: ComponentChildren;
}

/** A sheet from the bottom on a phone, and a box in the middle on a laptop. */
export function Dialog({ title, onClose, children }: DialogProps) {
  const heading = useId();
  return (
    <dialog class="sheet" aria-labelledby={heading} {...useModal(onClose)}>
      <div class="sheet-body">
        <h2 id={heading}>{title}</h2>
        {children}
        <IconButton class="sheet-close" icon="close" label={t("Close")} onClick={onClose} />
      </div>
    </dialog>
  );
}
