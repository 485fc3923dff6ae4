/** An agenda as an iCalendar file (RFC 5545). */
import type { Talk } from "./talks";

const LINE_BYTES_MAX = 75;
const encoder = new TextEncoder();

const escaped = (text: string) => text.replace(/[\\;,]/g, "\\$&").replace(/\r\n?|\n/g, "\\n");

const stampOf = (millis: number) => new Date(millis).toISOString().replace(/[-:]|\.\d+/g, "");

/** A long line goes on after a break and a space, and no letter is cut in two. */
function folded(line: string): string {
  let [text, bytes] = ["", 0];
  for (const letter of line) {
    const size = encoder.encode(letter).length;
    if (bytes + size > LINE_BYTES_MAX) [text, bytes] = [`${text}\r\n `, 1];
    [text, bytes] = [text + letter, bytes + size];
  }
  return text;
}

/**
 * A calendar that is given a later file updates its entries, since each keeps its UID.
 *
 * @param venue anything that tells this event from others
 */
export function calendarOf(talks: Talk[], venue: string, now: number): string {
  const entries = talks.map((talk) => ({
    // i18n-ignore
    BEGIN: "VEVENT",
    UID: `${talk.id}-${venue}@harbor`,
    DTSTAMP: stampOf(now),
    SEQUENCE: Math.floor(now / 60_000),
    DTSTART: stampOf(Date.parse(talk.start)),
    DTEND: stampOf(Date.parse(talk.end)),
    SUMMARY: escaped(talk.title),
    LOCATION: escaped(talk.hall),
    DESCRIPTION: escaped(talk.people),
    // i18n-ignore
    STATUS: talk.isCancelled ? "CANCELLED" : "CONFIRMED",
    // i18n-ignore
    END: "VEVENT",
  }));
  // i18n-ignore
  const [head, tail] = [
    { BEGIN: "VCALENDAR", VERSION: "2.0", PRODID: "-//Harbor//EN" },
    { END: "VCALENDAR" },
  ];
  return [head, ...entries, tail]
    .flatMap((fields) => Object.entries(fields))
    .map(([name, value]) => `${folded(`${name}:${value}`)}\r\n`)
    .join("");
}
