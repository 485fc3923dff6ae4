import { t } from "../../common/i18n";
import { nodeOf } from "../conversation/DeliveryMark";
import type { RoomEvent } from "../model/events";
import type { Room } from "../model/Room";
import { choicesIn, type Poll } from "./polls";

/** What is voted on. Of its reactions, only the user's own matter. */
export interface Target {
  id: string;
  reactions?: Pick<RoomEvent, "event_id" | "sender" | "content">[];
}

/** The user's votes on a message, with what still waits in the outbox. */
export function ownVoteOn(room: Room, message: Target, isVote: (key: string) => boolean) {
  const { session } = room;
  const keyOf = ({ content }: Pick<RoomEvent, "content">) => content["m.relates_to"]?.key ?? "";
  const own = (message.reactions ?? []).filter(
    (each) => each.sender === session.user && isVote(keyOf(each)),
  );
  const sent = own.map((each) => each.event_id);
  const outgoing = room.outgoing.value.filter(({ refusal }) => !refusal);
  const unsent = outgoing.flatMap(({ id, deed }) =>
    deed.kind === "react" && deed.target === message.id && isVote(deed.key)
      ? { id, key: deed.key }
      : [],
  );
  const takingBack = outgoing
    .filter(({ deed }) => deed.kind === "redact" && sent.includes(deed.target))
    .map(({ id }) => id);
  const isTakenBack = takingBack.length > 0;
  const isHeldUp = session.deliveries.of(...sent) === "only_on_this_device";
  const warning =
    unsent.length > 0 || isTakenBack
      ? t("Your vote is not sent yet.")
      : isHeldUp &&
        t(
          "Your vote is only on this {node, select, device {device} server {server} other {gateway}}.",
          { node: nodeOf(session) },
        );
  const lastKey = [...own.map(keyOf), ...unsent.map(({ key }) => key)].pop();
  return { sent, lastKey, unsent, takingBack, isTakenBack, warning };
}

/** For a poll that is closed, if the user's last ballot is not the one in its result. */
export function uncountedVoteInWords(
  { lastKey, unsent, warning }: ReturnType<typeof ownVoteOn>,
  poll: Omit<Poll, "talk">,
  counted: number[],
) {
  const chosen = choicesIn(lastKey ?? "", poll);
  if (!chosen || `${chosen.sort()}` === `${[...counted].sort()}`) return false;
  // One that is signed already may yet be ordered before the closing.
  return unsent.length > 0 ? warning : t("Your last vote came too late to count.");
}
