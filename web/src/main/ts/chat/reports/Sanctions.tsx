import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import { consequenceOfBan } from "../members/deeds";
import { VenueBan } from "../members/VenueBan";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import { SEEN } from "../model/requests";
import { ErasePerson } from "../staff/ErasePerson";
import { ActionButton } from "../ui/ActionButton";
import { FormDialog } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";
import { toast } from "../ui/Toasts";
import type { Report } from "./report";

interface Props {
  /** The report's own. */
  room: Room;
  report: Report;
  name: string;
  /** Whether it happened in a room in which an organiser has every right. */
  isPublic: boolean;
}

/** What an organiser can do about a report. */
export function Sanctions({
  room,
  report: { subject, room: scene = "", event },
  name,
  isPublic,
}: Props) {
  const { session } = room;
  const asking = useSignal<"room" | "ban" | "erase" | undefined>(undefined);
  const close = () => (asking.value = undefined);
  const inScene = (act: () => Promise<unknown>, outcome: string) => async () => {
    await session.request("POST", roomPath(scene, "join"), {});
    await act();
    toast(outcome);
  };
  const remove = () =>
    session.request("PUT", roomPath(scene, "redact", event!, `report-${event!.slice(1)}`), {});
  const ban = () =>
    session.request("POST", roomPath(scene, "ban"), {
      user_id: subject,
      [SEEN]: session.room(scene)?.seenOf(subject) ?? [],
    });
  return (
    <>
      {isPublic && event && (
        <ActionButton class="action danger" act={inScene(remove, t("The message is deleted."))}>
          <Icon name="trash" /> {t("Delete the message")}
        </ActionButton>
      )}
      {isPublic && (
        <button type="button" class="action danger" onClick={() => (asking.value = "room")}>
          <Icon name="ban" /> {t("Ban from the room")}
        </button>
      )}
      <button type="button" class="action danger" onClick={() => (asking.value = "ban")}>
        <Icon name="shield" /> {t("Ban from the venue")}
      </button>
      <button type="button" class="action danger" onClick={() => (asking.value = "erase")}>
        <Icon name="trash" /> {t("Erase this person")}
      </button>
      {asking.value === "room" && (
        <FormDialog
          title={t("Ban {name} from that room?", { name })}
          verb={t("Ban")}
          danger
          onSubmit={inScene(ban, t("{name} is banned from that room.", { name }))}
          onClose={close}
        >
          <p>{consequenceOfBan()}</p>
        </FormDialog>
      )}
      {asking.value === "ban" && (
        <VenueBan room={room} user={subject} name={name} onClose={close} />
      )}
      {asking.value === "erase" && (
        <ErasePerson session={session} user={subject} name={name} onClose={close} />
      )}
    </>
  );
}
