/** The app's words, numbers and lists, in the user's language. See docs/languages.md. */
import { IntlMessageFormat } from "intl-messageformat";
import { type ComponentChild, type ComponentChildren, h } from "preact";

/** A message as the build has parsed it. One without placeholders is only its text. */
export type Parsed = ConstructorParameters<typeof IntlMessageFormat>[0];

type Part = string | false | null | undefined;

const RIGHT_TO_LEFT =
  /[\u0590-\u08ff\ufb1d-\ufefc\u200f\u202a-\u202e\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;
/** What a `select` chooses by. It cannot disturb the words around it. */
const KEYWORD = /^[a-z]*$/;

export let language = "en";
let isRightToLeft = false;
let catalogue: Parsed[] = [];
const formats = new Map<Parsed, IntlMessageFormat>();

/** For `Intl`: the language, with the user's region if the browser names one for it. */
export let locale: string | undefined;

/** Before anything is drawn. */
export function speak(tongue: { language: string; locale: string; dir: string }, words: Parsed[]) {
  ({ language, locale } = tongue);
  isRightToLeft = tongue.dir === "rtl";
  catalogue = words;
  formats.clear();
}

/** Adds the rest of the catalogue. */
export const learn = (words: Parsed[]) => void catalogue.push(...words);

/** The build has put the message's place in the catalogue for its text, or else its parsed form. */
function format<T>(message: Parsed | number, values: object, apart: (text: string) => T) {
  const parsed = typeof message === "number" ? catalogue[message]! : message;
  if (typeof parsed === "string") return parsed;
  if (!formats.has(parsed)) formats.set(parsed, new IntlMessageFormat(parsed, locale));
  const given = Object.entries(values).map(([name, value]) => [
    name,
    typeof value === "string" && !KEYWORD.test(value) ? apart(value) : value,
  ]);
  return formats.get(parsed)!.format<T>(Object.fromEntries(given));
}

/** Keeps a user's text from turning the sentence around it, or being turned by it. */
const isolated = (text: string) =>
  isRightToLeft || RIGHT_TO_LEFT.test(text) ? `\u2068${text}\u2069` : text;

/**
 * A whole sentence or label: `t("Ban {name}?", { name })`.
 *
 * @param message a literal, in English, in the syntax of ICU's MessageFormat
 * @param _context a literal that tells translators which of two meanings it has
 */
export const t = (
  message: string,
  values: Record<string, string | number | undefined> = {},
  _context?: string,
) => format(message, values, isolated) as string;

/** As `t`, for JSX. A value may be an element. */
export const rich = (message: string, values: Record<string, ComponentChild>, _context?: string) =>
  format(message, values, (text) => h("bdi", null, text)) as ComponentChildren;

export const numeral = (count: number) => count.toLocaleString(locale);

const present = (parts: Part[]) => parts.filter((part): part is string => !!part);

/** Whole sentences, one after the other. Those that are falsy are left out. */
export const sentences = (...parts: Part[]) =>
  present(parts).join(language === "ja" || language === "zh" ? "" : " ");

/** "12 members · Anyone may join". Those that are falsy are left out. */
export const dotted = (...parts: Part[]) => present(parts).map(isolated).join(" · ");

// The app's English is British, whatever the user's region.
const list = (items: string[], style: "long" | "narrow") =>
  new Intl.ListFormat(language === "en" ? "en-GB" : language, { style }).format(
    items.map(isolated),
  );

/** "Ana, Ben and Cy". */
export const allOf = (items: string[]) => list(items, "long");

/** "Ana, Ben, Cy". */
export const series = (items: string[]) => list(items, "narrow");

/** A sentence that follows a label and a colon. English begins it with a small letter. */
export const afterColon = (sentence: string) =>
  language === "en" ? sentence.replace(/^./, (first) => first.toLowerCase()) : sentence;
