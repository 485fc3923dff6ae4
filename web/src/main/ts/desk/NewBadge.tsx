import { useLayoutEffect, useRef } from "preact/hooks";
import { type Issued, issued } from "./desk";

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
        cannot be shown again after Done.
      </p>
      <div class="paper" ref={paper} />
      <div class="sheet-buttons">
        <button onClick={() => (issued.value = null)}>Done</button>
        <button class="primary" ref={printer} onClick={() => print()}>
          Print
        </button>
      </div>
    </main>
  );
}
