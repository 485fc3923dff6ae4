import type { Message } from "../model/messages";
import { mayRestore, restore } from "../model/restorable";
import type { Room } from "../model/Room";
import { ActionButton } from "../ui/ActionButton";
import { Icon } from "../ui/Icon";

interface Props {
  room: Room;
  /** One sender's, with nothing between them. */
  run: Message[];
  isOpen: boolean;
  onToggle(): void;
}

/** Stands for unwitnessed messages, or above them once the reader has opened it. */
export function Fold({ room, run, isOpen, onToggle }: Props) {
  const { sender } = run[0]!;
  const isOwn = sender === room.session.user;
  const name = isOwn ? undefined : `\u2068${room.state.nameOf(sender)}\u2069`;
  return (
    <article class="fold" tabIndex={-1}>
      <button type="button" aria-expanded={isOpen} onClick={onToggle}>
        <Icon name="down" size={16} /> {headingOf(run.length, name)}
      </button>
      {isOpen && <p class="quiet">{isOwn ? WHY_OWN : WHY}</p>}
      {isOpen && mayRestore(room) && (
        <ActionButton
          class="pill"
          act={() =>
            restore(
              room,
              run.map(({ id }) => id),
            )
          }
        >
          {run.length === 1 ? "Restore" : "Restore all"}
        </ActionButton>
      )}
    </article>
  );
}

const WHY =
  "The sender has since lost the right to post here. This is dated before that, but nobody could confirm the date.";
const WHY_OWN =
  "You wrote this out of reach of whoever took away your right to post. Others see it folded, unless a moderator restores it.";

function headingOf(count: number, name: string | undefined): string {
  const many = count.toLocaleString();
  if (!name)
    return count === 1
      ? "An unconfirmed message of yours"
      : `${many} unconfirmed messages of yours`;
  return count === 1
    ? `An unconfirmed message from ${name}`
    : `${many} unconfirmed messages from ${name}`;
}
