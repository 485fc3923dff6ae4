import { useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { isEditable } from "./actions";
import { EmojiPicker } from "./EmojiPicker";
import { Icon } from "../ui/Icon";
import { isReadable, type Message } from "../model/messages";
import { mayBeBy } from "../model/events";
import { mayRestore, restore } from "../model/restorable";
import type { Room } from "../model/Room";
import { FormDialog, reasonOf } from "../ui/FormDialog";
import { Menu } from "../ui/Menu";
import { attempt, toggleReaction } from "./Reactions";
import { mayPin, pinsIn, setPin } from "../model/pins";
import { toast } from "../ui/Toasts";
import { mayBanFromVenue } from "../members/mayBanFromVenue";

const REACTIONS = ["👍", "❤️", "😂", "🎉", "😮", "🙏"];

const tellOf = (failure: unknown) => toast(reasonOf(failure), { danger: true });

interface Props {
  room: Room;
  message: Message;
  anchor: Element;
  onDelete(): void;
  onBan(): void;
  onPerson(): void;
  onReport(): void;
  onClose(): void;
}

/** What can be done with a message. */
export function MessageMenu({
  room,
  message,
  anchor,
  onDelete,
  onBan,
  onPerson,
  onReport,
  onClose,
}: Props) {
  const { user } = room.session;
  const own = message.sender === user;
  const joined = room.membership.value === "join";
  const { folded } = message;
  const mayAnswer = room.mayPost.value && !folded;
  const pinned = pinsIn(room).some((pin) => pin.message === message.id);
  const togglePin = () => setPin(room, message.id, pinned ? undefined : "pinned").catch(tellOf);
  const then = (action: () => void) => () => {
    onClose();
    action();
  };
  const [isPicking, setPicking] = useState(false);
  if (isPicking)
    return <EmojiPicker onPick={(key) => toggleReaction(room, message, key)} onClose={onClose} />;
  const report = { label: t("Report", {}, "verb"), icon: "warning", onSelect: onReport } as const;
  if (!isReadable(message) && !folded)
    return <Menu label={t("Message actions")} anchor={anchor} onClose={onClose} items={[report]} />;
  return (
    <Menu
      label={t("Message actions")}
      anchor={anchor}
      onClose={onClose}
      items={[
        mayAnswer && {
          label: t("Reply"),
          icon: "reply",
          onSelect: () => room.draft.reply(message.id),
        },
        mayAnswer &&
          own &&
          isEditable(message) && {
            label: t("Edit"),
            icon: "edit",
            onSelect: () => room.draft.edit(message),
          },
        { label: t("Copy text"), icon: "copy", onSelect: () => copy((folded ?? message).text) },
        !own && { label: t("About the sender"), icon: "person", onSelect: onPerson },
        !own && report,
        !!folded &&
          mayRestore(room) && {
            label: t("Restore"),
            icon: "check",
            onSelect: () => restore(room, [message.id]).catch(tellOf),
          },
        mayPin(room) &&
          (pinned || !folded) && {
            label: pinned ? t("Unpin") : t("Pin"),
            icon: "pin",
            onSelect: togglePin,
          },
        joined &&
          (own || room.state.may(user, "redact")) && {
            label: t("Delete"),
            icon: "trash",
            danger: true,
            onSelect: onDelete,
          },
        mayBanFromVenue(room, message.sender) && {
          label: t("Ban from the venue"),
          icon: "shield",
          danger: true,
          onSelect: onBan,
        },
      ]}
    >
      {mayAnswer && (
        <div class="reaction-picker" role="group" aria-label={t("React")}>
          {REACTIONS.map((key) => (
            <button onClick={then(() => toggleReaction(room, message, key))}>{key}</button>
          ))}
          <button aria-label={t("Another emoji")} onClick={() => setPicking(true)}>
            <Icon name="plus" />
          </button>
        </div>
      )}
    </Menu>
  );
}

export function DeleteDialog({ room, id, onClose }: { room: Room; id: string; onClose(): void }) {
  return (
    <FormDialog
      title={t("Delete this message?")}
      verb={t("Delete")}
      danger
      onSubmit={() => attempt(room, { kind: "redact", target: id })}
      onClose={onClose}
    >
      <p>
        {t("It is hidden from everyone as the deletion reaches them.")}{" "}
        {mayBeBy(id, room.session.user) || room.state.roll.isStaff(room.session.user)
          ? t("Devices erase it a day later.")
          : t("Devices keep their copy, unless its author or an organiser deletes it.")}
      </p>
    </FormDialog>
  );
}

// Over plain HTTP there is no navigator.clipboard.
function copy(text: string) {
  const fill = (event: ClipboardEvent) => {
    event.clipboardData?.setData("text/plain", text);
    event.preventDefault();
  };
  if (navigator.clipboard) return void navigator.clipboard.writeText(text);
  document.addEventListener("copy", fill);
  document.execCommand("copy");
  document.removeEventListener("copy", fill);
}
