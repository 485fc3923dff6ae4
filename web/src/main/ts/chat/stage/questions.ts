import { useEffect } from "preact/hooks";
import type { Message } from "../model/messages";
import { keepTrying } from "../model/requests";
import type { Room } from "../model/Room";
import { byVotes } from "../rooms/ranking";
import { pollIn } from "./polls";

/** As a reaction by a moderator, or by whoever asked, it marks a question as answered. */
export const ANSWERED = "✅";
/** A vote follows its message, so the counts of all that is loaded are whole. */
export const PAGE = 1_000;
const PAGES_MAX = 20;
const MESSAGES_WANTED = 500;

export const leads = (room: Room, user: string) => room.state.may(user, "redact");

export const marksOn = (room: Room, message: Message) =>
  (message.reactions ?? []).filter(
    ({ sender, content }) =>
      content["m.relates_to"]?.key?.startsWith(ANSWERED) &&
      (sender === message.sender || leads(room, sender)),
  );

export const isAnswered = (room: Room, message: Message) => marksOn(room, message).length > 0;

/** A file without a caption has no `name`, since its text is that. */
const hasWords = ({ file }: Message) => file?.name !== "";

/** The room's messages by their votes, with the answered ones last. */
export function useQuestions(room: Room, reach: "latest" | "all") {
  const { timeline, session } = room;
  const live = session.connection.value === "live";
  useEffect(() => {
    const load = async () => {
      await timeline.refresh();
      if (reach === "all") return timeline.loadAll();
      // In a full hall, most events are votes and joins.
      for (
        let pages = 0;
        pages < PAGES_MAX && room.messages.value.length < MESSAGES_WANTED;
        pages++
      )
        await timeline.loadEarlier(PAGE);
    };
    return live ? keepTrying(load) : undefined;
  }, [live, timeline.stale.value, timeline.gaps.value]);
  return byVotes(room.messages.value.filter((message) => !pollIn(message) && hasWords(message)))
    .map((question) => ({ ...question, answered: isAnswered(room, question.message) }))
    .sort((a, b) => Number(a.answered) - Number(b.answered));
}
