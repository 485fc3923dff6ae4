/** Times, verdicts and refusals, in words for the user. */
import {
  ASIDE_PATIENCE_MILLIS,
  type Objection,
  type Outgoing,
  TARGET_PATIENCE_MILLIS,
} from "../model/Outbox";
import type { Room } from "../model/Room";

// A sender chooses the time, and formatting throws beyond what a Date can hold.
const dateOf = (time: number) => new Date(Math.min(time, 8e15));

// No formatter is kept, since it would keep the time zone that the device has left.
export const clockOf = (time: number) =>
  dateOf(time).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });

export const sameDay = (a: number, b: number) =>
  dateOf(a).toDateString() === dateOf(b).toDateString();

export function dayOf(time: number): string {
  if (sameDay(time, Date.now())) return "Today";
  const now = new Date();
  if (sameDay(time, now.setDate(now.getDate() - 1))) return "Yesterday";
  return dateOf(time).toLocaleDateString([], { weekday: "long", day: "numeric", month: "long" });
}

export const counted = (count: number, thing: string) =>
  `${count.toLocaleString()} ${thing}${count === 1 ? "" : "s"}`;

/** How a moderator has put the user out, if one has. */
export function removalFrom({ removal, state, session }: Room): string | undefined {
  const { sender, content } = removal.value ?? {};
  if (!sender || !content) return undefined;
  const deed = content.membership === "ban" ? "banned" : "removed";
  const reason =
    content.reason && !session.screening.hidesWordsOf(sender)
      ? `: \u2068${content.reason}\u2069`
      : "";
  return `you were ${deed} by \u2068${state.nameOf(sender)}\u2069${reason}`;
}

/** For a message that has gone from the history, while the node has not said why: it may lack it. */
export const NOT_HERE = "not available here just now";

/** Why a message does not count. `who` is its sender, or undefined for the user. */
export function whyWithdrawn(verdict: string, who?: string): string {
  const [was, whose] = who ? [`${who} was`, `${who}’s`] : ["you were", "your"];
  const reasons: Record<string, string> = {
    banned: `${was} banned`,
    kicked: `${was} removed from the room`,
    not_joined: `${was} not a member`,
    not_invited: `${was} not invited`,
    revoked: `${whose} badge or device was revoked`,
    level_too_low: `${was} not allowed to post`,
    demoted: `${was} no longer allowed to post`,
  };
  return reasons[verdict] ?? "the room no longer counts it";
}

/** Whether it is a reply that waits for what it answers. */
export const lacksQuote = ({ errcode }: Objection, { deed }: Outgoing) =>
  ["M_NOT_FOUND", "CHAT.HARBOR_CATCHING_UP"].includes(errcode) &&
  deed.kind === "post" &&
  deed.replyTo !== undefined;

export function whyHeldUp(obstacle: Objection, entry: Outgoing, node: string): string {
  if (obstacle.errcode === "CHAT.HARBOR_STORAGE_FULL") return whyRefused(obstacle, node);
  if (obstacle.errcode === "M_FORBIDDEN") return "Slow mode is on. It goes when its turn comes.";
  if (!lacksQuote(obstacle, entry)) return `This ${node} has not yet got all that you have seen.`;
  const millis = entry.asideSince === undefined ? TARGET_PATIENCE_MILLIS : ASIDE_PATIENCE_MILLIS;
  const then =
    entry.quote === "keep"
      ? "Yours waits until it has."
      : `If that does not come in ${counted(millis / 60_000, "minute")}, yours goes without the quote.`;
  return `This ${node} has not got what you answered. ${then}`;
}

export function whyRefused({ errcode, error, verdict }: Objection, node: string) {
  const reasons: Record<string, string> = {
    "CHAT.HARBOR_STORAGE_FULL": `This ${node}’s storage is full.`,
    "CHAT.HARBOR_ALLOWANCE_SPENT": "Your badge has sent all it may. Ask the organiser for another.",
    banned: "You are banned from this room.",
    not_joined: "You are not in this room.",
    revoked: "Your badge or device was revoked.",
    level_too_low: "Only moderators can do that here.",
  };
  return reasons[verdict ?? errcode] ?? error;
}
