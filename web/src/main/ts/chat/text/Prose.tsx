import { NameIndex } from "./names";
import { piecesOf } from "./pieces";

const nobody = new NameIndex([]);

/** A long text that is no message. Each paragraph has its own direction, and addresses are links. */
export function Prose({ text }: { text: string }) {
  return (
    <>
      {text.split(/\n{2,}/).map((paragraph) => (
        <p class="prose" dir="auto">
          {piecesOf(paragraph, nobody).map(({ text, kind }) =>
            kind === "link" ? (
              <a href={text} dir="ltr" target="_blank" rel="noopener noreferrer">
                {text}
              </a>
            ) : (
              text
            ),
          )}
        </p>
      ))}
    </>
  );
}
