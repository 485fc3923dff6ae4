import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { useMessage } from "../conversation/useMessage";
import { clockOf, dayOf } from "../conversation/words";
import { isReadable } from "../model/messages";
import { mayPin, pinsIn, setPin } from "../model/pins";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { UrgentAnnouncement } from "../model/UrgentAnnouncement";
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
  const writing = useSignal<UrgentAnnouncement | undefined>(undefined);
  const isStaff = room.state.members.value.get(room.session.user)?.staff;
  if (!isStaff || !isAnnouncements(room) || !mayPin(room) || !room.mayPost.value) return null;
  const announcement = writing.value;
  return (
    <>
      <IconButton
        icon="warning"
        label="Send an urgent announcement"
        onClick={() => (writing.value = new UrgentAnnouncement(room))}
      />
      {announcement && (
        <FormDialog
          title="Urgent announcement"
          verb="Send to everyone"
          danger
          onSubmit={({ text = "" }) => announcement.send(text.trim())}
          onClose={() => (writing.value = undefined)}
        >
          <p>
            It stays on everyone’s screen until they dismiss it, and notifies even those who have
            turned notifications off in Harbor.
          </p>
          <label class="field">
            Announcement
            <textarea name="text" maxLength={TEXT_MAX} rows={3} required />
          </label>
          {announcement.isHalfSent.value && (
            <p class="problem">
              The text will be posted even if you cancel, but not as urgent. If you change it and
              send again, it is corrected.
            </p>
          )}
        </FormDialog>
      )}
    </>
  );
}
