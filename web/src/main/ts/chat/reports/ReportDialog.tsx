import { sentences, t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { FormDialog } from "../ui/FormDialog";
import { hrefOf } from "../ui/route";
import { file } from "./filing";

interface Props {
  room: Room;
  user: string;
  /** The message, unless it is about the person. */
  event?: string;
  onClose(): void;
}

export function ReportDialog({ room, user, event, onClose }: Props) {
  const name = room.state.roll.nameOf(user);
  const send = async ({ reason = "" }: Record<string, string>) => {
    const id = await file(room.session, {
      subject: user,
      room: event && room.id,
      event,
      reason: reason.trim(),
    });
    // There its marks say how far it has come.
    location.hash = hrefOf("room", id);
  };
  return (
    <FormDialog
      title={event ? t("Report this message?") : t("Report {name}?", { name })}
      verb={t("Send report")}
      onSubmit={send}
      onClose={onClose}
    >
      <p>
        {sentences(
          t(
            "Only the organisers can read your report, and they can answer you. {name} is not told.",
            { name },
          ),
          event &&
            room.readers.isSealed.value &&
            t("They will see this message and its edits, and nothing else that was said here."),
        )}
      </p>
      <label class="field">
        {t("What happened?")}
        <textarea name="reason" rows={4} maxLength={2000} required={!event} dir="auto" />
      </label>
      <p class="quiet">
        {t("If you are in danger, go to the staff or call the emergency number now.")}
      </p>
    </FormDialog>
  );
}
