/**
 * What the user has read of one room, in a form that merges. See docs/own-state.md. The node has the
 * same merge in `ReadMarks.java`, and both pass docs/own-state-vectors.json.
 */
import { common, type Stretch } from "./stretches";

export const REMEMBERED_MAX = 500;
const STRETCHES_MAX = 200;
const TIME_DIGITS = 16;
const ZEROS = "0".repeat(19);

export interface Marks {
  /** All after this order key is unread. */
  upTo: string;
  /** So is all within these. */
  skipped: readonly Stretch[];
  /** After this key, so is any message that is not `seen`. */
  since: string;
  seen: ReadonlySet<string>;
  /** Messages that came behind the marker. Each is unread, however old, unless it is `seen`. */
  late: ReadonlySet<string>;
}

/** As they are stored and sent. */
export type WrittenMarks = Omit<Marks, "seen" | "late"> & { seen: string; late: string };

export const NOTHING_READ: Marks = {
  upTo: "",
  skipped: [],
  since: "",
  seen: new Set(),
  late: new Set(),
};

/** Names a message by its time in the order, and the end of its author's number. */
export const printOf = (order: string) => timeOf(order) + order.slice(-3);

export const timeOf = (key: string) => key.slice(0, TIME_DIGITS);

export const unreadStretches = ({ skipped, upTo }: Marks): Stretch[] => [...skipped, [upTo, "~"]];

const later = (one: string, other: string) => (one > other ? one : other);
const endOf = (print: string) => `${timeOf(print)}~`;
const united = (...sets: ReadonlySet<string>[]) =>
  [...new Set(sets.flatMap((each) => [...each]))].sort();

export function mergedMarks(one: Marks, other: Marks): Marks {
  const late = new Set(united(one.late, other.late).slice(-REMEMBERED_MAX));
  const seen = united(one.seen, other.seen);
  const dropped = seen[seen.length - REMEMBERED_MAX - 1];
  const since = later(later(one.since, other.since), dropped ? endOf(dropped) : "");
  return {
    upTo: later(one.upTo, other.upTo),
    skipped: common(unreadStretches(one), unreadStretches(other)).slice(-STRETCHES_MAX - 1, -1),
    since,
    seen: new Set(seen.filter((each) => endOf(each) > since || late.has(each))),
    late,
  };
}

/** Enough of the first to bring the second up to date. */
export const deltaOf = (marks: Marks, held: Marks): Marks => ({
  ...marks,
  seen: new Set([...marks.seen].filter((each) => !held.seen.has(each))),
  late: new Set([...marks.late].filter((each) => !held.late.has(each))),
});

export const areSame = (one: Marks, other: Marks) =>
  one === other || JSON.stringify(writeMarks(one)) === JSON.stringify(writeMarks(other));

export const writeMarks = ({ upTo, skipped, since, seen, late }: Marks): WrittenMarks => ({
  upTo,
  skipped,
  since,
  seen: textOf(seen),
  late: textOf(late),
});

export const readMarks = (written: WrittenMarks): Marks => ({
  ...written,
  seen: printsIn(written.seen),
  late: printsIn(written.late),
});

/** Each is written without the beginning that it shares with the one before. */
function textOf(prints: ReadonlySet<string>): string {
  return united(prints)
    .map((each, index, all) => {
      const last = all[index - 1] ?? ZEROS;
      let shared = 0;
      while (shared < ZEROS.length - 1 && each[shared] === last[shared]) shared++;
      return each.slice(shared);
    })
    .join();
}

function printsIn(text: string): Set<string> {
  let last = ZEROS;
  const ends = text ? text.split(",") : [];
  return new Set(ends.map((end) => (last = last.slice(0, -end.length) + end)));
}
