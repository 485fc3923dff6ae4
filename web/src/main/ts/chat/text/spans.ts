import { letterAt, letterBefore, UNSPACED } from "./scripts";

export interface Span {
  text: string;
  style: "plain" | "block" | "code" | "bold" | "italic";
}

export const isCode = ({ style }: Span) => style === "code" || style === "block";

const STYLES = ["block", "code", "bold", "italic", "italic"] as const;

const LANGUAGES =
  "bash|c|c#|c\\+\\+|console|cpp|csharp|css|diff|go|html|java|javascript|js|json|kotlin|php|py|" +
  "python|ruby|rust|sh|shell|sql|swift|text|toml|ts|typescript|xml|yaml";

// One group for each of STYLES. A language's name after the opening fence is no part of the code.
const MARKED = new RegExp(
  `\`\`\`(?:(?:${LANGUAGES})?\n(?!\`\`\`))?` +
    /([^]+?)\n?```|`([^`\n]+)`|\*\*([^*\n]+)\*\*|\*([^*\n]+)\*|_([^_\n]+)_/.source,
  "g",
);

// Marks count only where prose would have them: around whole words, at most inside a bracket or a
// quotation, or before the end of a sentence. Anywhere else they belong to what was pasted.
const OPENS = /(^|\s)[(["'\p{Pi}\p{Ps}¿¡]?$|[，。、：；！？（「]$/u;
const CLOSES = /^[)\]"'\p{Pf}\p{Pe}.,:;!?…]{0,3}(\s|$)|^[，。、：；！？）」،؟]|^['’]s\b/u;
const WORDS = /^[\p{L}\p{N}\p{Extended_Pictographic}@#"“¿¡](.*[^\s/\\=,_-])?$/u;
const CONTEXT = 4;

/**
 * Finds code, bold and italics, as in Markdown. They do not nest, and none is ever HTML. Single
 * marks stay, since nothing tells a pasted *test*, _id_ or `date` from a word that is marked up.
 */
export function spansOf(text: string): Span[] {
  const spans: Span[] = [];
  const pattern = new RegExp(MARKED);
  let done = 0;
  for (let match; (match = pattern.exec(text));) {
    const group = match.findIndex((each, i) => i > 0 && each !== undefined);
    const span: Span = { text: match[group]!, style: STYLES[group - 1]! };
    if (!isMeant(span, text, match.index, pattern.lastIndex)) {
      pattern.lastIndex = match.index + 1;
      continue;
    }
    const keptMark = span.style === "italic" || span.style === "code" ? 1 : 0;
    spans.push({ text: text.slice(done, match.index + keptMark), style: "plain" }, span);
    done = pattern.lastIndex - keptMark;
  }
  spans.push({ text: text.slice(done), style: "plain" });
  return spans.filter((span) => span.text);
}

function isMeant({ text: inner, style }: Span, text: string, from: number, to: number): boolean {
  if (style === "block") return true;
  const opens =
    OPENS.test(text.slice(Math.max(0, from - CONTEXT), from)) ||
    UNSPACED.test(letterBefore(text, from));
  const closes = CLOSES.test(text.slice(to, to + CONTEXT)) || UNSPACED.test(letterAt(text, to));
  if (!opens || !closes) return false;
  if (style === "code") return inner === inner.trim();
  return WORDS.test(inner);
}
