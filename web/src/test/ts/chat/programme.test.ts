import assert from "node:assert/strict";
import { test } from "node:test";
import { nowAndNext, type Talk } from "../../../main/ts/chat/programme/talks";

const talk = (hall: string, start: string, isCancelled?: boolean): Talk => {
  const time = `2027-05-${start}+02:00`;
  return {
    id: "",
    title: start,
    start: time,
    end: time,
    hall,
    track: "",
    people: "",
    room: "",
    isCancelled,
  };
};

const nextAt = (now: string, talks: Talk[]) =>
  nowAndNext(talks, Date.parse(`2027-05-${now}+02:00`))[0]!.talks.map(({ title }) => title);

test("just before midnight, what follows just after it is next too, but not the morning", () => {
  const talks = [talk("East", "08T23:50"), talk("West", "09T00:05"), talk("Cellar", "09T09:00")];

  assert.deepEqual(nextAt("08T23:40", talks), ["08T23:50", "09T00:05"]);
});

test("a cancelled talk is listed, and does not take the place of its hall's next", () => {
  const talks = [
    talk("East", "08T10:00", true),
    talk("East", "08T11:00"),
    talk("East", "08T12:00"),
  ];

  assert.deepEqual(nextAt("08T09:00", talks), ["08T10:00", "08T11:00"]);
});
