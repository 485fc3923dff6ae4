import { useState } from "preact/hooks";
import { t } from "../../common/i18n";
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
  const name = isOwn ? undefined : room.state.nameOf(sender);
  return (
    <article class="fold" tabIndex={-1}>
      <button type="button" aria-expanded={isOpen} onClick={onToggle}>
        <Icon name="down" size={16} /> {headingOf(run.length, name)}
      </button>
      {isOpen && <p class="quiet">{whyFolded(isOwn)}</p>}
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
          {run.length === 1 ? t("Restore") : t("Restore all")}
        </ActionButton>
      )}
    </article>
  );
}

/** Below a message that reads as it did before this edit. */
export function FoldedEdit({ room, message }: { room: Room; message: Message }) {
  const [isOpen, setOpen] = useState(false);
  const { id, text } = message.foldedEdit!;
  return (
    <div class="fold of-edit">
      <button type="button" aria-expanded={isOpen} onClick={() => setOpen(!isOpen)}>
        <Icon name="down" size={16} /> {t("An unconfirmed edit")}
      </button>
      {isOpen && <p dir="auto">{text}</p>}
      {isOpen && <p class="quiet">{whyFolded(message.sender === room.session.user)}</p>}
      {isOpen && mayRestore(room) && (
        <ActionButton class="pill" act={() => restore(room, [id])}>
          {t("Restore")}
        </ActionButton>
      )}
    </div>
  );
}

const whyFolded = (isOwn: boolean) =>
  !isOwn
    ? t(
        "The sender has since lost the right to post here. This is dated before that, but nobody could confirm the date.",
      )
    : t(
        "You wrote this out of reach of whoever took away your right to post. Others see it folded, unless a moderator restores it.",
      );

function headingOf(count: number, name: string | undefined): string {
  return name
    ? t(
        "{count, plural, one {An unconfirmed message} other {# unconfirmed messages}} from {name}",
        { count, name },
      )
    : t("{count, plural, one {An unconfirmed message} other {# unconfirmed messages}} of yours", {
        count,
      });
}
