/**
 * A poll is a message of a certain shape, and ballots and closings are reactions. Nodes have the
 * same rules in `Poll.java` and `Tally.java`, and both pass docs/poll-vectors.json.
 */
import type { RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import { type Tags, tagsIn, withoutTags, withTags } from "./tags";

export const POLL = "📊 ";
export const CHOICES_MAX = 9;

/** The ballot that takes a vote back. */
const BLANK = "∅";
const NUMBERS = /^([1-9]\ufe0f?\u20e3)+$/;
const CLOSING = /^🔒(?: (\d{1,5}(?:,\d{1,5})*))?$/u;

export interface Poll extends Omit<Tags, "unnamed"> {
  question: string;
  choices: string[];
}

/** How a result compares with the counts that its closing names. */
export type Drift = "none" | "late" | "missing";

export interface Result {
  /** None while they are hidden. */
  counts?: number[];
  voters: number;
  closed: boolean;
  drift: Drift;
}

const keycapOf = (choice: number) => `${choice + 1}\ufe0f\u20e3`;

export const ballotFor = (chosen: number[]) => chosen.map(keycapOf).join("") || BLANK;

export const closingWith = (counts: number[]) => `🔒 ${counts}`;

export const isClosing = (key: string) => CLOSING.test(key);

/** Whether it has the form of a ballot or a closing, and so has no words in it. */
export const mayAnswerPoll = (key = "") => key === BLANK || NUMBERS.test(key) || isClosing(key);

const linesOf = (question: string, choices: string[]) =>
  [POLL + question, ...choices.map((choice, i) => `${keycapOf(i)} ${choice}`)].join("\n");

export const textOf = (poll: Poll) => withTags(linesOf(poll.question, poll.choices), poll);

/** One that was edited is no poll any more, since its votes were for other words. */
export function pollIn({ text, edit, file }: Message): Poll | undefined {
  if (!text.startsWith(POLL) || edit || file) return undefined;
  const [first, ...lines] = withoutTags(text).split("\n");
  const question = first!.slice(POLL.length);
  const choices = lines.map((line) => line.slice(`${keycapOf(0)} `.length));
  const fits = lines.length >= 2 && lines.length <= CHOICES_MAX;
  return fits && linesOf(question, choices) === withoutTags(text)
    ? { question, choices, ...tagsIn(text) }
    : undefined;
}

/** Undefined if it is no ballot of this poll. Some keyboards leave out the variation selector. */
export function choicesIn(key: string, { choices, max }: Omit<Poll, "talk">): number[] | undefined {
  if (key === BLANK) return [];
  if (!NUMBERS.test(key)) return undefined;
  const chosen = key.match(/\d/g)!.map((digit) => Number(digit) - 1);
  const fits = chosen.every((choice, i) => choice < choices.length && chosen.indexOf(choice) === i);
  return fits && chosen.length <= max ? chosen : undefined;
}

const sum = (counts: number[]) => counts.reduce((all, count) => all + count);

/** Each person's last ballot that is ordered before the first closing, wherever it was cast. */
export function tallyOf(poll: Poll, message: Message, mayClose: (by: RoomEvent) => boolean) {
  const ballots = new Map<string, number[]>();
  let closing: RegExpExecArray | null = null;
  for (const reaction of message.reactions ?? []) {
    const { sender, content } = reaction;
    const key = content["m.relates_to"]?.key ?? "";
    const chosen = choicesIn(key, poll);
    if (chosen?.length) ballots.set(sender, chosen);
    else if (chosen) ballots.delete(sender);
    else if (isClosing(key) && mayClose(reaction)) closing = CLOSING.exec(key);
    if (closing) break;
  }
  const counts = poll.choices.map(() => 0);
  for (const chosen of ballots.values()) for (const choice of chosen) counts[choice]!++;
  const named = closing?.[1] ?? `${counts}`;
  const isShort = sum(counts) < sum(named.split(",").map(Number));
  const drift: Drift = named === `${counts}` ? "none" : isShort ? "missing" : "late";
  return { ballots, counts, voters: ballots.size, closed: !!closing, drift };
}
