import { t } from "../../common/i18n";
import { notStored } from "../model/requests";
import type { Room } from "../model/Room";
import { FormDialog, mustShow } from "../ui/FormDialog";
import { QUESTION, withTags } from "./tags";

/** A node lists and projects no more of a question. */
const LETTERS_MAX = 300;

export function Ask({ room, talk, onClose }: { room: Room; talk: string; onClose(): void }) {
  const send = async (fields: Record<string, string>) => {
    const words = mustShow(fields.words, t("The question needs something that can be seen."));
    const line = `${QUESTION} ${words.replace(/\s+/g, " ")}`;
    const text = withTags(line, { talk, unnamed: !!fields.unnamed });
    if (!(await room.send({ kind: "post", text }))) throw notStored();
  };
  return (
    <FormDialog title={t("Ask a question")} verb={t("Ask")} onSubmit={send} onClose={onClose}>
      <label class="field">
        {t("Question")}
        <textarea name="words" dir="auto" rows={3} maxLength={LETTERS_MAX} required />
      </label>
      <label class="choice">
        <input type="checkbox" name="unnamed" />
        {t("Leave my name off the screen")}
      </label>
      <p class="quiet">
        {t("It is not secret: it is signed with your badge, and shows in the room with your name.")}
      </p>
    </FormDialog>
  );
}
