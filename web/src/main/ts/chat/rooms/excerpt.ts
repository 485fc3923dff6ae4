import { UNSPACED } from "../text/scripts";
import { plain } from "../ui/SearchBox";

const BEFORE_MAX = 30;
/** Such letters are twice as wide. */
const UNSPACED_BEFORE_MAX = 12;
const PIECES_MAX = 200;

const literal = (word: string) => word.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");

/** A text in pieces, from a little before the first word that was found. */
export function excerptOf(text: string, term: string): { text: string; isFound: boolean }[] {
  const typed = term
    .replace(/["“”„«»]/g, " ")
    .trim()
    .split(/\s+/);
  const words = typed.map(plain);
  const unspaced = typed.filter((word) => UNSPACED.test(word)).map(literal);
  const pieces = text
    .split(new RegExp(`(${["\\s+", ...unspaced].join("|")})`))
    .map((piece) => ({ text: piece, isFound: words.some((word) => plain(piece).includes(word)) }));
  const first = Math.max(
    0,
    pieces.findIndex(({ isFound }) => isFound),
  );
  let [from, lead] = [first, ""];
  while (from > 0 && lead.length < BEFORE_MAX) lead = pieces[--from]!.text + lead;
  const shown = UNSPACED.test(lead) ? [...lead].slice(-UNSPACED_BEFORE_MAX).join("") : lead;
  const ellipsis = from > 0 || shown !== lead ? "…" : "";
  return [{ text: ellipsis + shown, isFound: false }, ...pieces.slice(first, first + PIECES_MAX)];
}
