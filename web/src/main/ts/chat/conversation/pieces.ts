export interface Piece {
  text: string;
  kind: "plain" | "mention" | "link";
}

// Only the web's two schemes; and no invisible character, which could make one address look like
// another. A link always shows its own address.
const LINK = /\bhttps?:\/\/[^\s<>"\p{C}]+/giu;

/** Cuts prose into links, mentions and the rest. */
export function piecesOf(text: string, mention: RegExp): Piece[] {
  const pieces: Piece[] = [];
  const addProse = (prose: string) =>
    // The pattern's groups are what precedes a mention, and the mention.
    prose.split(mention).forEach((text, i) => {
      if (text) pieces.push({ text, kind: i % 3 === 2 ? "mention" : "plain" });
    });
  let done = 0;
  for (const match of text.matchAll(LINK)) {
    const link = withoutPunctuation(match[0]);
    if (!isPlainAddress(link)) continue;
    addProse(text.slice(done, match.index));
    pieces.push({ text: link, kind: "link" });
    done = match.index + link.length;
  }
  addProse(text.slice(done));
  return pieces;
}

function withoutPunctuation(link: string): string {
  const trailing = link.includes("(") ? ".,;:!?'’”]" : ".,;:!?'’”])";
  let end = link.length;
  while (trailing.includes(link[end - 1]!)) end--;
  return link.slice(0, end);
}

/** `https://bank.example@evil.example` is not. Nor is one that signs its reader in as another. */
function isPlainAddress(link: string): boolean {
  try {
    const { username, password, hash } = new URL(link);
    return !username && !password && !/[#&](token|badge)=/.test(hash);
  } catch {
    return false;
  }
}
