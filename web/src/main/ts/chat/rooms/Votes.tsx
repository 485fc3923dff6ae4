import { dotted, numeral, t } from "../../common/i18n";
import { attempt, toggleReaction } from "../conversation/Reactions";
import { Text } from "../conversation/Text";
import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import { ownVoteOn } from "../stage/ownVote";
import { ANSWERED, leads, marksOn, PAGE, useQuestions } from "../stage/questions";
import { ActionButton } from "../ui/ActionButton";
import { Bar, Blank, IconLink } from "../ui/Pane";
import { hrefOf } from "../ui/route";
import { briefTime } from "../ui/words";
import { VOTE } from "./ranking";

const SHOWN_MAX = 100;

const isVote = (key: string) => key.startsWith(VOTE);

/** What waits in the outbox is shown as if it had gone. */
function VoteButton({
  room,
  message,
  voters,
}: {
  room: Room;
  message: Message;
  voters: Set<string>;
}) {
  const { sent, unsent, isTakenBack } = ownVoteOn(room, message, isVote);
  const hasVoted = unsent.length > 0 || (sent.length > 0 && !isTakenBack);
  return (
    <button
      type="button"
      class={hasVoted ? "pill primary" : "pill"}
      title={t("Vote")}
      aria-pressed={hasVoted}
      disabled={!room.mayPost.value}
      onClick={(event) => event.detail < 2 && toggleReaction(room, message, VOTE)}
    >
      {VOTE} {numeral(voters.size - Number(voters.has(room.session.user)) + Number(hasVoted))}
    </button>
  );
}

/** A room's messages with the most votes first, as questions for a speaker. */
export function Votes({ room }: { room: Room }) {
  const { timeline, session, state } = room;
  const ranked = useQuestions(room, "latest").slice(0, SHOWN_MAX);
  const toggleAnswered = (message: Message) => {
    const marks = marksOn(room, message);
    if (marks.length === 0) attempt(room, { kind: "react", key: ANSWERED, target: message.id });
    for (const { event_id } of marks) attempt(room, { kind: "redact", target: event_id });
  };
  // Whoever asked cannot take a moderator's mark away.
  const mayMark = (message: Message) =>
    leads(room, session.user) ||
    [message, ...marksOn(room, message)].every(({ sender }) => sender === session.user);
  return (
    <section class="pane" aria-label={t("By votes")}>
      <Bar up={hrefOf("room", room.id)}>
        <h1 class="lines">{t("By votes")}</h1>
        <IconLink
          icon="screen"
          label={t("Projector")}
          href={hrefOf("room", room.id, "projector")}
        />
      </Bar>
      <div class="scroll">
        <div class="column">
          {ranked.length === 0 && (
            <Blank icon="votes" title={t("No questions yet")}>
              <p>
                {t("Ask in the room. The messages with the most {emoji} come first here.", {
                  emoji: VOTE,
                })}
              </p>
            </Blank>
          )}
          <ol class="rows" aria-label={t("Questions")}>
            {ranked.map(({ message, voters, answered }) => (
              <li key={message.id} class={answered ? "row question answered" : "row question"}>
                <VoteButton room={room} message={message} voters={voters} />
                <div class="lines">
                  <Text room={room} {...message} />
                  <span class="preview">
                    <bdi>{state.nameOf(message.sender)}</bdi> ·{" "}
                    {dotted(
                      briefTime(message.time),
                      message.edit && t("edited"),
                      answered && t("Answered"),
                    )}
                  </span>
                  <small class="quiet">{ownVoteOn(room, message, isVote).warning}</small>
                </div>
                {mayMark(message) && room.mayPost.value && (
                  <button type="button" class="pill" onClick={() => toggleAnswered(message)}>
                    {answered ? t("Reopen") : t("Answered")}
                  </button>
                )}
              </li>
            ))}
          </ol>
          {timeline.waitsForNode.value && (
            <p class="footnote">{t("Earlier messages have yet to reach this device.")}</p>
          )}
          {timeline.hasEarlier && (
            <div class="footnote">
              <ActionButton class="pill" act={() => timeline.loadEarlier(PAGE)}>
                {t("Include earlier messages")}
              </ActionButton>
            </div>
          )}
        </div>
      </div>
    </section>
  );
}
