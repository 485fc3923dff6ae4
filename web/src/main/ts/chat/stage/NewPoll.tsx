import { t } from "../../common/i18n";
import { lettersTooMany } from "../model/Draft";
import { notStored } from "../model/requests";
import type { Room } from "../model/Room";
import { isBlank } from "../text/scripts";
import { FormDialog, Mistake, mustShow } from "../ui/FormDialog";
import { isChair } from "./chairs";
import { takeDown } from "./marks";
import { CHOICES_MAX, textOf } from "./polls";
import { type Stage, useStage } from "./useStage";

interface Props {
  room: Room;
  /** Empty for the room as a whole. */
  talk: string;
  /** If the caller follows it already. */
  stage?: Stage;
  onSent?(): void;
  onClose(): void;
}

export function NewPoll({ room, talk, stage: given, onSent, onClose }: Props) {
  const hasStage = !room.state.saysSealed && isChair(room, talk, room.session.user);
  const { stage = given } = useStage(room, talk, hasStage && !given);
  const send = async (fields: Record<string, string>) => {
    const question = mustShow(fields.question, t("The question needs something that can be seen."));
    const choices = fields
      .choices!.split("\n")
      .flatMap((line) => (isBlank(line) ? [] : line.trim()));
    if (choices.length < 2 || choices.length > CHOICES_MAX)
      throw new Mistake(t("A poll has 2 to {max, number} choices.", { max: CHOICES_MAX }));
    const max = Math.min(Number(fields.max), choices.length);
    const text = textOf({ question, choices, talk, max, hidden: !!fields.hidden });
    if (lettersTooMany(text) > 0) throw new Mistake(t("That is too long."));
    takeDown(room, stage, "polls");
    if (!(await room.send({ kind: "post", text }))) throw notStored();
    onSent?.();
  };
  return (
    <FormDialog title={t("New poll")} verb={t("Ask")} onSubmit={send} onClose={onClose}>
      <label class="field">
        {t("Question")}
        <input name="question" dir="auto" autocomplete="off" required />
      </label>
      <label class="field">
        {t("Choices, one on each line")}
        <textarea name="choices" dir="auto" rows={4} required />
      </label>
      <label class="field">
        {t("How many each person may pick")}
        <input name="max" type="number" min={1} max={CHOICES_MAX} defaultValue="1" required />
      </label>
      <label class="choice">
        <input type="checkbox" name="hidden" />
        {t("Hide the result until the poll is closed")}
      </label>
    </FormDialog>
  );
}
