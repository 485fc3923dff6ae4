import { addressesIn, isSafeToLink } from "./links";
import type { NameIndex } from "./names";
import { isCode, spansOf } from "./spans";

export interface Piece {
  text: string;
  kind: "plain" | "mention" | "link";
  /** Whom a mention names. */
  users?: string[];
}

/** Cuts prose into links, mentions and the rest. A link always shows its own address. */
export function piecesOf(text: string, names: NameIndex): Piece[] {
  const pieces: Piece[] = [];
  const addProse = (prose: string) => {
    let done = 0;
    for (const { from, to, users } of names.mentionsIn(prose)) {
      pieces.push({ text: prose.slice(done, from), kind: "plain" });
      pieces.push({ text: prose.slice(from, to), kind: "mention", users });
      done = to;
    }
    pieces.push({ text: prose.slice(done), kind: "plain" });
  };
  let done = 0;
  for (const { from, to } of addressesIn(text)) {
    addProse(text.slice(done, from));
    const address = text.slice(from, to);
    pieces.push({ text: address, kind: isSafeToLink(address) ? "link" : "plain" });
    done = to;
  }
  addProse(text.slice(done));
  return pieces.filter((piece) => piece.text);
}

/** For each mention in a message, whom it names. An `@` in code or in an address is none. */
export function mentionsIn(text: string, names: NameIndex): string[][] {
  return spansOf(text)
    .flatMap((span) => (isCode(span) ? [] : piecesOf(span.text, names)))
    .flatMap(({ users }) => (users ? [users] : []));
}
