/** A poll is a message of a certain shape, and a vote is a reaction. So any Matrix client has both. */
import type { Message } from "../model/messages";

const MARK = "📊 ";
export const CHOICES_MAX = 9;

export const voteFor = (choice: number) => `${choice + 1}\ufe0f\u20e3`;

export interface Poll {
  question: string;
  choices: string[];
}

export const textOf = ({ question, choices }: Poll) =>
  [MARK + question, ...choices.map((choice, i) => `${voteFor(i)} ${choice}`)].join("\n");

/** One that was edited is no poll any more, since its votes were for other words. */
export function pollIn({ text, edit, file }: Message): Poll | undefined {
  if (!text.startsWith(MARK) || edit || file) return undefined;
  const [first, ...lines] = text.split("\n");
  const poll = {
    question: first!.slice(MARK.length),
    choices: lines.map((line) => line.slice(`${voteFor(0)} `.length)),
  };
  const fits = lines.length >= 2 && lines.length <= CHOICES_MAX && textOf(poll) === text;
  return fits ? poll : undefined;
}

/** The choice that a reaction stands for, or -1. Some keyboards leave out the variation selector. */
export const choiceOf = (key = "") => (/^[1-9]\ufe0f?\u20e3$/.test(key) ? parseInt(key) - 1 : -1);

/** Each person's last vote, on whichever device and whichever side of a split it was cast. */
export function votesIn(message: Message, { choices }: Poll): Map<string, number> {
  const votes = new Map<string, number>();
  for (const { sender, content } of message.reactions ?? []) {
    const choice = choiceOf(content["m.relates_to"]?.key);
    if (choice >= 0 && choice < choices.length) votes.set(sender, choice);
  }
  return votes;
}
