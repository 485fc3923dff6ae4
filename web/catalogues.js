// Reads and checks the translations in src/main/po. `npm run extract` brings them up to date with the sources.
import { TYPE } from "@formatjs/icu-messageformat-parser";
import * as fs from "node:fs";
import PO from "pofile";
import {
  elementsOf,
  messagesIn,
  namesIn,
  parsed,
  placeholdersIn,
  translatedFiles,
} from "./messages.js";

/** @typedef {{ text: string, context: string }} Wording */

const FOLDER = "src/main/po";
export const TEMPLATE = `${FOLDER}/messages.pot`;

/** All but English, which is in the sources. */
export const translations = () =>
  fs.readdirSync(FOLDER).flatMap((file) => /^(\w+)\.po$/.exec(file)?.[1] ?? []);

/** @param {Wording} message */
export const keyOf = ({ text, context }) => `${context}\u0004${text}`;

/** Each message of the app once, by its key, with the files that use it. */
export function allMessages() {
  /** @type {Map<string, Wording & { files: Set<string> }>} */
  const all = new Map();
  for (const file of translatedFiles()) {
    for (const { text, context } of messagesIn(file, fs.readFileSync(file, "utf8"))) {
      const known = all.get(keyOf({ text, context })) ?? { text, context, files: new Set() };
      all.set(keyOf(known), known);
      known.files.add(file.replace("src/main/ts/", ""));
    }
  }
  return all;
}

/** @param {string} language */
const read = (language) => PO.parse(fs.readFileSync(`${FOLDER}/${language}.po`, "utf8"));

/** @param {PO} file */
const itemsIn = (file) =>
  new Map(
    file.items.map((item) => [keyOf({ text: item.msgid, context: item.msgctxt ?? "" }), item]),
  );

/**
 * A language's text for each key. One that a translator has marked as fuzzy is left out.
 * @param {string} language
 */
export const textsIn = (language) =>
  new Map(
    [...itemsIn(read(language))].map(([key, item]) => [
      key,
      item.flags.fuzzy ? "" : item.msgstr[0],
    ]),
  );

/**
 * The file that the app loads. What has no fit translation stays English.
 * @type {(language: string, messages: Wording[]) => string}
 */
export function compiled(language, messages) {
  const texts = language === "en" ? new Map() : textsIn(language);
  const worded = messages.map((each) => {
    const text = texts.get(keyOf(each));
    return faultOf(language, each.text, text) ? each.text : text;
  });
  return JSON.stringify(worded.map(parsed));
}

/**
 * Why that is no usable translation of the English, if it is not.
 * @type {(language: string, english: string, text?: string) => string | undefined}
 */
export function faultOf(language, english, text) {
  if (!text) return "is not translated";
  if (`${namesIn(text)}` !== `${namesIn(english)}`) return "has other placeholders";
  const originals = placeholdersIn(elementsOf(english));
  for (const each of placeholdersIn(elementsOf(text))) {
    const same = originals.filter(({ value }) => value === each.value);
    if (!same.some(({ type }) => kindOf(type) === kindOf(each.type)))
      return `uses {${each.value}} as another kind of value`;
    if (!("options" in each)) continue;
    const given = Object.keys(each.options).filter((key) => !key.startsWith("="));
    const known =
      each.type === TYPE.plural
        ? new Intl.PluralRules(language).resolvedOptions().pluralCategories
        : same.flatMap((it) => ("options" in it ? Object.keys(it.options) : []));
    const wanted = each.type === TYPE.plural ? usualFormsOf(language) : known;
    if (given.some((key) => !known.includes(key)) || wanted.some((key) => !given.includes(key)))
      return `needs the cases ${wanted.join(", ")} of {${each.value}}`;
  }
  return undefined;
}

/** @param {TYPE} type */
const kindOf = (type) => (type === TYPE.plural ? TYPE.number : type);

/**
 * The plural forms of the counts that the app shows. Some languages have another for millions.
 * @param {string} language
 */
const usualFormsOf = (language) => {
  const rules = new Intl.PluralRules(language);
  return [...new Set(Array.from({ length: 200 }, (_, less) => rules.select(less + 1)))];
};

/**
 * The template, or a translation, as it should be. A translator's comments stay.
 * @param {string} [language]
 */
function upToDate(language) {
  const file = language ? read(language) : new PO();
  const old = itemsIn(file);
  const headers = {
    ...file.headers,
    "Content-Type": "text/plain; charset=UTF-8",
    Language: language,
  };
  file.headers = Object.fromEntries(Object.entries(headers).filter(([, value]) => value));
  file.items = [...allMessages()].map(([key, { text, context, files }]) => {
    const item = Object.assign(old.get(key) ?? new PO.Item(), {
      msgid: text,
      references: [...files],
    });
    if (context) item.msgctxt = context;
    if (text.includes("{")) item.flags["icu-message-format"] = true;
    return item;
  });
  return file.toString();
}

export function extract() {
  fs.writeFileSync(TEMPLATE, upToDate());
  for (const language of translations()) {
    fs.writeFileSync(`${FOLDER}/${language}.po`, upToDate(language));
    const missing = [...textsIn(language).values()].filter((text) => !text).length;
    console.log(`${FOLDER}/${language}.po: ${missing} to translate`);
  }
}
