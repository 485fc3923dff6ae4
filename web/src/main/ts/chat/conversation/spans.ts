export interface Span {
  text: string;
  style: "plain" | "block" | "code" | "bold" | "italic";
}

const STYLES = ["plain", "block", "code", "bold", "italic", "italic"] as const;
const WORD = /[\p{L}\p{N}]/u;

// One group for each of STYLES. An address comes first, since its underscores mean nothing.
const MARKED =
  /(https?:\/\/\S+)|```(?:\w*\n)?([^]+?)\n?```|`([^`\n]+)`|\*\*([^*\n]+)\*\*|\*([^*\n]+)\*|_([^_\n]+)_/g;

/** Finds code, bold and italics, as in Markdown. They do not nest, and none is ever HTML. */
export function spansOf(text: string): Span[] {
  const spans: Span[] = [];
  let done = 0;
  for (const match of text.matchAll(MARKED)) {
    const group = match.findIndex((each, i) => i > 0 && each !== undefined);
    const [inner, style] = [match[group]!, STYLES[group - 1]!];
    const end = match.index + match[0].length;
    const isEmphasis = style === "bold" || style === "italic";
    // As in snake_case_names, and in 2 * 3 * 4.
    const isAccident =
      inner !== inner.trim() || WORD.test((text[match.index - 1] ?? "") + (text[end] ?? ""));
    if (style === "plain" || (isEmphasis && isAccident)) continue;
    spans.push({ text: text.slice(done, match.index), style: "plain" }, { text: inner, style });
    done = end;
  }
  spans.push({ text: text.slice(done), style: "plain" });
  return spans.filter((span) => span.text);
}
