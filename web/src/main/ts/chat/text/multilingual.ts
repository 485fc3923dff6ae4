/**
 * An announcement's text in several languages: each version begins a line with its language, as in
 * `[de] Bitte verlassen Sie den Saal`. Nodes have the same rule in `Multilingual.java`, and both
 * pass docs/urgent-vectors.json.
 */
export interface Version {
  /** Such as `de` or `zh-Hant`. */
  tag: string;
  text: string;
}

const LABEL = /(?:^|\n)\[([a-z]{2,3}(?:-[A-Za-z0-9-]{2,20})?)\] /;

const languageOf = (tag: string) => tag.split("-")[0];

/** None, unless the body begins with a label. */
export function versionsIn(body: string): Version[] {
  const [before, ...parts] = body.split(LABEL);
  if (before || !body.startsWith("[")) return [];
  return parts.flatMap((tag, i) => (i % 2 ? [] : { tag, text: parts[i + 1]!.trim() }));
}

export const bodyOf = (versions: Version[]) =>
  versions.map(({ tag, text }) => `[${tag}] ${text}`).join("\n");

/** What is in the first of the reader's languages that has any. If none has, she gets it all. */
export function versionFor(readers: readonly string[], body: string): string {
  const versions = versionsIn(body).filter(({ text }) => text);
  for (const reader of readers) {
    const hers = versions.filter(({ tag }) => languageOf(tag) === languageOf(reader));
    if (hers.length > 0) return hers.map(({ text }) => text).join("\n");
  }
  return body;
}
