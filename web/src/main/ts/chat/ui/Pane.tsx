import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { t } from "../../common/i18n";
import { Icon, IconButton, type IconName } from "./Icon";
import { goBack, hrefOf } from "./route";

interface BarProps {
  /** Where "Back" leads if nothing came before. A laptop needs no way back to the list. */
  up?: string;
  children: ComponentChildren;
}

/** The top of a pane. */
export function Bar({ up, children }: BarProps) {
  const bar = useRef<HTMLDivElement>(null);
  useEffect(() => {
    // On a phone the link that led here has gone, and would leave a screen reader nowhere.
    const focused = document.activeElement as HTMLElement | null;
    if (!focused?.offsetParent) bar.current?.focus({ preventScroll: true });
  }, []);
  return (
    <div class="bar" ref={bar} tabIndex={-1}>
      <IconButton
        class={up ? "" : "to-list"}
        icon="back"
        label={t("Back")}
        onClick={() => goBack(up ?? hrefOf())}
      />
      {children}
    </div>
  );
}

export function IconLink({ icon, label, href }: { icon: IconName; label: string; href: string }) {
  return (
    <a class="icon-button" href={href} aria-label={label} title={label}>
      <Icon name={icon} />
    </a>
  );
}

interface BlankProps {
  icon: IconName;
  title: string;
  children?: ComponentChildren;
}

/** What a pane says when it has nothing to list. */
export function Blank({ icon, title, children }: BlankProps) {
  return (
    <div class="blank">
      <Icon name={icon} size={72} />
      <h2>{title}</h2>
      {children}
    </div>
  );
}
