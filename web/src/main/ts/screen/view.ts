import type { Poll, Result } from "../chat/stage/polls";

/** A host's answer to a screen's link. See docs/stage.md. */
export interface View {
  hall?: string;
  talk?: string;
  room_id?: string;
  title?: string;
  people?: string;
  /** Only until the talk has begun. */
  starts?: string;
  address?: string;
  questions?: { event_id: string; status: string; text: string; name?: string; votes: number }[];
  poll?: Omit<Poll, "talk"> & Result;
  urgent: { pin: string; body: string }[];
  fitness: number;
  /** The order key of the chair's last decision. */
  decided?: string;
  /** The latest decisions that it shows. */
  rests_on: string[];
  /** Those that the screen has shown, and that this host lacks. */
  lacks: string[];
}

/** What a lost gateway alone held comes again from the chair's browser, as a rule within seconds. */
export const HOLD_MILLIS = 30_000;
const SEEN_MAX = 64;

/** Where hosts cannot hear each other, the screens must all be at the one that the chair is using. */
export function isBetter(one: View, other: View | undefined): boolean {
  if (!other) return true;
  const [mine = "", theirs = ""] = [one.decided, other.decided];
  if (one.talk === other.talk && mine !== theirs) return mine > theirs;
  return (other.lacks.length - one.lacks.length || one.fitness - other.fitness) > 0;
}

/** What the screen shows. A host that is behind must not take back what another has decided. */
export class Shown {
  view?: View;
  /** The events to ask the next host about. */
  seen: string[] = [];
  private lacked: string[] = [];
  private holdsUntil = 0;
  private readonly endedPins = new Set<string>();

  take(next: View, nowMillis: number) {
    const last = this.view ?? next;
    if (next.lacks.some((id) => !this.lacked.includes(id)))
      this.holdsUntil = nowMillis + HOLD_MILLIS;
    this.lacked = next.lacks;
    const isBehind = next.lacks.length > 0;

    const kept = last.urgent.filter(({ pin }) => next.lacks.includes(pin));
    const told = next.urgent.filter(({ pin }) => !(isBehind && this.endedPins.has(pin)));
    const urgent = [...kept, ...told];
    for (const { pin } of last.urgent) this.endedPins.add(pin);
    for (const { pin } of urgent) this.endedPins.delete(pin);

    const holds = isBehind && nowMillis < this.holdsUntil && last.talk === next.talk;
    this.view = { ...(holds ? last : next), urgent };
    const ids = [...urgent.map(({ pin }) => pin), ...next.rests_on, ...next.lacks];
    this.seen = [...new Set(ids)].slice(0, SEEN_MAX);
  }
}
