import { t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { tintOf } from "../ui/Avatar";
import { Gist } from "./Text";
import { gistOf, useMessage } from "./useMessage";

interface Props {
  room: Room;
  id: string;
  /** What a screen reader says first. */
  lead?: string;
}

/** A message in brief. Always two lines high, so nothing jumps. */
export function Quote({ room, id, lead = t("In reply to") }: Props) {
  const message = useMessage(room, id);
  const known = typeof message === "object" ? message : undefined;
  const sender = known?.sender;
  return (
    <span class={`quote ${sender ? tintOf(sender) : ""}`}>
      <span class="unseen">{lead} </span>
      <bdi>{sender ? room.state.nameOf(sender) : t("An earlier message")}</bdi>
      <span dir="auto">
        <Gist room={room} text={gistOf(message, room)} mentioned={known?.mentioned} />
      </span>
    </span>
  );
}
