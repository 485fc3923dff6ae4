/** A set that several devices change apart. For each member, the latest choice wins. */
export interface Choices {
  chosen: readonly string[];
  /** When each was last put in or taken out. */
  times: Record<string, number>;
}

const TAKEN_OUT_MAX = 100;

export function choose(before: Choices, chosen: readonly string[], time: number): Choices {
  const changed = [...before.chosen, ...chosen].filter(
    (each) => before.chosen.includes(each) !== chosen.includes(each),
  );
  const times = Object.entries({ ...before.times, ...allAt(changed, time) });
  const takenOut = times.filter(([each]) => !chosen.includes(each)).sort(([, a], [, b]) => b - a);
  const forgotten = new Set(takenOut.slice(TAKEN_OUT_MAX));
  return { chosen, times: Object.fromEntries(times.filter((each) => !forgotten.has(each))) };
}

/** Those on which the first has the later word. At the same time, putting in wins. */
export const laterIn = (one: Choices, other: Choices) =>
  Object.keys(one.times).filter((each) => rankOf(one, each) > rankOf(other, each));

export function merged(own: Choices, theirs: Choices): Choices {
  const taken = laterIn(theirs, own);
  return {
    chosen: [
      ...own.chosen.filter((each) => !taken.includes(each)),
      ...theirs.chosen.filter((each) => taken.includes(each)),
    ],
    times: {
      ...own.times,
      ...Object.fromEntries(taken.map((each) => [each, theirs.times[each]!])),
    },
  };
}

/** For a list of an earlier release, which has one time for all. */
export const allAt = (members: readonly string[], time: number) =>
  Object.fromEntries(members.map((each) => [each, time]));

const rankOf = ({ chosen, times }: Choices, member: string) =>
  2 * (times[member] ?? -1) + Number(chosen.includes(member));
