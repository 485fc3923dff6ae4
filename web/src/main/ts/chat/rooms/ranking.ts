import { isReadable, type Message } from "../model/messages";

/** A vote is this reaction, so that it can be cast from any Matrix client. */
export const VOTE = "👍";

/** The most voters first, and among equals the latest. Each person counts once, in any skin tone. */
export function byVotes(messages: readonly Message[]): { message: Message; voters: Set<string> }[] {
  return messages
    .filter(isReadable)
    .reverse()
    .map((message) => {
      const votes = message.reactions?.filter(({ content }) =>
        content["m.relates_to"]?.key?.startsWith(VOTE),
      );
      return { message, voters: new Set(votes?.map((vote) => vote.sender)) };
    })
    .sort((a, b) => b.voters.size - a.voters.size);
}
