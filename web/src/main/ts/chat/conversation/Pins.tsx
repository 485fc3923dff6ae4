import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import { isReadable } from "../model/messages";
import { mayPin, pinsIn, setPin, type Pin } from "../model/pins";
import type { Room } from "../model/Room";
import { UNEXPLAINED } from "../model/Timeline";
import { UrgentActions } from "../shell/Urgent";
import { ActionButton } from "../ui/ActionButton";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";
import { Quote } from "./Quote";
import { useMessage } from "./useMessage";

/** Each that is not loaded costs a request whenever the room is opened. */
const WATCHED_MAX = 10;

/** The latest pinned message, above the timeline. It opens the list of them all. */
export function Pins({ room }: { room: Room }) {
  const open = useSignal(false);
  const gone = useSignal<Record<string, boolean>>({});
  const all = pinsIn(room);
  const pins = all.filter(({ message }) => !gone.value[message]);
  const watched = all.filter((pin) => open.value || pins.indexOf(pin) < WATCHED_MAX);
  const close = () => (open.value = false);
  return (
    <>
      {watched.map(({ message }) => (
        <Watch
          key={message}
          room={room}
          id={message}
          tell={(isGone) => (gone.value = { ...gone.peek(), [message]: isGone })}
        />
      ))}
      {pins[0] && (
        <button type="button" class="pin-bar" onClick={() => (open.value = true)}>
          <Icon name="pin" size={18} />
          <Quote room={room} id={pins[0].message} lead={t("Pinned:")} />
          {pins.length > 1 && (
            <span class="tag">{t("{count, number} more", { count: pins.length - 1 })}</span>
          )}
        </button>
      )}
      {open.value && (
        <Dialog title={t("Pinned messages")} onClose={close}>
          <ul class="rows pins">
            {pins.map((pin) => (
              <Row
                key={pin.message}
                room={room}
                pin={pin}
                isLast={pins.length === 1}
                close={close}
              />
            ))}
          </ul>
          {pins.length === 0 && <p class="footnote">{t("Nothing is pinned.")}</p>}
        </Dialog>
      )}
    </>
  );
}

/** A pin outlives its message in the room's state, but is not to be shown without it. */
function Watch({ room, id, tell }: { room: Room; id: string; tell(isGone: boolean): void }) {
  const message = useMessage(room, id);
  const isGone =
    typeof message === "object" && !isReadable(message) && message.withdrawn !== UNEXPLAINED;
  useEffect(() => void tell(isGone), [isGone]);
  return null;
}

interface RowProps {
  room: Room;
  pin: Pin;
  isLast: boolean;
  close(): void;
}

function Row({ room, pin: { message: id, urgent }, isLast, close }: RowProps) {
  const goTo = () => {
    close();
    room.jumpTo(id);
  };
  return (
    <li>
      <button type="button" class="quote-link" onClick={goTo}>
        <Quote room={room} id={id} lead={t("Go to:")} />
      </button>
      {urgent ? (
        <UrgentActions room={room} id={id} />
      ) : (
        mayPin(room) && (
          <ActionButton class="pill" act={() => setPin(room, id).then(() => isLast && close())}>
            {t("Unpin")}
          </ActionButton>
        )
      )}
    </li>
  );
}
