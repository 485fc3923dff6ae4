import { useState } from "preact/hooks";
import { numeral, sentences, t } from "../../common/i18n";
import { attempt } from "../conversation/Reactions";
import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import { FormDialog } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { isByChair, isChair } from "./chairs";
import { ownVoteOn, type Target, uncountedVoteInWords } from "./ownVote";
import { ballotFor, choicesIn, closingWith, type Poll, type Result, tallyOf } from "./polls";
import { resultInWords } from "./resultInWords";

/** In the conversation, where the page counts the votes by itself. */
export function PollMessage({ room, message, poll }: { room: Room; message: Message; poll: Poll }) {
  const { user } = room.session;
  const mayClose = user === message.sender || isChair(room, poll.talk, user);
  const tally = tallyOf(
    poll,
    message,
    (by) => by.sender === message.sender || isByChair(room, poll.talk, by),
  );
  const isPartial = !room.timeline.covers(message.order);
  const isHidden = isPartial || (poll.hidden && !tally.closed && !mayClose);
  return (
    <PollView
      room={room}
      target={message}
      poll={poll}
      result={isHidden ? { ...tally, counts: undefined } : tally}
      counted={tally.ballots.get(user) ?? []}
      mayClose={mayClose && !isPartial}
      isPartial={isPartial}
    />
  );
}

interface Props {
  room: Room;
  target: Target;
  poll: Omit<Poll, "talk">;
  result: Result;
  /** The user's choices in that result. */
  counted: number[];
  mayClose: boolean;
  /** The page may lack votes, so it gives no count. */
  isPartial?: boolean;
}

export function PollView({ room, target, poll, result, counted, mayClose, isPartial }: Props) {
  const [isClosing, setClosing] = useState(false);
  const own = ownVoteOn(room, target, (key) => !!choicesIn(key, poll));
  // A ballot that is in the outbox, or later than the result, is shown as if it had been counted.
  const chosen = own.lastKey && !result.closed ? choicesIn(own.lastKey, poll)! : counted;
  const voters = result.voters - Math.sign(counted.length) + Math.sign(chosen.length);
  const isOpen = !result.closed && room.mayPost.value;
  const react = (key: string) => attempt(room, { kind: "react", key, target: target.id });
  const toggle = async (choice: number) => {
    const others = poll.max > 1 ? chosen.filter((each) => each !== choice) : [];
    for (const { id } of own.unsent) await room.session.outbox.cancel(id);
    react(ballotFor(chosen.includes(choice) ? others : [...others, choice].sort()));
  };
  return (
    <div class="poll" role="group" aria-label={t("Poll")}>
      <strong dir="auto">{poll.question}</strong>
      {poll.choices.map((words, choice) => {
        const isChosen = chosen.includes(choice);
        const count = (result.counts?.[choice] ?? 0) - +counted.includes(choice) + +isChosen;
        return (
          <button
            aria-pressed={isChosen}
            disabled={!isOpen || (poll.max > 1 && !isChosen && chosen.length >= poll.max)}
            style={{ "--share": `${result.counts ? (100 * count) / (voters || 1) : 0}%` }}
            // The second half of a double tap would take the vote back.
            onClick={(event) => event.detail < 2 && toggle(choice)}
          >
            <bdi>{words}</bdi> {isChosen && <Icon name="check" size={16} />}
            {result.counts && <span>{numeral(count)}</span>}
          </button>
        );
      })}
      <span class="quiet">
        {sentences(
          !isPartial && resultInWords(poll, { ...result, voters }),
          result.closed
            ? !isPartial && uncountedVoteInWords(own, poll, counted)
            : own.warning || t("Votes are not secret."),
        )}
      </span>
      {isOpen && mayClose && (
        <button class="pill" onClick={() => setClosing(true)}>
          {t("Close the poll")}
        </button>
      )}
      {isClosing && (
        <FormDialog
          title={t("Close the poll")}
          verb={t("Close the poll")}
          onSubmit={() => react(closingWith(result.counts!))}
          onClose={() => setClosing(false)}
        >
          <p>{t("Later votes will not count, and everyone sees the result.")}</p>
        </FormDialog>
      )}
    </div>
  );
}
