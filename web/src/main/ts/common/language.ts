/** Chooses the user's language, and loads its catalogue. See docs/languages.md. */
import { storage } from "../chat/entry/storage";
import { pause } from "../chat/model/requests";
import { language, learn, type Parsed, speak } from "./i18n";

/** From build.js. */
declare const LANGUAGES: string[];
/** Of all the catalogues, since the app knows a message by its place in them. */
declare const WORDS_HASH: string;
export const languages = typeof LANGUAGES === "undefined" ? ["en"] : LANGUAGES;

const RIGHT_TO_LEFT = ["ar", "fa", "he", "ur"];
/** Some systems give tags such as en-US@posix, on which `Intl` throws. */
const WELL_FORMED = /^[a-z]{2,3}(-[A-Z][a-z]{3})?(-[A-Z]{2}|-\d{3})?$/;
const CHOSEN = "harbor.language";
const LAST_LOADED = "harbor.language.loaded";
const PATIENCE_MILLIS = 3_000;

const baseOf = (tag: string) => tag.split("-")[0]!.toLowerCase();

/** Empty if the browser is to decide. */
export const chosenLanguage = () => storage.getItem(CHOSEN) ?? "";

/** As tags, the best first. Harbor need not have them. */
export const usersLanguages = (chosen = chosenLanguage()) =>
  [chosen, ...navigator.languages, "en"].filter(Boolean);

const bestOf = (tags: string[]) => tags.map(baseOf).find((each) => languages.includes(each))!;

async function fetchWords(name: string): Promise<Parsed[]> {
  const answer = await fetch(`/words-${name}-${WORDS_HASH}.json`);
  if (!answer.ok) throw new Error("The host is of another release.");
  return answer.json();
}

const catalogueOf = async (language: string) => [language, await fetchWords(language)] as const;

/** Those that only the later screens have. */
export const loadLaterWords = async () => learn(await fetchWords(`${language}-later`));

/** Not always the one that was loaded. */
export const wantedLanguage = () => bestOf(usersLanguages());

/** Before anything is drawn. With no host, the language from last time is better than none. */
export async function loadLanguage(): Promise<void> {
  const [wanted, last] = [wantedLanguage(), storage.getItem(LAST_LOADED)];
  const asked = catalogueOf(wanted);
  const inTime = await Promise.race([asked.catch(() => undefined), pause(PATIENCE_MILLIS)]);
  const loaded =
    inTime ??
    (await catalogueOf(last ?? wanted)
      .catch(() => asked)
      .catch(() => undefined));
  if (loaded) return use(...loaded);
  await pause(PATIENCE_MILLIS);
  return loadLanguage();
}

function use(language: string, words: Parsed[]) {
  const dir = RIGHT_TO_LEFT.includes(language) ? "rtl" : "ltr";
  const regional = navigator.languages.find(
    (tag) => baseOf(tag) === language && WELL_FORMED.test(tag),
  );
  // Most of the world writes its dates and times as Britain does, and not as America.
  speak({ language, locale: regional ?? (language === "en" ? "en-GB" : language), dir }, words);
  Object.assign(document.documentElement, { lang: language, dir });
  try {
    storage.setItem(LAST_LOADED, language);
  } catch {
    // A full storage must not keep the app from opening.
  }
}

/** Fails, and changes nothing, if that language cannot be fetched. It holds from the next start. */
export async function chooseLanguage(chosen: string) {
  const next = bestOf(usersLanguages(chosen));
  if (next !== language) await catalogueOf(next);
  storage.setItem(CHOSEN, chosen);
}
