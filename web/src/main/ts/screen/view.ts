import type { Poll, Result } from "../chat/stage/polls";
import { type Alarm, Alarms } from "./Alarms";
import { type Standing, Undone } from "./Undone";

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
  poll?: Omit<Poll, "talk"> & Result & { event_id: string };
  urgent: Alarm[];
  ended: Alarm[];
  undone: Standing["undone"];
  marks?: Standing["marks"];
  fitness: number;
  /** The order key of the chair's last decision. */
  decided?: string;
  /** The latest decisions that it shows. */
  rests_on: string[];
  /** Those that the screen has shown, and that this host lacks. */
  lacks: string[];
}

/** With the host that gave it, and the events which that was asked about. */
export interface Answer {
  host: string;
  seen: string[];
  view: View;
}

/** What a lost gateway alone held comes again from the chair's browser, as a rule within seconds. */
export const HOLD_MILLIS = 30_000;
const SEEN_MAX = 64;
const DECISIONS_MAX = 16;

/** Where hosts cannot hear each other, the screens must all be at the one that the chair is using. */
export function isBetter(one: View, other: View | undefined): boolean {
  if (!other) return true;
  const [mine = "", theirs = ""] = [one.decided, other.decided];
  if (one.talk === other.talk && mine !== theirs) return mine > theirs;
  return (other.lacks.length - one.lacks.length || one.fitness - other.fitness) > 0;
}

/** What the screen shows. A host that is behind must not take back what another has decided. */
export class Shown {
  private readonly alarms = new Alarms();
  private readonly dropped = new Undone();
  private stage?: View;
  /** The decisions that the stage has rested on, and those of them that its host lacks. */
  private decisions: string[] = [];
  private lacked: string[] = [];
  private holdsUntil = 0;

  get view(): View | undefined {
    if (!this.stage) return undefined;
    const { questions, poll } = this.stage;
    const stands = ({ event_id }: { event_id: string }) => !this.dropped.has(event_id);
    return {
      ...this.stage,
      questions: questions?.filter(stands),
      poll: poll && stands(poll) ? poll : undefined,
      urgent: this.alarms.running,
    };
  }

  /** The events to ask that host about. */
  seenFor(host: string): string[] {
    const items = itemsOf(this.stage);
    const stage = [
      ...this.decisions.slice(0, DECISIONS_MAX),
      ...items,
      ...this.dropped.doubtsOn(items),
    ];
    return [...new Set([...stage, ...this.alarms.idsFor(host)])].slice(0, SEEN_MAX);
  }

  /** Any host's word counts on the alarms, and on what is dropped. */
  hear(answer: Answer) {
    const { host, view } = answer;
    this.dropped.take(standingIn(answer));
    this.alarms.take(host, [...view.ended, ...view.urgent], standingIn(answer));
  }

  /** The stage is that of the host which the screen is at. */
  take(answer: Answer, nowMillis: number) {
    const [next, last = next] = [answer.view, this.stage];
    this.alarms.dropUntold([...next.ended, ...next.urgent], standingIn(answer));
    const lacked = this.decisions.filter((id) => next.lacks.includes(id));
    if (lacked.some((id) => !this.lacked.includes(id))) this.holdsUntil = nowMillis + HOLD_MILLIS;
    this.lacked = lacked;
    this.decisions = [...new Set([...next.rests_on, ...lacked])];

    const isBehind = lacked.length > 0 && last.talk === next.talk;
    const reopens = last.poll?.closed && last.poll.event_id === next.poll?.event_id;
    if (!isBehind) this.stage = next;
    else if (nowMillis >= this.holdsUntil)
      this.stage = reopens ? { ...next, poll: last.poll } : next;
  }
}

const itemsOf = (view?: View) =>
  [...(view?.questions ?? []), view?.poll ?? []].flat().map(({ event_id }) => event_id);

const standingIn = ({ seen, view: { lacks, undone, marks } }: Answer): Standing => ({
  holds: (id) => seen.includes(id) && !lacks.includes(id),
  undone,
  marks,
});
