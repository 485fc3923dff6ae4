/** The rows that nobody wrote. */
import { rich, t } from "../../common/i18n";
import type { RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import type { Removal } from "../model/Screening";
import { UNEXPLAINED } from "../model/Timeline";
import { Avatar } from "../ui/Avatar";
import { Icon } from "../ui/Icon";
import { whyWithdrawn } from "./words";

const whyRemoved = (removal: Removal) =>
  removal === "banned" ? t("the sender was banned from the venue") : t("the sender was erased");

export function Start({ room }: { room: Room }) {
  const name = room.state.name.value;
  if (room.membership.value !== "join") return <div class="start" />;
  if (!room.timeline.complete.value) return <p class="notice">{t("Loading earlier messages…")}</p>;
  return (
    <div class="start">
      <Avatar id={room.state.partner.value ?? room.id} name={name} size="large" />
      <p>{beginningOf(room)}</p>
    </div>
  );
}

function beginningOf({ state, session }: Room) {
  const name = state.name.value;
  if (session.status.value?.catching_up)
    return state.partner.value
      ? rich("Still catching up on your conversation with {name}.", { name })
      : rich("Still catching up on {name}.", { name });
  return state.partner.value
    ? rich("This is the start of your conversation with {name}.", { name })
    : rich("This is the start of {name}.", { name });
}

export function Withdrawn({
  room,
  message,
  count,
}: {
  room: Room;
  message: Message;
  count: number;
}) {
  const removal = room.session.screening.removalOf(message.sender);
  const reason = removal
    ? whyRemoved(removal)
    : whyWithdrawn(message.withdrawn!, "named", room.state.nameOf(message.sender));
  return (
    <article
      class="notice"
      data-event-id={message.id}
      data-withdrawn={message.withdrawn}
      tabIndex={-1}
    >
      <Icon name="ban" size={15} />{" "}
      {message.withdrawn === UNEXPLAINED && !removal
        ? t("{count, plural, one {Message} other {# messages}} not available here just now.", {
            count,
          })
        : t("{count, plural, one {Message} other {# messages}} withdrawn: {reason}.", {
            count,
            reason,
          })}
    </article>
  );
}

export function Notice({ room, event }: { room: Room; event: RoomEvent }) {
  return (
    <article class="notice" tabIndex={-1}>
      {deedIn(room, event)}
    </article>
  );
}

function deedIn({ state }: Room, { type, sender, state_key, content }: RoomEvent) {
  const name = state.nameOf(sender);
  if (type === "m.room.member") {
    const member = state.nameOf(state_key!);
    return content.membership === "ban"
      ? rich("{name} banned {member}", { name, member })
      : rich("{name} unbanned {member}", { name, member });
  }
  const topic = String(content.topic ?? "");
  return topic
    ? rich("{name} set the topic: {topic}", { name, topic })
    : rich("{name} removed the topic", { name });
}
