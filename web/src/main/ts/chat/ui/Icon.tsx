const ring = (x: number, y: number, r: number) =>
  `M${x - r} ${y}a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;

/** Each is one stroked path on a grid of 24. */
const PATHS = {
  back: "M15 5l-7 7 7 7",
  forward: "M9 5l7 7-7 7",
  down: "M5 9l7 7 7-7",
  up: "M5 15l7-7 7 7",
  close: "M6 6l12 12M18 6L6 18",
  clip: "M20 11l-8 8a5 5 0 0 1-7-7l8-8a3.5 3.5 0 0 1 5 5l-8 8a1.5 1.5 0 0 1-2.5-2.5L15 7",
  screen: "M3 5h18v11H3zM12 16v4M8 20h8",
  muted: "M4 9v6h4l5 4V5L8 9zM17 9l5 6M22 9l-5 6",
  plus: "M12 5v14M5 12h14",
  check: "M5 13l4 4L19 7",
  checks: "M2 13l4 4L16 7M12 16l1 1L23 7",
  more: ring(12, 5, 0.8) + ring(12, 12, 0.8) + ring(12, 19, 0.8),
  search: ring(11, 11, 7) + "M16 16l5 5",
  send: "M12 20V5M5 11l7-7 7 7",
  reply: "M9 5l-6 6 6 6M3 11h11a7 7 0 0 1 7 7v1",
  edit: "M4 20l1-5L16 4l4 4L9 19zM13 7l4 4",
  copy: "M9 9h11v11H9zM5 15H4V4h11v1",
  trash: "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
  smile: ring(12, 12, 9) + "M8 14a4.5 4.5 0 0 0 8 0M9 9.5v.01M15 9.5v.01",
  clock: ring(12, 12, 9) + "M12 7v5l3 2",
  info: ring(12, 12, 9) + "M12 11v5M12 8v.01",
  warning: "M12 4L2 20h20zM12 10v4M12 17v.01",
  person: ring(12, 8, 4) + "M4 21a8 7 0 0 1 16 0",
  people:
    ring(9, 8, 3.5) + "M2 20a7 6 0 0 1 14 0M16 4.7a3.5 3.5 0 0 1 0 6.6M18.5 14.6A6 6 0 0 1 22 20",
  invite: ring(9, 8, 4) + "M2 21a7 7 0 0 1 14 0M19 8v6M16 11h6",
  phone: "M8 2h8a2 2 0 0 1 2 2v16a2 2 0 0 1-2 2H8a2 2 0 0 1-2-2V4a2 2 0 0 1 2-2zM11 18h2",
  gateway:
    ring(12, 9, 1.5) +
    "M12 11v10M8 5a5.5 5.5 0 0 0 0 8M16 5a5.5 5.5 0 0 1 0 8M5 2.5a9.5 9.5 0 0 0 0 13M19 2.5a9.5 9.5 0 0 1 0 13",
  globe: ring(12, 12, 9) + "M3 12h18M12 3c-5 5-5 13 0 18M12 3c5 5 5 13 0 18",
  compass: ring(12, 12, 9) + "M16 8l-2.5 5.5L8 16l2.5-5.5z",
  chat: "M5 4h14a2 2 0 0 1 2 2v9a2 2 0 0 1-2 2H9l-6 4V6a2 2 0 0 1 2-2z",
  megaphone: "M3 9v6h4l11 5V4L7 9zM7 15l1 6h3l-1-4.5M21 10v4",
  pin: "M8 3h8M9.5 3v6L6 14h12l-3.5-5V3M12 14v7",
  bell: "M4 17h16l-2-3v-4a6 6 0 0 0-12 0v4zM10 21h4",
  lock: "M5 11h14v10H5zM8 11V7a4 4 0 0 1 8 0v4",
  key: ring(8, 15, 4) + "M11 12l9-9M16 7l3 3",
  shield: "M12 3l8 3v6c0 4-3 7.5-8 9-5-1.5-8-5-8-9V6z",
  ban: ring(12, 12, 9) + "M5.6 5.6l12.8 12.8",
  leave: "M10 4H4v16h6M15 7l5 5-5 5M20 12H9",
  votes: "M4 6h16M4 12h11M4 18h6",
  code: "M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h3v3h3v3M14 20v.01M20 14v.01",
  camera: "M3 8h4l2-3h6l2 3h4v12H3z" + ring(12, 13.5, 3.5),
};

export type IconName = keyof typeof PATHS;

/** These are mirrored where the writing runs from the right. */
const POINTING: IconName[] = ["back", "forward", "reply", "leave", "votes"];

/** Decoration: whatever holds it must say its meaning in words. */
export function Icon({
  name,
  size = 22,
  struck,
}: {
  name: IconName;
  size?: number;
  struck?: boolean;
}) {
  return (
    <svg
      class={POINTING.includes(name) ? "icon pointing" : "icon"}
      viewBox="0 0 24 24"
      width={size}
      height={size}
      aria-hidden="true"
    >
      <path d={PATHS[name]} />
      {struck && <path d="M2 2l20 20" />}
    </svg>
  );
}

interface IconButtonProps {
  icon: IconName;
  label: string;
  onClick: (event: MouseEvent) => void;
  class?: string;
}

export function IconButton({ icon, label, onClick, class: extra = "" }: IconButtonProps) {
  return (
    <button
      type="button"
      class={`icon-button ${extra}`}
      aria-label={label}
      title={label}
      onClick={onClick}
    >
      <Icon name={icon} />
    </button>
  );
}
