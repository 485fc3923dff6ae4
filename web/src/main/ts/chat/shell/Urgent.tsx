import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { useMessage } from "../conversation/useMessage";
import { clockOf, dayOf } from "../conversation/words";
import { isReadable } from "../model/messages";
import { mayPin, pinsIn, setPin } from "../model/pins";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { isAnnouncements } from "../rooms/order";
import { ActionButton } from "../ui/ActionButton";
import { FormDialog } from "../ui/FormDialog";
import { Icon, IconButton } from "../ui/Icon";
import { notifyUrgently } from "./notifications";

const TEXT_MAX = 300;

/** The urgent announcements, above every screen, until the user dismisses or the staff end each. */
export function UrgentBanners({ session }: { session: Session }) {
  const dismissed = useSignal(session.shelf.get<string[]>("dismissed") ?? []);
  const dismiss = (id: string) => {
    dismissed.value = [...dismissed.value, id];
    session.shelf.put("dismissed", dismissed.value);
  };
  return (
    <aside class="urgent" aria-label="Urgent announcements">
      {session.rooms.value.filter(isAnnouncements).flatMap((room) =>
        pinsIn(room)
          .filter(({ urgent, message }) => urgent && !dismissed.value.includes(message))
          .map(({ message }) => (
            <Banner key={message} room={room} id={message} onDismiss={() => dismiss(message)} />
          )),
      )}
    </aside>
  );
}

function Banner({ room, id, onDismiss }: { room: Room; id: string; onDismiss(): void }) {
  const found = useMessage(room, id);
  const message = typeof found === "object" && isReadable(found) ? found : undefined;
  useEffect(() => message && notifyUrgently(message), [message?.text]);
  if (!message) return null;
  return (
    <div class="urgent-banner" role="alert">
      <Icon name="warning" />
      <div class="lines">
        <p class="urgent-source">
          Urgent · <bdi>{room.state.nameOf(message.sender)}</bdi> · {dayOf(message.time)},{" "}
          {clockOf(message.time)}
        </p>
        <p dir="auto">{message.text}</p>
        {mayPin(room) && (
          <ActionButton class="pill" act={() => setPin(room, id)}>
            End for everyone
          </ActionButton>
        )}
      </div>
      <IconButton icon="close" label="Dismiss this announcement" onClick={onDismiss} />
    </div>
  );
}

/** For the staff, in the bar of the announcements. */
export function UrgentButton({ room }: { room: Room }) {
  // The transaction's id, while the dialog is open: trying again must not post a second message.
  const transaction = useSignal("");
  if (!isAnnouncements(room) || !mayPin(room) || !room.mayPost.value) return null;
  const send = async ({ text = "" }: Record<string, string>) => {
    const path = roomPath(room.id, "send", "m.room.message", transaction.value);
    const content = { msgtype: "m.text", body: text.trim() };
    const { event_id } = await room.session.request<{ event_id: string }>("PUT", path, content);
    await setPin(room, event_id, "urgent");
  };
  return (
    <>
      <IconButton
        icon="warning"
        label="Send an urgent announcement"
        onClick={() => (transaction.value = crypto.getRandomValues(new Uint32Array(3)).join("-"))}
      />
      {transaction.value && (
        <FormDialog
          title="Urgent announcement"
          verb="Send to everyone"
          danger
          onSubmit={send}
          onClose={() => (transaction.value = "")}
        >
          <p>
            It stays on everyone’s screen until they dismiss it, and notifies even those who have
            turned notifications off in Harbor.
          </p>
          <label class="field">
            Announcement
            <textarea name="text" maxLength={TEXT_MAX} rows={3} required />
          </label>
        </FormDialog>
      )}
    </>
  );
}
