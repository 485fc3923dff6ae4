/** Levels at `at`; rates, in bytes a second, and waits, in milliseconds, over the time before it. */
export interface Point {
  at: number;
  online: boolean;
  gateways_connected: number;
  neighbours: number;
  events_missing: number;
  only_here: number;
  not_at_home: number;
  messages_since_cut: number;
  radio_rate: number;
  internet_rate: number;
  messages: number;
  wait_p50: number | null;
  wait_p90: number | null;
  commit_p90: number | null;
  guests: number;
  connections: number;
}

export interface Finding {
  severity: "fault" | "warning";
  what: string;
  remedy: string;
}

export interface Gateway {
  user: string;
  name: string;
  connected: boolean;
  /** Null if it has never connected. */
  since: number | null;
  /** What it has said of itself in the last half minute. */
  report?: Report;
}

export interface Report {
  version: string;
  browsers: number;
  phones: number;
  events_missing: number;
  wait_p90: number | null;
}

export interface Link {
  name: string;
  neighbours: number;
  frames_in: number;
  frames_out: number;
  bytes_in: number;
  bytes_out: number;
  rate_in: number;
  rate_out: number;
}

/** As a point, it covers the last minute. Times are by the node's clock. */
export interface Overview extends Point {
  frames_sealed: boolean;
  name: string;
  role: "attendee" | "organiser" | "gateway" | "home";
  version: string | null;
  started_at: number;
  online_changed_at: number;
  events_held: number;
  storage_used: number;
  storage_free: number | null;
  connections_max: number;
  /** Of the whole venue. A phone does not count them. */
  people: number;
  people_active: number;
  findings: Finding[];
  gateways: Gateway[];
  links: Link[];
  span_ms: number;
  step_ms: number;
  points: Point[];
}

export const SPANS = { quarter_hour: "15 minutes", three_hours: "3 hours", day: "24 hours" };
export type Span = keyof typeof SPANS;
