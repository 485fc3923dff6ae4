/** Finds the names after `@` in a text. Android's `Mentions` follows the same rules. */
import { firstFrom } from "../model/events";
import { areOneWord, letterAt, letterBefore } from "./scripts";

export interface Named {
  user: string;
  name: string;
}

export interface Mention {
  /** Where its `@` is. */
  from: number;
  to: number;
  /** Several, if namesakes are written without their badges' numbers. */
  users: string[];
}

const AT = /[@＠]/g;
/** So that a name of nothing else cannot have a text of nothing else read 64 times. */
const ATS_IN_NAME_MAX = 2;
/** What a node adds to a name that could be taken for another. */
export const BADGE_NUMBER = / \(u\d+\)$/;

/** Keyboards differ in their apostrophes, widths and ways to write an accent. */
export const folded = (text: string) =>
  text
    .replace(/[‘’ʼ´`]/g, "'")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/ς/g, "σ");

/** An `@` inside a word is that of an e-mail address. */
const beginsName = (text: string, at: number) =>
  !areOneWord(letterBefore(text, at), letterAt(text, at + 1) || "a");

/** How many names the text may have. */
export const namesBegunIn = (text: string) =>
  [...text.matchAll(/[@＠]\S/g)].filter(({ index }) => beginsName(text, index)).length;

/** Some people, by their names and ids. */
export class NameIndex {
  private readonly users = new Map<string, string[]>();
  private readonly forms: string[];

  constructor(people: Iterable<Named>) {
    const namesakes = new Map<string, string[]>();
    const add = (to: Map<string, string[]>, form: string, user: string) =>
      to.get(folded(form))?.push(user) ?? to.set(folded(form), [user]);
    for (const { user, name } of people) {
      add(this.users, user.slice(1), user);
      add(this.users, name, user);
      if (BADGE_NUMBER.test(name)) add(namesakes, name.replace(BADGE_NUMBER, ""), user);
    }
    for (const [form, users] of namesakes) if (!this.users.has(form)) this.users.set(form, users);
    this.forms = [...this.users.keys()].sort();
  }

  /** At each `@`, the longest name that ends where a word can. */
  mentionsIn(text: string): Mention[] {
    const mentions: Mention[] = [];
    let done = 0;
    for (const { index } of text.matchAll(AT)) {
      const mention = index >= done && beginsName(text, index) && this.longestAt(text, index);
      if (!mention) continue;
      mentions.push(mention);
      done = mention.to;
    }
    return mentions;
  }

  private longestAt(text: string, from: number): Mention | undefined {
    let longest: Mention | undefined;
    for (
      let [to, form, ats] = [from + 1, "", 0];
      to < text.length && this.hasFormBeginning(form);
    ) {
      const letter = letterAt(text, to);
      if ("@＠".includes(letter) && ++ats > ATS_IN_NAME_MAX) break;
      to += letter.length;
      form += folded(letter);
      const users = this.users.get(form);
      if (users && !areOneWord(letter, letterAt(text, to))) longest = { from, to, users };
    }
    return longest;
  }

  private hasFormBeginning(start: string): boolean {
    return this.forms[firstFrom(this.forms, start, (form) => form)]?.startsWith(start) === true;
  }
}

/** The start of a name that is being typed before the caret: where its `@` is, and what follows. */
export function mentionBegun(beforeCaret: string): { at: number; typed: string } | undefined {
  const match = /[@＠]((?:[^\s@＠][^\n@＠]{0,63})?)$/.exec(beforeCaret);
  return match && beginsName(beforeCaret, match.index)
    ? { at: match.index, typed: match[1]! }
    : undefined;
}
