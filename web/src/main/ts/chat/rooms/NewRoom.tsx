import { useSignal } from "@preact/signals";
import type { Session } from "../model/Session";
import { createSealedRoom } from "../people/direct";
import { mustNotNameAReport } from "../reports/filing";
import { ENCRYPTED, NOT_ENCRYPTED } from "../sealing/Privacy";
import { hrefOf, replaceRoute } from "../ui/route";
import { FormDialog, mustShow } from "../ui/FormDialog";

export function NewRoom({ session, onClose }: { session: Session; onClose(): void }) {
  const isPrivate = useSignal(false);
  const create = async ({ name, topic, preset }: Record<string, string>) => {
    const body = {
      name: mustNotNameAReport(mustShow(name, "The name")),
      topic: topic?.trim() || undefined,
      preset,
    };
    if (isPrivate.value) return replaceRoute(hrefOf("room", await createSealedRoom(session, body)));
    const made = await session.request<{ room_id: string }>("POST", "/createRoom", body);
    replaceRoute(hrefOf("room", made.room_id));
  };
  return (
    <FormDialog title="New room" verb="Create" onSubmit={create} onClose={onClose}>
      <label class="field">
        Name
        <input name="name" maxLength={80} pattern=".*\S.*" autoComplete="off" required />
      </label>
      <label class="field">
        Topic (optional)
        <input name="topic" maxLength={500} autoComplete="off" />
      </label>
      <label class="choice">
        <input
          type="radio"
          name="preset"
          value="public_chat"
          checked={!isPrivate.value}
          onChange={() => (isPrivate.value = false)}
        />
        Anyone at the conference may join
      </label>
      <label class="choice">
        <input
          type="radio"
          name="preset"
          value="private_chat"
          checked={isPrivate.value}
          onChange={() => (isPrivate.value = true)}
        />
        Only those who are invited
      </label>
      <p class="quiet" role="status">
        {isPrivate.value ? ENCRYPTED : NOT_ENCRYPTED}
      </p>
    </FormDialog>
  );
}
