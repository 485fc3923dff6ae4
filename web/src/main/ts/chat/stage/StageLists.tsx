import type { ComponentChildren } from "preact";
import { dotted, numeral, t } from "../../common/i18n";
import { toggleReaction } from "../conversation/Reactions";
import { verdictOf } from "../model/events";
import type { Room } from "../model/Room";
import { isDecision } from "./chairs";
import { mark, takeDown } from "./marks";
import { ownVoteOn } from "./ownVote";
import { PollMessage, PollView } from "./Poll";
import { pollIn } from "./polls";
import { QUESTION, tagsIn, withoutTags } from "./tags";
import {
  holdsAllVotesOn,
  type Item,
  type Question,
  type Stage,
  type StagePoll,
  type Status,
} from "./useStage";

/** A vote is this reaction, so that it can be cast from any Matrix client. */
const VOTE = "👍";

const headings = (): Record<Status, string> => ({
  up: t("Being answered"),
  approved: t("Approved"),
  waiting: t("Waiting for the chair"),
  answered: t("Answered"),
  aside: t("Set aside", {}, "status of a question"),
});

interface Props {
  room: Room;
  stage: Stage;
}

/** The outbox would take the second half of a double tap for a change of mind. */
const Deed = ({ act, children }: { act(): unknown; children: ComponentChildren }) => (
  <button type="button" class="pill" onClick={(event) => event.detail < 2 && act()}>
    {children}
  </button>
);

const isMarkUnsent = (room: Room, { event_id }: Item) =>
  ownVoteOn(room, { id: event_id }, isDecision).unsent.length > 0;

/** A chair must see all that her screen shows, whomever she has blocked. */
const isListed = (room: Room, stage: Stage, { sender, status }: Item) =>
  !room.session.screening.hidesWordsOf(sender) ||
  (stage.is_chair && (status === "up" || status === "approved"));

/** The user's reactions that the page has loaded, which may be later than the node's last answer. */
function ownReactionsTo(room: Room, id: string) {
  const own = room.timeline.events.value.filter(({ sender }) => sender === room.session.user);
  const deleted = own.map(({ redacts }) => redacts);
  const reactions = own.filter(
    (each) =>
      each.content["m.relates_to"]?.event_id === id &&
      !deleted.includes(each.event_id) &&
      !verdictOf(each),
  );
  return { reactions, deleted };
}

/** The one that is up goes above the questions, and the others below. */
export function Polls({ room, stage, areUp }: Props & { areUp: boolean }) {
  const polls = stage.polls.filter(
    (poll) => (poll.status === "up") === areUp && isListed(room, stage, poll),
  );
  if (polls.length === 0) return null;
  const mayMark = stage.is_chair && room.mayPost.value;
  const putUp = (poll: StagePoll) => {
    takeDown(room, stage, "polls");
    mark(room, poll, "up");
  };
  return (
    <ul class="rows" aria-label={t("Polls")}>
      {polls.map((poll) => (
        <li key={poll.event_id} class={`stage-part ${poll.status}`}>
          <ListedPoll room={room} listed={poll} />
          {isMarkUnsent(room, poll) && <p class="quiet">{t("Not sent yet.")}</p>}
          {mayMark && (
            <div class="stage-buttons">
              <Deed act={() => (poll.status === "up" ? mark(room, poll, "aside") : putUp(poll))}>
                {poll.status === "up" ? t("Take off the screen") : t("Put up")}
              </Deed>
            </div>
          )}
        </li>
      ))}
    </ul>
  );
}

/** The page counts the votes as they come, if it is sure to have them all. */
function ListedPoll({ room, listed }: { room: Room; listed: StagePoll }) {
  const { event_id: id, own, may_close } = listed;
  const message = holdsAllVotesOn(room, id) ? room.message(id) : undefined;
  const poll = message && pollIn(message);
  if (poll) return <PollMessage room={room} message={message} poll={poll} />;
  const target = { id, ...ownReactionsTo(room, id) };
  return (
    <PollView
      room={room}
      target={target}
      poll={listed}
      result={listed}
      counted={own}
      mayClose={may_close}
    />
  );
}

