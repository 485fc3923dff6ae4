/** Where words and letters end, in any script. */

/** A letter of a script that puts no space after a word. Korean puts none before a particle. */
export const UNSPACED =
  /[\p{scx=Han}\p{scx=Hira}\p{scx=Kana}\p{sc=Hang}\p{sc=Thai}\p{sc=Lao}\p{sc=Khmr}\p{sc=Mymr}\p{sc=Tibt}]/u;

const isOfSpacedWord = (letter: string) =>
  /[\p{L}\p{N}\p{M}]/u.test(letter) && !UNSPACED.test(letter);

/** Whether two code points, one after the other, are surely of one word. */
export const areOneWord = (before: string, after: string) =>
  /\p{M}/u.test(after) || (isOfSpacedWord(before) && isOfSpacedWord(after));

/** The code point that ends at an index, or nothing. */
export const letterBefore = (text: string, at: number) =>
  [...text.slice(Math.max(0, at - 2), at)].pop() ?? "";

/** The code point that begins at an index, or nothing. */
export const letterAt = (text: string, at: number) => [...text.slice(at, at + 2)][0] ?? "";

// What a reader takes for one sign. Not all supported browsers have Intl.Segmenter.
const SIGN = /\p{RI}{2}|[^](?:[\p{M}\p{Emoji_Modifier}\u{e0020}-\u{e007f}]|\u200d[^]?)*/gu;

/** No more than `max` UTF-16 units of a text, in whole signs, and an ellipsis if that is not all. */
export function shortened(text: string, max: number): string {
  if (text.length <= max) return text;
  for (const { 0: sign, index } of text.matchAll(SIGN)) {
    if (index + sign.length > max) return `${text.slice(0, index)}…`;
  }
  return text;
}

/** Whether nothing of it would show. Some letters and signs are drawn as empty space. */
export const isBlank = (text: string) => !/[^\s\p{Z}\p{C}\p{M}\p{DI}\u2800]/u.test(text);

/** As `isBlank`, but for an emoji that is newer than the browser, which others may well see. */
export const showsNothing = (text: string) => !/[^\s\p{Cc}\p{DI}\u2800]/u.test(text);

const RIGHT_TO_LEFT = "\\p{scx=Arabic}\\p{sc=Hebrew}";
const NAME = `[${RIGHT_TO_LEFT}]+(?: [${RIGHT_TO_LEFT}]+){0,2}`;
const LEFT_TO_RIGHT_SENTENCE = `(?=[,:]?(?: \\S+){3})(?=[^\\n${RIGHT_TO_LEFT}]*$)`;

/** A name that begins a line, and must not give it its direction. */
export const LEADING_NAME = new RegExp(
  `^(@[^\\s,:]+|${NAME}${LEFT_TO_RIGHT_SENTENCE}(?=[,:]? \\p{L}))`,
  "mu",
);
