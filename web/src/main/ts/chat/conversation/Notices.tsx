/** The rows that nobody wrote. */
import type { RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import type { Room } from "../model/Room";
import { UNEXPLAINED } from "../model/Timeline";
import { Avatar } from "../ui/Avatar";
import { Icon } from "../ui/Icon";
import { counted, NOT_HERE, whyWithdrawn } from "./words";

const WHY_REMOVED = {
  banned: "the sender was banned from the venue",
  erased: "the sender was erased",
};

export function Start({ room }: { room: Room }) {
  const name = room.state.name.value;
  if (room.membership.value !== "join") return <div class="start" />;
  if (!room.timeline.complete.value) return <p class="notice">Loading earlier messages…</p>;
  return (
    <div class="start">
      <Avatar id={room.state.partner.value ?? room.id} name={name} size="large" />
      <p>
        {room.session.status.value?.catching_up ? "Still catching up on " : "This is the start of "}
        {room.state.partner.value && "your conversation with "}
        <bdi>{name}</bdi>.
      </p>
    </div>
  );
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
  const why = removal
    ? WHY_REMOVED[removal]
    : whyWithdrawn(message.withdrawn!, `\u2068${room.state.nameOf(message.sender)}\u2069`);
  return (
    <article
      class="notice"
      data-event-id={message.id}
      data-withdrawn={message.withdrawn}
      tabIndex={-1}
    >
      <Icon name="ban" size={15} /> {count === 1 ? "Message" : counted(count, "message")}{" "}
      {message.withdrawn === UNEXPLAINED && !removal ? NOT_HERE : `withdrawn: ${why}`}.
    </article>
  );
}

export function Notice({ room, event }: { room: Room; event: RoomEvent }) {
  const nameOf = (user: string) => <bdi>{room.state.nameOf(user)}</bdi>;
  const topic = String(event.content.topic ?? "");
  return (
    <article class="notice" tabIndex={-1}>
      {nameOf(event.sender)}{" "}
      {event.type === "m.room.member" ? (
        <>
          {event.content.membership === "ban" ? "banned" : "unbanned"} {nameOf(event.state_key!)}
        </>
      ) : topic ? (
        <>
          set the topic: <bdi>{topic}</bdi>
        </>
      ) : (
        "removed the topic"
      )}
    </article>
  );
}
