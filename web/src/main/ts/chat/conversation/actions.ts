import { isReadable, type Message } from "../model/messages";
import type { Room } from "../model/Room";
import { pollIn } from "../stage/polls";

export const isEditable = (message: Message) =>
  isReadable(message) && !message.isLocked && !message.file && !pollIn(message);

/** A private threat can be reported even if its author has deleted it. */
export const hasActions = (room: Room, message: Message) =>
  isReadable(message) ||
  !!message.folded ||
  (room.readers.isSealed.value && message.sender !== room.session.user);
