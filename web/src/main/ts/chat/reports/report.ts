/** A report is a sealed room with the staff, and all of it is in that room's messages: docs/client-api.md. */
import { sentences, t } from "../../common/i18n";
import type { Message } from "../model/messages";

// i18n-ignore: every device knows a report by this name.
export const REPORT_ROOM = "Report to the staff";

const EVIDENCE = "harbor:evidence/";
const PIECE_LENGTH = 7_000;
const HEADING =
  /^Report about (@u\d{1,5}:harbor)(?: (![0-9a-f]{40}:harbor))?(?: (\$[0-9a-f]{40}))?(?:\n(.*))?$/s;
const STATUS = /^Status: (open|taken|done)$/;

export type Status = "open" | "taken" | "done";

export interface Report {
  subject: string;
  room?: string;
  event?: string;
  reason: string;
  /** The message's versions, with commas between. */
  evidence: string;
}

export interface Case {
  /** Undefined if this device can read none. */
  report?: Report;
  /** It is unknown if an organiser has since written what this device cannot read. */
  status: Status | "unknown";
  /** The organiser who gave it that status. */
  by?: string;
  /** Whether an organiser has posted it again, so that it does not depend on its reporter. */
  isCopied: boolean;
}

export function textsOf({ subject, room, event, reason, evidence }: Report): string[] {
  const texts = [
    // i18n-ignore: a form that programs read.
    `Report about ${[subject, room, event].filter(Boolean).join(" ")}\n${reason}`.trim(),
  ];
  for (let at = 0; at < evidence.length; at += PIECE_LENGTH)
    texts.push(EVIDENCE + evidence.slice(at, at + PIECE_LENGTH));
  return texts;
}

// i18n-ignore: a form that programs read.
export const textOfStatus = (status: Status) => `Status: ${status}`;

/** The staff's last copy counts, or else the reporter's first report. So does the staff's last status. */
export function caseIn(
  messages: readonly (Pick<Message, "sender" | "text"> & { isLocked?: boolean })[],
  reporter: string,
  isStaff: (user: string) => boolean,
): Case {
  const found: Case = { status: "open", isCopied: false };
  const lastOf = new Map<string, Report>();
  for (const { sender, text, isLocked } of messages) {
    if (sender !== reporter && !isStaff(sender)) continue;
    const [, subject, room, event, reason = ""] = HEADING.exec(text) ?? [];
    const status = STATUS.exec(text)?.[1] as Status | undefined;
    if (isLocked) {
      if (isStaff(sender)) [found.status, found.by] = ["unknown", sender];
    } else if (subject) {
      lastOf.set(sender, { subject, room, event, reason, evidence: "" });
      if (!found.report || isStaff(sender)) found.report = lastOf.get(sender);
      found.isCopied ||= isStaff(sender);
    } else if (text.startsWith(EVIDENCE) && lastOf.has(sender)) {
      lastOf.get(sender)!.evidence += text.slice(EVIDENCE.length);
    } else if (status && isStaff(sender)) [found.status, found.by] = [status, sender];
  }
  return found;
}

/** A report's room as a conversation: with the reporter's words, and no ids, evidence or copies. */
export function asConversation(messages: readonly Message[], reporter: string): Message[] {
  return messages.flatMap((message) => {
    const status = STATUS.exec(message.text)?.[1];
    if (status)
      return {
        ...message,
        text: t("Status: {status, select, open {open} taken {taken} other {done}}", { status }),
      };
    const heading = HEADING.exec(message.text);
    if (!heading) return message.text.startsWith(EVIDENCE) ? [] : message;
    const what = heading[3]
      ? t("I report a message.")
      : heading[2]
        ? t("I report a room.")
        : t("I report a person.");
    return message.sender === reporter
      ? { ...message, text: sentences(what, heading[4]).trim() }
      : [];
  });
}
