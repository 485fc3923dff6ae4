import type { Room } from "../model/Room";
import { tintOf } from "../ui/Avatar";
import { gistOf, useMessage } from "./useMessage";

interface Props {
  room: Room;
  id: string;
  /** What a screen reader says first. */
  lead?: string;
}

/** A message in brief. Always two lines high, so nothing jumps. */
export function Quote({ room, id, lead = "In reply to" }: Props) {
  const message = useMessage(room, id);
  const sender = typeof message === "object" ? message.sender : undefined;
  return (
    <span class={`quote ${sender ? tintOf(sender) : ""}`}>
      <span class="unseen">{lead} </span>
      <bdi>{sender ? room.state.nameOf(sender) : "An earlier message"}</bdi>
      <span dir="auto">{gistOf(message, room)}</span>
    </span>
  );
}
