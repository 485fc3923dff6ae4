import { type Attachment, attachmentIn } from "../files/attachment";
import { t } from "../../common/i18n";
import { shownOf } from "../stage/tags";
import { isEdit, orderOf, UNREADABLE, verdictOf, type RoomEvent } from "./events";

/** A message as it reads now, after its edits, reactions and deletion. */
export interface Message {
  id: string;
  order: string;
  sender: string;
  time: number;
  /** Empty unless it `isReadable`. */
  text: string;
  file?: Attachment;
  replyTo?: string;
  /** The ids of those whom it mentions, if its sender has listed them. */
  mentioned?: string[];
  /** The edit that it reads as. */
  edit?: RoomEvent;
  /** The redaction that deleted it. */
  deletion?: RoomEvent;
  /** The verdict, if it is withdrawn. */
  withdrawn?: string;
  /**
   * Its words, if it is unwitnessed: dated before its sender lost the right to post, with nobody to
   * confirm that. They are kept apart so that only a screen that asks for them can show them.
   */
  folded?: Pick<Message, "text" | "file">;
  /** A later edit that is unwitnessed. It does not apply, and is shown folded below. */
  foldedEdit?: { id: string; order: string; text: string };
  /** Whether it was read at another host, and this one lacks it. */
  isAbsent?: boolean;
  /** Whether it was withdrawn, and has been brought back. It then notifies nobody. */
  isRestored?: boolean;
  /** Whether its text only says why this device cannot decrypt it. */
  isLocked?: boolean;
  /** Whether its sender is blocked. Only one that was read by itself can be. */
  isBlocked?: boolean;
  reactions?: RoomEvent[];
}

/** Folds events, in order, into messages. A false clock can put an edit before its target. */
export function messagesIn(events: readonly RoomEvent[]): Message[] {
  const redactions = new Map<string, RoomEvent>();
  for (const event of events) {
    const { redacts } = event;
    if (redacts && !verdictOf(event) && !redactions.has(redacts)) redactions.set(redacts, event);
  }
  const messages = new Map<string, Message>();
  const deletionOf = (event: RoomEvent) =>
    redactions.get(event.event_id) ?? event.unsigned.redacted_because;
  const others = new Map<string, RoomEvent>();
  for (const event of events) if (!isMessage(event)) others.set(event.event_id, event);
  for (const event of events.filter(isMessage)) {
    const message = messageOf(event, deletionOf(event));
    messages.set(event.event_id, message);
    const folded = event.unsigned["chat.harbor.unwitnessed_edit"];
    if (folded && isReadable(message) && !redactions.has(folded.event_id))
      message.foldedEdit = {
        id: folded.event_id,
        order: orderOf(folded),
        text: wordsOf(folded) ?? "",
      };
    // The node names the latest edit, which may lie before all that is loaded.
    const edit = event.unsigned["m.relations"]?.["m.replace"];
    if (!edit || redactions.has(edit.event_id)) continue;
    if (message.folded || (isReadable(message) && !others.has(edit.event_id)))
      revise(message, edit);
  }
  for (const event of others.values()) {
    const deletion = deletionOf(event);
    const target = messages.get(event.content["m.relates_to"]?.event_id ?? "");
    if (!target || !isReadable(target) || deletion || verdictOf(event)) continue;
    if (isEdit(event)) revise(target, event);
    else if (!event.content[UNREADABLE]) (target.reactions ??= []).push(event);
  }
  return [...messages.values()];
}

/** A message that was fetched by itself, so that only the node can tell what became of it. */
export function loneMessage(event: RoomEvent): Message {
  const message = messageOf(event, event.unsigned.redacted_because);
  const edit = event.unsigned["m.relations"]?.["m.replace"];
  if (edit) revise(message, edit);
  return message;
}

export const isMessage = (event: RoomEvent) => event.type === "m.room.message" && !isEdit(event);

export const isReadable = (message: Message) =>
  !message.deletion && !message.withdrawn && !message.isBlocked && !message.folded;

/** In the user's language, whoever failed to open it. */
export function whyUnreadable(code: unknown): string | undefined {
  if (code === "key_awaited") return t("🔒 Waiting for the key to this message.");
  if (code === "no_key") return t("🔒 This message was not encrypted for this device.");
  return code === "damaged" ? t("🔒 This message is damaged, and cannot be read.") : undefined;
}

function messageOf(event: RoomEvent, deletion: RoomEvent | undefined): Message {
  const withdrawn = verdictOf(event);
  const content = deletion || withdrawn ? {} : event.content;
  const { body = "", "m.relates_to": relation, "m.mentions": mentions } = content;
  const words = {
    text: whyUnreadable(content[UNREADABLE]) ?? shownOf(body),
    file: attachmentIn(content),
  };
  const isFolded = event.unsigned["chat.harbor.unwitnessed"] && !deletion && !withdrawn;
  return {
    id: event.event_id,
    order: orderOf(event),
    sender: event.sender,
    time: event.origin_server_ts,
    ...(isFolded ? { text: "", folded: words } : words),
    replyTo: relation?.["m.in_reply_to"]?.event_id,
    mentioned: mentions && (mentions.user_ids ?? []),
    deletion,
    withdrawn,
    isLocked: UNREADABLE in content,
    isAbsent: event.unsigned["chat.harbor.absent"],
    isRestored: event.unsigned["chat.harbor.restored"],
  };
}

const wordsOf = ({ content }: RoomEvent) =>
  whyUnreadable(content[UNREADABLE]) ?? content["m.new_content"]?.body;

function revise(message: Message, edit: RoomEvent) {
  const words = message.folded ?? message;
  words.text = wordsOf(edit) ?? words.text;
  if (message.foldedEdit && message.foldedEdit.order <= orderOf(edit)) delete message.foldedEdit;
  message.edit = edit;
  message.isLocked = UNREADABLE in edit.content;
}
