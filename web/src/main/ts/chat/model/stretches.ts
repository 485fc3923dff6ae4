/** Stretches of a room's order. A list of them is sorted, and no two overlap. */

/** What lies between two order keys, without either. */
export type Stretch = [after: string, before: string];

export const holds = (stretches: readonly Stretch[], order: string) =>
  stretches.some(([after, before]) => after < order && order < before);

export function common(some: readonly Stretch[], others: readonly Stretch[]): Stretch[] {
  return some
    .flatMap(([a, b]) => others.map(([c, d]): Stretch => [a > c ? a : c, b < d ? b : d]))
    .filter(([after, before]) => after < before);
}

/** Takes out two keys and all between them. */
export const without = (stretches: readonly Stretch[], first: string, last: string) =>
  common(stretches, [
    ["", first],
    [last, "~"],
  ]);
