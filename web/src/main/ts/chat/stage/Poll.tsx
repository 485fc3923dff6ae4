import { attempt } from "../conversation/Reactions";
import { lettersTooMany } from "../model/Draft";
import type { Message } from "../model/messages";
import { notStored } from "../model/requests";
import type { Room } from "../model/Room";
import { isBlank } from "../text/scripts";
import { FormDialog, Mistake, mustShow } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { counted } from "../ui/words";
import { choiceOf, CHOICES_MAX, type Poll, textOf, voteFor, votesIn } from "./polls";

export function PollView({ room, message, poll }: { room: Room; message: Message; poll: Poll }) {
  const { user, outbox } = room.session;
  const own = (message.reactions ?? []).filter(
    ({ sender, content }) => sender === user && choiceOf(content["m.relates_to"]?.key) >= 0,
  );
  const votes = votesIn(message, poll);
  // What waits in the outbox is shown as if it had gone.
  const unsent: string[] = [];
  for (const { id, deed, refusal } of room.outgoing.value) {
    if (refusal) continue;
    if (deed.kind === "redact" && own.some((each) => each.event_id === deed.target))
      votes.delete(user);
    if (deed.kind !== "react" || deed.target !== message.id || choiceOf(deed.key) < 0) continue;
    votes.set(user, choiceOf(deed.key));
    unsent.push(id);
  }
  const vote = async (choice: number) => {
    for (const id of unsent) await outbox.cancel(id);
    for (const { event_id } of own) attempt(room, { kind: "redact", target: event_id });
    if (choice !== votes.get(user))
      attempt(room, { kind: "react", key: voteFor(choice), target: message.id });
  };
  return (
    <div class="poll" role="group" aria-label="Poll">
      <strong dir="auto">{poll.question}</strong>
      {poll.choices.map((words, choice) => {
        const count = [...votes.values()].filter((each) => each === choice).length;
        return (
          <button
            aria-pressed={votes.get(user) === choice}
            disabled={!room.mayPost.value}
            style={{ "--share": `${(100 * count) / (votes.size || 1)}%` }}
            onClick={() => vote(choice)}
          >
            <bdi>{words}</bdi> {votes.get(user) === choice && <Icon name="check" size={16} />}
            <span>{count}</span>
          </button>
        );
      })}
      <span class="quiet">
        {counted(votes.size, "vote")}.{" "}
        {unsent.length > 0 ? "Yours is not sent yet." : "Votes are not secret."}
      </span>
    </div>
  );
}

export function NewPoll(props: { room: Room; onSent(): void; onClose(): void }) {
  const send = async (fields: Record<string, string>) => {
    const question = mustShow(fields.question, "The question");
    const choices = fields
      .choices!.split("\n")
      .flatMap((line) => (isBlank(line) ? [] : line.trim()));
    if (choices.length < 2 || choices.length > CHOICES_MAX)
      throw new Mistake(`A poll has 2 to ${CHOICES_MAX} choices.`);
    const text = textOf({ question, choices });
    if (lettersTooMany(text) > 0) throw new Mistake("That is too long.");
    if (!(await props.room.send({ kind: "post", text }))) throw notStored();
    props.onSent();
  };
  return (
    <FormDialog title="New poll" verb="Ask" onSubmit={send} onClose={props.onClose}>
      <label class="field">
        Question
        <input name="question" dir="auto" autocomplete="off" required />
      </label>
      <label class="field">
        Choices, one on each line
        <textarea name="choices" dir="auto" rows={4} required />
      </label>
    </FormDialog>
  );
}
