import type { ComponentChildren } from "preact";
import { useLayoutEffect } from "preact/hooks";
import { useModal } from "./Dialog";
import { Icon, type IconName } from "./Icon";

export interface MenuItem {
  label: string;
  icon: IconName;
  danger?: boolean;
  onSelect: () => void;
}

interface MenuProps {
  label: string;
  /** Falsy items are left out. */
  items: (MenuItem | false | undefined)[];
  /** What it opens beside on a laptop. On a phone it is a sheet. */
  anchor: Element;
  onClose: () => void;
  /** Shown above the items. */
  children?: ComponentChildren;
}

const MARGIN = 8;

export function Menu({ label, items, anchor, onClose, children }: MenuProps) {
  const modal = useModal(onClose);
  useLayoutEffect(() => place(modal.ref.current!, anchor.getBoundingClientRect()), [anchor]);
  return (
    <dialog class="sheet menu" aria-label={label} {...modal}>
      <div class="sheet-body" onKeyDown={moveFocus}>
        {children}
        <div role="menu" aria-label={label}>
          {items.map((item) => item && <Item item={item} onClose={onClose} />)}
        </div>
      </div>
    </dialog>
  );
}

function Item({ item, onClose }: { item: MenuItem; onClose: () => void }) {
  const select = () => {
    onClose();
    item.onSelect();
  };
  return (
    <button
      type="button"
      role="menuitem"
      class={item.danger ? "action danger" : "action"}
      onClick={select}
    >
      <Icon name={item.icon} />
      {item.label}
    </button>
  );
}

function place(menu: HTMLElement, anchor: DOMRect) {
  const { offsetWidth: width, offsetHeight: height } = menu;
  const top = anchor.bottom + height + MARGIN < innerHeight ? anchor.bottom : anchor.top - height;
  const left = document.dir === "rtl" ? anchor.left : anchor.right - width;
  menu.style.setProperty(
    "--left",
    `${Math.max(MARGIN, Math.min(left, innerWidth - width - MARGIN))}px`,
  );
  menu.style.setProperty("--top", `${Math.max(MARGIN, top)}px`);
}

function moveFocus(event: KeyboardEvent) {
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (!step) return;
  event.preventDefault();
  const buttons = [...(event.currentTarget as Element).querySelectorAll("button")];
  const at = buttons.indexOf(document.activeElement as HTMLButtonElement);
  buttons[(at + step + buttons.length) % buttons.length]?.focus();
}
