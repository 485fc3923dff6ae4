/**
 * The last line of a question or a poll, such as `#harbor talk=0123456789ab max=3 hidden`. Nodes
 * have the same rule in `Tags.java`, and both pass docs/poll-vectors.json.
 */
export interface Tags {
  /** Empty if it is for the room as a whole. */
  talk: string;
  /** How many of a poll's choices one person may take. */
  max: number;
  /** A poll's result is not to be shown until it is closed. */
  hidden: boolean;
  /** The asker's name is to stay off the screen. */
  unnamed: boolean;
}

export const QUESTION = "❓";

const LINE = /\n#harbor(?: talk=([0-9a-f]{12}))?(?: max=([2-9]))?( hidden)?( unnamed)?$/;

export function tagsIn(text: string): Tags {
  const [, talk = "", max = 1, hidden, unnamed] = LINE.exec(text) ?? [];
  return { talk, max: Number(max), hidden: !!hidden, unnamed: !!unnamed };
}

export const withoutTags = (text: string) => text.replace(LINE, "");

/** A question's tags are for the node, and for nobody to read. */
export const shownOf = (text: string) => (text.startsWith(QUESTION) ? withoutTags(text) : text);

export function withTags(text: string, { talk, max = 1, hidden, unnamed }: Partial<Tags>): string {
  // i18n-ignore
  const tags = [
    talk && `talk=${talk}`,
    max > 1 && `max=${max}`,
    hidden && "hidden",
    unnamed && "unnamed",
  ];
  const line = tags.filter(Boolean).join(" ");
  // i18n-ignore
  return line ? `${text}\n#harbor ${line}` : text;
}
