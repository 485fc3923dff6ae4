import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import { isAnnouncements } from "../model/Room";
import type { Session } from "../model/Session";
import { FormDialog } from "../ui/FormDialog";
import { Icon } from "../ui/Icon";

/** The keys and the usual values are those of `HouseRules.java`. */
const limits = () => [
  { key: "messages-per-minute", usual: "60", label: t("Messages in a minute") },
  { key: "rooms-per-hour", usual: "30", label: t("New rooms and conversations in an hour") },
];
const OFF = "off";

/** Lets an organiser change how much each attendee may send. */
export function SendLimits({ session }: { session: Session }) {
  const isOpen = useSignal(false);
  const room = session.rooms.value.find(isAnnouncements);
  if (!room?.state.roll.isStaff(session.user)) return null;
  const all = limits().map((each) => ({
    ...each,
    now: room.state.setting(each.key) || each.usual,
  }));
  const save = async (fields: Record<string, string>) => {
    for (const { key, now } of all) {
      const value = fields[key] ? String(Number(fields[key])) : OFF;
      const path = roomPath(room.id, "state", "chat.harbor.setting", key);
      if (value !== now) await session.request("PUT", path, { value });
    }
  };
  return (
    <div class="card">
      <button type="button" class="action" onClick={() => (isOpen.value = true)}>
        <Icon name="shield" /> {t("Limits on sending")}
      </button>
      {isOpen.value && (
        <FormDialog
          title={t("Limits on sending")}
          verb={t("Save")}
          onSubmit={save}
          onClose={() => (isOpen.value = false)}
        >
          {all.map(({ key, label, now }) => (
            <label key={key} class="field">
              {label}
              <input
                name={key}
                type="number"
                min={1}
                max={99_999}
                defaultValue={now === OFF ? "" : now}
              />
            </label>
          ))}
          <p class="quiet">
            {t(
              "For each attendee, who may use a third of it at once. An empty field means no limit. Organisers have none.",
            )}
          </p>
        </FormDialog>
      )}
    </div>
  );
}
