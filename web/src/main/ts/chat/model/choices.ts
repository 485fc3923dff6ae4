/**
 * Whom the user has blocked, what she has muted, and what she is to be told of: a map in which the
 * last write of each key wins. The node has the same merge in `Choices.java`, and both pass
 * docs/own-state-vectors.json.
 */
export type Entry = [time: number, value: boolean | string];
export type Choices = Readonly<Record<string, Entry>>;

/** In a key, each is followed by an id, or by `*` to undo all earlier choices of its kind. */
export type Kind = "block " | "mute ";

const isLater = ([time, value]: Entry, other?: Entry) =>
  !other || (time === other[0] ? `${value}` > `${other[1]}` : time > other[0]);

const floorOf = (choices: Choices, key: string) =>
  choices[`${/^(block |mute )?/.exec(key)![0]}*`]?.[0] ?? 0;

/** Those entries of the first that would change the second. */
export const laterIn = (some: Choices, others: Choices) =>
  Object.entries(some).filter(
    ([key, entry]) => isLater(entry, others[key]) && entry[0] >= floorOf(others, key),
  );

export function mergedChoices(some: Choices, others: Choices): Choices {
  const all = { ...some, ...Object.fromEntries(laterIn(others, some)) };
  return Object.fromEntries(Object.entries(all).filter(([key, [at]]) => at >= floorOf(all, key)));
}

/** A write that beats all that it has seen, even if a clock was ahead then. */
export const writeOf = (choices: Choices, key: string, value: Entry[1], now: number): Choices => ({
  [key]: [Math.max(now, (choices[key]?.[0] ?? 0) + 1, floorOf(choices, key) + 1), value],
});

export const chosenIn = (choices: Choices, kind: Kind) =>
  Object.keys(choices)
    .filter((key) => key.startsWith(kind) && choices[key]![1] === true)
    .map((key) => key.slice(kind.length));
