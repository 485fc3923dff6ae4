import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { createSealedRoom } from "../people/direct";
import { mustNotNameAReport } from "../reports/filing";
import { aboutEncryption } from "../sealing/Privacy";
import { hrefOf, replaceRoute } from "../ui/route";
import { FormDialog, mustShow } from "../ui/FormDialog";

export function NewRoom({ session, onClose }: { session: Session; onClose(): void }) {
  const isPrivate = useSignal(false);
  const create = async ({ name, topic, preset }: Record<string, string>) => {
    const body = {
      name: mustNotNameAReport(mustShow(name, t("The name needs something that can be seen."))),
      topic: topic?.trim() || undefined,
      preset,
    };
    if (isPrivate.value) return replaceRoute(hrefOf("room", await createSealedRoom(session, body)));
    const made = await session.request<{ room_id: string }>("POST", "/createRoom", body);
    replaceRoute(hrefOf("room", made.room_id));
  };
  return (
    <FormDialog title={t("New room")} verb={t("Create")} onSubmit={create} onClose={onClose}>
      <label class="field">
        {t("Name")}
        <input name="name" dir="auto" maxLength={80} pattern=".*\S.*" autoComplete="off" required />
      </label>
      <label class="field">
        {t("Topic (optional)")}
        <input name="topic" dir="auto" maxLength={500} autoComplete="off" />
      </label>
      <label class="choice">
        <input
          type="radio"
          name="preset"
          value="public_chat"
          checked={!isPrivate.value}
          onChange={() => (isPrivate.value = false)}
        />
        {t("Anyone at the conference may join")}
      </label>
      <label class="choice">
        <input
          type="radio"
          name="preset"
          value="private_chat"
          checked={isPrivate.value}
          onChange={() => (isPrivate.value = true)}
        />
        {t("Only those who are invited")}
      </label>
      <p class="quiet" role="status">
        {aboutEncryption(isPrivate.value)}
      </p>
    </FormDialog>
  );
}
