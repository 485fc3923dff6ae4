import { piecesOf } from "./pieces";
import { spansOf } from "./spans";

export function Text({ text, mention }: { text: string; mention: RegExp }) {
  return (
    <p class="text" dir="auto">
      {spansOf(text).map(({ text, style }) => {
        if (style === "code" || style === "block") return <code class={style}>{text}</code>;
        const prose = proseOf(text, mention);
        if (style === "plain") return prose;
        return style === "bold" ? <strong>{prose}</strong> : <em>{prose}</em>;
      })}
    </p>
  );
}

function proseOf(prose: string, mention: RegExp) {
  return piecesOf(prose, mention).map(({ text, kind }) => {
    if (kind === "plain") return text;
    if (kind === "mention") return <mark>{text}</mark>;
    return (
      <a href={text} target="_blank" rel="noopener noreferrer">
        {text}
      </a>
    );
  });
}
