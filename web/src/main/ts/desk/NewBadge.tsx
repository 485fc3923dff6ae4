import { signal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import type { Issued } from "./desk";

/** The desk keeps no badge's secret, so this is the only copy. */
export const issued = signal<Issued>();

export function NewBadge({ badge }: { badge: Issued }) {
  const [paper, printer] = [useRef<HTMLDivElement>(null), useRef<HTMLButtonElement>(null)];
  useLayoutEffect(() => {
    // The node has escaped the name. The shadow keeps the sheet's style and the page's apart.
    paper.current!.attachShadow({ mode: "open" }).innerHTML =
      `<link rel="stylesheet" href="/badges.css">${badge.card}`;
    printer.current!.focus();
  }, []);
  return (
    <main class="new-badge">
      <h1>Badge u{badge.badge}</h1>
      <p class="quiet">
        Print it, or let <bdi>{badge.name}</bdi> scan it from this screen. It works at once, and
        cannot be shown again.
      </p>
      <div class="paper" ref={paper} />
      <div class="sheet-buttons">
        <button onClick={() => (issued.value = undefined)}>Done</button>
        <button class="primary" ref={printer} onClick={() => print()}>
          Print
        </button>
      </div>
    </main>
  );
}
