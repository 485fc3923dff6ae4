/** Times, verdicts and refusals, in words for the user. */
import { locale, sentences, t } from "../../common/i18n";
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
  dateOf(time).toLocaleTimeString(locale, { hour: "numeric", minute: "2-digit" });

export const sameDay = (a: number, b: number) =>
  dateOf(a).toDateString() === dateOf(b).toDateString();

export function dayOf(time: number): string {
  if (sameDay(time, Date.now())) return t("Today");
  const now = new Date();
  if (sameDay(time, now.setDate(now.getDate() - 1))) return t("Yesterday");
  return dateOf(time).toLocaleDateString(locale, {
    weekday: "long",
    day: "numeric",
    month: "long",
  });
}

/** How a moderator has put the user out, if one has. */
export function removalFrom({ removal, state, session }: Room): string | undefined {
  const { sender, content } = removal.value ?? {};
  if (!sender || !content) return undefined;
  const name = state.nameOf(sender);
  const isBan = content.membership === "ban";
  const reason = session.screening.hidesWordsOf(sender) ? "" : String(content.reason || "");
  if (!reason)
    return isBan
      ? t("You were banned by {name}.", { name })
      : t("You were removed by {name}.", { name });
  return isBan
    ? t("You were banned by {name}: {reason}.", { name, reason })
    : t("You were removed by {name}: {reason}.", { name, reason });
}

/** Why a message does not count. Its author is the user, or "its sender", or has that name. */
export function whyWithdrawn(verdict: string, who: "user" | "sender" | "named", name = ""): string {
  const reasons: Record<string, string> = {
    banned: t("{who, select, user {you were} sender {its sender was} other {{name} was}} banned", {
      who,
      name,
    }),
    kicked: t(
      "{who, select, user {you were} sender {its sender was} other {{name} was}} removed from the room",
      { who, name },
    ),
    not_joined: t(
      "{who, select, user {you were} sender {its sender was} other {{name} was}} not a member",
      { who, name },
    ),
    not_invited: t(
      "{who, select, user {you were} sender {its sender was} other {{name} was}} not invited",
      { who, name },
    ),
    revoked: t(
      "{who, select, user {your} sender {its sender’s} other {{name}’s}} badge or device was revoked",
      { who, name },
    ),
    level_too_low: t(
      "{who, select, user {you were} sender {its sender was} other {{name} was}} not allowed to post",
      { who, name },
    ),
    demoted: t(
      "{who, select, user {you were} sender {its sender was} other {{name} was}} no longer allowed to post",
      { who, name },
    ),
  };
  return reasons[verdict] ?? t("the room no longer counts it");
}

/** Whether it is a reply that waits for what it answers. */
export const lacksQuote = ({ errcode }: Objection, { deed }: Outgoing) =>
  ["M_NOT_FOUND", "CHAT.HARBOR_CATCHING_UP"].includes(errcode) &&
  deed.kind === "post" &&
  deed.replyTo !== undefined;

export function whyHeldUp(obstacle: Objection, entry: Outgoing, node: string): string {
  if (obstacle.errcode === "CHAT.HARBOR_STORAGE_FULL") return whyRefused(obstacle, node);
  if (obstacle.errcode === "M_FORBIDDEN") return t("Slow mode is on. It goes when its turn comes.");
  if (obstacle.errcode === "M_LIMIT_EXCEEDED")
    return t("That was a lot at once. It goes when its turn comes.");
  if (!lacksQuote(obstacle, entry))
    return t(
      "This {node, select, device {device} server {server} other {gateway}} has not yet got all that you have seen.",
      { node },
    );
  const millis = entry.asideSince === undefined ? TARGET_PATIENCE_MILLIS : ASIDE_PATIENCE_MILLIS;
  const then =
    entry.quote === "keep"
      ? t("Yours waits until it has.")
      : t(
          "If that does not come in {count, plural, one {# minute} other {# minutes}}, yours goes without the quote.",
          { count: millis / 60_000 },
        );
  return sentences(
    t(
      "This {node, select, device {device} server {server} other {gateway}} has not got what you answered.",
      { node },
    ),
    then,
  );
}

export function whyRefused({ errcode, error, verdict }: Objection, node: string) {
  const reasons: Record<string, string> = {
    "CHAT.HARBOR_STORAGE_FULL": t(
      "This {node, select, device {device} server {server} other {gateway}}’s storage is full.",
      { node },
    ),
    "CHAT.HARBOR_ALLOWANCE_SPENT": t(
      "Your badge has sent all it may. Ask the organiser for another.",
    ),
    banned: t("You are banned from this room."),
    not_joined: t("You are not in this room."),
    revoked: t("Your badge or device was revoked."),
    level_too_low: t("Only moderators can do that here."),
  };
  return reasons[verdict ?? errcode] ?? error;
}
