import { numeral, t } from "../../common/i18n";
import { attempt } from "../conversation/Reactions";
import { lettersTooMany } from "../model/Draft";
import type { Message } from "../model/messages";
import { notStored } from "../model/requests";
import type { Room } from "../model/Room";
import { isBlank } from "../text/scripts";
import { FormDialog, Mistake, mustShow } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { ownVoteOn } from "./ownVote";
import { choiceOf, CHOICES_MAX, type Poll, textOf, voteFor, votesIn } from "./polls";

export function PollView({ room, message, poll }: { room: Room; message: Message; poll: Poll }) {
  const { user, outbox } = room.session;
  const own = ownVoteOn(room, message, (key) => choiceOf(key) >= 0);
  const votes = votesIn(message, poll);
  // What waits in the outbox is shown as if it had gone.
  if (own.isTakenBack) votes.delete(user);
  for (const { key } of own.unsent) votes.set(user, choiceOf(key));
  const vote = async (choice: number) => {
    for (const { id } of own.unsent) await outbox.cancel(id);
    for (const target of own.sent) attempt(room, { kind: "redact", target });
    if (choice !== votes.get(user))
      attempt(room, { kind: "react", key: voteFor(choice), target: message.id });
  };
  return (
    <div
      class="poll"
      role="group"
      aria-label={t("Poll")}
      style={{ "--choices": `${poll.choices.length}` }}
    >
      <strong dir="auto">{poll.question}</strong>
      {poll.choices.map((words, choice) => {
        const count = [...votes.values()].filter((each) => each === choice).length;
        return (
          <button
            aria-pressed={votes.get(user) === choice}
            disabled={!room.mayPost.value}
            style={{ "--share": `${(100 * count) / (votes.size || 1)}%` }}
            // The second half of a double tap would take the vote back.
            onClick={(event) => event.detail < 2 && vote(choice)}
          >
            <bdi>{words}</bdi> {votes.get(user) === choice && <Icon name="check" size={16} />}
            <span>{numeral(count)}</span>
          </button>
        );
      })}
      <span class="quiet">
        {t("{count, plural, one {# vote} other {# votes}}.", { count: votes.size })}{" "}
        {own.warning || t("Votes are not secret.")}
      </span>
    </div>
  );
}

export function NewPoll(props: { room: Room; onSent(): void; onClose(): void }) {
  const send = async (fields: Record<string, string>) => {
    const question = mustShow(fields.question, t("The question needs something that can be seen."));
    const choices = fields
      .choices!.split("\n")
      .flatMap((line) => (isBlank(line) ? [] : line.trim()));
    if (choices.length < 2 || choices.length > CHOICES_MAX)
      throw new Mistake(t("A poll has 2 to {max, number} choices.", { max: CHOICES_MAX }));
    const text = textOf({ question, choices });
    if (lettersTooMany(text) > 0) throw new Mistake(t("That is too long."));
    if (!(await props.room.send({ kind: "post", text }))) throw notStored();
    props.onSent();
  };
  return (
    <FormDialog title={t("New poll")} verb={t("Ask")} onSubmit={send} onClose={props.onClose}>
      <label class="field">
        {t("Question")}
        <input name="question" dir="auto" autocomplete="off" required />
      </label>
      <label class="field">
        {t("Choices, one on each line")}
        <textarea name="choices" dir="auto" rows={4} required />
      </label>
    </FormDialog>
  );
}
