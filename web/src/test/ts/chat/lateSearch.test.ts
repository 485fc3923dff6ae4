import assert from "node:assert/strict";
import { test } from "node:test";
import { signal } from "@preact/signals";
import { lateFrom, seekLate } from "../../../main/ts/chat/model/lateSearch";
import { Reading } from "../../../main/ts/chat/model/Reading";
import { NOTHING_READ, printOf, timeOf } from "../../../main/ts/chat/model/readMarks";
import type { Room } from "../../../main/ts/chat/model/Room";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { memoryStorage } from "./fakes";

const orderAt = (time: number, id = "5") => String(time).padStart(16, "0") + id.repeat(40);
const [SINCE, UP_TO] = [orderAt(10), orderAt(90)];
const READ = [20, 50, 90].map((time) => orderAt(time));

/** She has seen `READ`, and the page has loaded nothing. */
function roomAt(answer: () => object) {
  const source = { messages: signal([]), earlierMentions: signal([]) };
  const reading = new Reading(source as never, new Shelf(memoryStorage(), ""));
  const seen = new Set(READ.map(printOf));
  reading.readElsewhere({ ...NOTHING_READ, since: SINCE, upTo: UP_TO, seen });
  const timeline = { gaps: signal(0), covers: () => false };
  const session = { request: async () => answer() };
  return { id: "!room", reading, timeline, session } as unknown as Room;
}

const naming = (...more: string[]) => ({ names: [SINCE, ...READ, ...more].map(printOf) });

for (const [what, answer, from] of [
  ["nothing came late", () => naming(), UP_TO],
  ["two did", () => naming(orderAt(70), orderAt(30)), timeOf(orderAt(30))],
  ["one did in the window's first moment", () => naming(orderAt(10, "6")), SINCE],
  ["the node cannot name them all", () => ({}), SINCE],
  ["it does not answer", () => Promise.reject(new Error("lost")), SINCE],
] as const) {
  test(`a page loads the window only as far as it must: ${what}`, async () => {
    const room = roomAt(answer);
    assert.equal(lateFrom(room), SINCE);

    await seekLate(room);

    assert.equal(lateFrom(room), from);
  });
}

test("the node is asked once, and again after a gap", async (t) => {
  const answer = t.mock.fn(() => naming());
  const room = roomAt(answer);
  await Promise.all([seekLate(room), seekLate(room)]);
  assert.equal(answer.mock.callCount(), 1);

  room.timeline.gaps.value++;

  assert.equal(lateFrom(room), SINCE);
  await seekLate(room);
  assert.equal(answer.mock.callCount(), 2);
});
