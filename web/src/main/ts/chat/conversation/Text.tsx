import type { Wording } from "../model/Mentions";
import type { Room } from "../model/Room";
import { piecesOf, type Piece } from "../text/pieces";
import { LEADING_NAME } from "../text/scripts";
import { isCode, spansOf } from "../text/spans";

/** Each line takes its direction from its own prose, so code, addresses and names are set apart. */
export function Text({ room, ...wording }: Wording & { room: Room }) {
  const names = room.mentions.namesIn(wording);
  return (
    <p class="text" dir="auto">
      {spansOf(wording.text).map((span) => {
        const { text, style } = span;
        if (isCode(span)) {
          return (
            <code class={style} dir="ltr">
              {text}
            </code>
          );
        }
        const prose = piecesOf(text, names).map((piece) => draw(piece, room.session.user));
        if (style === "plain") return prose;
        return style === "bold" ? <strong>{prose}</strong> : <em>{prose}</em>;
      })}
    </p>
  );
}

/** A message's first words, unformatted, for a line that takes its direction from them. */
export function Gist({ room, ...wording }: Wording & { room: Room }) {
  const pieces = piecesOf(wording.text, room.mentions.namesIn(wording));
  return <>{pieces.map(({ text, kind }) => (kind === "plain" ? text : <bdi>{text}</bdi>))}</>;
}

function draw({ text, kind, users }: Piece, reader: string) {
  if (kind === "mention") return <bdi>{users!.includes(reader) ? <mark>{text}</mark> : text}</bdi>;
  if (kind === "link") {
    return (
      <a href={text} dir="ltr" target="_blank" rel="noopener noreferrer">
        {text}
      </a>
    );
  }
  // A line may begin with the name of someone whom the page does not know.
  return text.split(LEADING_NAME).map((part, i) => (i % 2 ? <bdi>{part}</bdi> : part));
}
