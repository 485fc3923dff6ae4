import { rich, sentences, t } from "../../common/i18n";
import type { Session } from "../model/Session";
import type { UrgentAnnouncement } from "../model/UrgentAnnouncement";
import type { Announcement } from "../model/UrgentNews";
import { FormDialog } from "../ui/FormDialog";
import { bodyIn, UrgentFields } from "./UrgentFields";

export interface Writing {
  announcement: UrgentAnnouncement;
  /** As it was when the form was opened. */
  corrected?: Announcement;
}

type Props = Writing & { session: Session; onClose(): void };

export function UrgentForm({ session, announcement, corrected, onClose }: Props) {
  const now = corrected && session.urgent.find(corrected.event_id);
  const hasEnded = corrected && !now;
  return (
    <FormDialog
      title={t("Urgent announcement")}
      verb={hasEnded ? t("Raise it again") : t("Send to everyone")}
      danger
      onSubmit={(fields) => announcement.send(bodyIn(fields))}
      onClose={onClose}
    >
      <p>
        {sentences(
          now && t("It takes the place of the earlier one, also for those who dismissed that."),
          t(
            "It stays on everyone’s screen until they dismiss it, and notifies even those who have turned notifications off in Harbor.",
          ),
        )}
      </p>
      <UrgentFields body={corrected?.body} />
      {hasEnded && (
        <p class="problem" role="alert">
          {t(
            "This announcement has been ended meanwhile. If you send this, the alarm is back on every screen.",
          )}
        </p>
      )}
      {now && now.body !== corrected.body && (
        <p class="problem" role="alert">
          {rich("It has been corrected meanwhile, and now reads: {text}", { text: now.body })}
        </p>
      )}
      {announcement.isHalfSent.value && (
        <p class="problem">
          {t(
            "The text will be posted even if you cancel, but not as urgent. If you change it and send again, it is corrected.",
          )}
        </p>
      )}
    </FormDialog>
  );
}