export function Questions({ room, stage, talk }: Props & { talk: string }) {
  const listed = stage.questions.filter((each) => isListed(room, stage, each));
  const unsent = room.outgoing.value.flatMap(({ deed, eventId }) =>
    !eventId &&
    deed.kind === "post" &&
    deed.text.startsWith(QUESTION) &&
    tagsIn(deed.text).talk === talk
      ? withoutTags(deed.text)
      : [],
  );
  return (
    <>
      {unsent.map((text) => (
        <div class="stage-part">
          <p dir="auto">{text}</p>
          <p class="quiet">{t("Not sent yet.")}</p>
        </div>
      ))}
      {Object.entries(headings()).map(([status, heading]) => {
        const questions = listed.filter((each) => each.status === status);
        return (
          questions.length > 0 && (
            <section key={status} aria-label={heading}>
              <div class="stage-part">
                <h2>{heading}</h2>
              </div>
              <ol class="rows">
                {questions.map((each) => (
                  <QuestionRow key={each.event_id} room={room} stage={stage} question={each} />
                ))}
              </ol>
            </section>
          )
        );
      })}
      {listed.length + unsent.length === 0 && <p class="footnote">{t("No questions yet")}</p>}
      {stage.unlisted > 0 && (
        <p class="footnote">{t("Not listed: {count, number} more.", { count: stage.unlisted })}</p>
      )}
    </>
  );
}

function QuestionRow({ room, stage, question }: Props & { question: Question }) {
  const { event_id: id, status, text, approved_text, name, votes, own_votes = [] } = question;
  const content = { "m.relates_to": { key: VOTE } };
  const sender = room.session.user;
  const { reactions, deleted } = ownReactionsTo(room, id);
  const earlier = own_votes
    .filter((vote) => !deleted.includes(vote) && !room.timeline.get(vote))
    .map((event_id) => ({ event_id, sender, content }));
  const target = { id, reactions: [...earlier, ...reactions] };
  // What waits in the outbox is shown as if it had gone.
  const { sent, unsent, isTakenBack, warning } = ownVoteOn(room, target, (key) => key === VOTE);
  const hasVoted = unsent.length > 0 || (sent.length > 0 && !isTakenBack);
  return (
    <li class={`stage-part question ${status}`}>
      <p dir="auto">{text}</p>
      {approved_text !== undefined && (
        <p class="quiet">{t("Edited. The screen still has: {text}", { text: approved_text })}</p>
      )}
      <p class="quiet">
        {dotted(
          name,
          question.is_unnamed && t("No name on the screen"),
          warning,
          isMarkUnsent(room, question) && t("Not sent yet."),
        )}
      </p>
      <div class="stage-buttons">
        <button
          type="button"
          class={hasVoted ? "pill primary" : "pill"}
          title={t("Vote")}
          aria-pressed={hasVoted}
          disabled={!room.mayPost.value}
          onClick={(event) => event.detail < 2 && toggleReaction(room, target, VOTE)}
        >
          {VOTE} {numeral(votes - Math.sign(own_votes.length) + Number(hasVoted))}
        </button>
        {stage.is_chair && room.mayPost.value && (
          <ChairsButtons room={room} stage={stage} question={question} />
        )}
      </div>
    </li>
  );
}

function ChairsButtons({ room, stage, question }: Props & { question: Question }) {
  const { status, version, approved_version = version } = question;
  const isApproved = status === "up" || status === "approved";
  const putUp = () => {
    takeDown(room, stage, "questions");
    mark(room, question, "up", approved_version);
  };
  return (
    <>
      {(!isApproved || approved_version !== version) && (
        <Deed act={() => mark(room, question, status === "up" ? "up" : "approved", version)}>
          {t("Approve")}
        </Deed>
      )}
      {status === "approved" && <Deed act={putUp}>{t("Put up")}</Deed>}
      {isApproved && <Deed act={() => mark(room, question, "answered")}>{t("Answered")}</Deed>}
      {(isApproved || status === "waiting") && (
        <Deed act={() => mark(room, question, "aside")}>{t("Set aside")}</Deed>
      )}
    </>
  );
}
