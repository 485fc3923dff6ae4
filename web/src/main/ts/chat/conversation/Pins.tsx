import { useSignal } from "@preact/signals";
import { mayPin, pinsIn, setPin } from "../model/pins";
import type { Room } from "../model/Room";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";
import { Quote } from "./Quote";

/** The latest pinned message, above the timeline. It opens the list of them all. */
export function Pins({ room }: { room: Room }) {
  const open = useSignal(false);
  const pins = pinsIn(room);
  if (!pins[0]) return null;
  const close = () => (open.value = false);
  const goTo = (id: string) => {
    close();
    room.jumpTo(id);
  };
  return (
    <>
      <button type="button" class="pin-bar" onClick={() => (open.value = true)}>
        <Icon name="pin" size={18} />
        <Quote room={room} id={pins[0].message} lead="Pinned:" />
        {pins.length > 1 && <span class="tag">{pins.length - 1} more</span>}
      </button>
      {open.value && (
        <Dialog title="Pinned messages" onClose={close}>
          <ul class="rows pins">
            {pins.map(({ message }) => (
              <li key={message}>
                <button type="button" class="quote-link" onClick={() => goTo(message)}>
                  <Quote room={room} id={message} lead="Go to:" />
                </button>
                {mayPin(room) && (
                  <ActionButton
                    class="pill"
                    act={() => setPin(room, message).then(() => pins.length > 1 || close())}
                  >
                    Unpin
                  </ActionButton>
                )}
              </li>
            ))}
          </ul>
        </Dialog>
      )}
    </>
  );
}
