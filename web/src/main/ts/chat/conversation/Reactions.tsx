import { numeral, series, t } from "../../common/i18n";
import { isVersionedMark } from "../stage/chairs";
import { ownVoteOn, type Target } from "../stage/ownVote";
import { choicesIn, isClosing, pollIn } from "../stage/polls";
import type { RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
import type { Deed } from "../model/Outbox";
import { whyNotStored } from "../model/requests";
import type { Room } from "../model/Room";
import { toast } from "../ui/Toasts";

const SHOWN_MAX = 12;
const NAMED_MAX = 8;

export function attempt(room: Room, deed: Deed) {
  void room.send(deed).then((stored) => stored || toast(whyNotStored(), { danger: true }));
}

const keyOf = (reaction: RoomEvent) => reaction.content["m.relates_to"]?.key ?? "";

export async function toggleReaction(room: Room, message: Target, key: string) {
  const { sent, unsent, takingBack } = ownVoteOn(room, message, (each) => each === key);
  const react = () => attempt(room, { kind: "react", key, target: message.id });
  // A second tap takes a reaction back, if it still can.
  for (const { id } of unsent) await room.session.outbox.cancel(id);
  if (unsent.length > 0) return;
  if (sent.length === 0) return react();
  if (takingBack.length === 0) {
    for (const target of sent) attempt(room, { kind: "redact", target });
    return;
  }
  const stopped = await Promise.all(takingBack.map((id) => room.session.outbox.cancel(id)));
  if (!stopped.includes(true)) react();
}

export function Reactions({ room, message }: { room: Room; message: Message }) {
  const senders = new Map<string, Set<string>>();
  const poll = pollIn(message);
  for (const reaction of message.reactions ?? []) {
    const key = keyOf(reaction);
    if (isVersionedMark(key) || (poll && (choicesIn(key, poll) || isClosing(key)))) continue;
    if (room.session.screening.hidesWordsOf(reaction.sender)) continue;
    senders.set(key, (senders.get(key) ?? new Set<string>()).add(reaction.sender));
  }
  const commonest = [...senders].sort(([, a], [, b]) => b.size - a.size).slice(0, SHOWN_MAX);
  return (
    <div class="reactions" role="group" aria-label={t("Reactions")}>
      {commonest.map(([key, users]) => (
        <button
          key={key}
          aria-pressed={users.has(room.session.user)}
          title={series([...users].slice(0, NAMED_MAX).map((user) => room.state.nameOf(user)))}
          onClick={() => toggleReaction(room, message, key)}
        >
          <bdi>{key}</bdi> {numeral(users.size)}
        </button>
      ))}
    </div>
  );
}
