import { locale, t } from "../../common/i18n";

/** "12 kB", "3.4 MB". */
export const sizeOf = (bytes: number) =>
  bytes < 999_500
    ? t("{size, number} kB", { size: Math.max(1, Math.round(bytes / 1e3)) })
    : t("{size, number, ::.0} MB", { size: bytes / 1e6 });

/** The time if it was today, and else the day. */
export function briefTime(millis: number): string {
  const date = new Date(millis);
  return date.toDateString() === new Date().toDateString()
    ? date.toLocaleTimeString(locale, { hour: "numeric", minute: "2-digit" })
    : date.toLocaleDateString(locale, { day: "numeric", month: "short" });
}
