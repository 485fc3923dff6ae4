import type { Session } from "../model/Session";
import { hrefOf, replaceRoute } from "../ui/route";
import { FormDialog, mustShow } from "../ui/FormDialog";
import { NO_SECRET } from "../ui/words";

export function NewRoom({ session, onClose }: { session: Session; onClose(): void }) {
  const create = async ({ name, topic, preset }: Record<string, string>) => {
    const body = { name: mustShow(name, "The name"), topic: topic?.trim() || undefined, preset };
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
        <input type="radio" name="preset" value="public_chat" defaultChecked />
        Anyone at the conference may join
      </label>
      <label class="choice">
        <input type="radio" name="preset" value="private_chat" />
        Only those who are invited
      </label>
      <p class="quiet">{NO_SECRET}</p>
    </FormDialog>
  );
}
