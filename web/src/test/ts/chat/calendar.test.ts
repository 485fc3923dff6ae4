import assert from "node:assert/strict";
import { test } from "node:test";
import { calendarOf } from "../../../main/ts/chat/programme/calendar";
import type { Talk } from "../../../main/ts/chat/programme/talks";
import { seeded } from "./fakes";

const talk = (title: string, isCancelled = false): Talk => ({
  id: "0123456789ab",
  title,
  start: "2027-05-08T00:30+02:00",
  end: "2027-05-08T01:15+02:00",
  hall: "East",
  track: "",
  people: "",
  room: "",
  isCancelled,
});

const linesOf = (file: string) => file.replaceAll("\r\n ", "").split("\r\n");

test("a talk keeps its id, has its times in UTC, and says if it is cancelled", () => {
  const lines = linesOf(calendarOf([talk("Opening", true)], "fest", 0));

  for (const each of [
    "UID:0123456789ab-fest@harbor",
    "DTSTART:20270507T223000Z",
    "DTEND:20270507T231500Z",
    "STATUS:CANCELLED",
  ])
    assert.ok(lines.includes(each), each);
  assert.deepEqual([lines[0], ...lines.slice(-2)], ["BEGIN:VCALENDAR", "END:VCALENDAR", ""]);
});

test("any title comes back whole, in short lines, and adds no field", () => {
  const pieces = ["a", " ", ",", ";", "\\", "\nEND:VEVENT", "é", "語", "😀"];
  const fields = linesOf(calendarOf([talk("")], "", 0)).length;
  for (let seed = 1; seed <= 300; seed++) {
    const random = seeded(seed);
    const title = Array.from({ length: random(120) }, () => pieces[random(pieces.length)]).join("");

    const file = Buffer.from(calendarOf([talk(title)], "", 0)).toString();

    assert.ok(file.split("\r\n").every((line) => Buffer.byteLength(line) <= 75));
    const lines = linesOf(file);
    const written = lines.find((line) => line.startsWith("SUMMARY:"))!.slice(8);
    const read = written.replace(/\\(.)/g, (_, letter) => (letter === "n" ? "\n" : letter));
    assert.deepEqual([read, lines.length], [title, fields], `seed ${seed}`);
  }
});
