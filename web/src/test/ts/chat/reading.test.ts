import assert from "node:assert/strict";
import { test } from "node:test";
import { orderOf } from "../../../main/ts/chat/model/events";
import { printOf } from "../../../main/ts/chat/model/readMarks";
import type { Room } from "../../../main/ts/chat/model/Room";
import { loadWhatCountsNeed } from "../../../main/ts/chat/rooms/counts";
import { MEMBERS, open, whole } from "./app";
import { ANA, eventAt, idAt, memberAt, memoryStorage, roomSync, seeded, settle } from "./fakes";

const range = (from: number, to: number) => Array.from({ length: to - from }, (_, i) => from + i);
const mentionAt = (place: number) =>
  eventAt(place, { content: { body: "@Her old name", "m.mentions": { user_ids: [ANA] } } });
const unreadIn = ({ reading }: Room) =>
  [...reading.passed.value, ...reading.fresh.value].map(({ time }) => time);
const show = (room: Room, from: number, to: number) =>
  room.reading.saw(room.messages.value.filter(({ time }) => from <= time && time < to));

test("whatever is jumped over stays unread, in other tabs and after a reload too", async () => {
  for (let seed = 0; seed < 30; seed++) {
    const [random, storage] = [seeded(seed), memoryStorage()];
    const events = range(10, 110).map((place) => (place % 7 ? eventAt(place) : mentionAt(place)));
    const tabs = [await open(events, storage), await open(events, storage)];
    let unread = range(10, 110);
    for (let step = 0; step < 12; step++) {
      const [at, from] = [random(2), 10 + random(100)];
      if (random(4) === 0) tabs[at] = await open(events, storage);
      show(tabs[at]!.room, from, from + 8);
      tabs[1 - at]!.session.reload();
      unread = unread.filter((place) => place < from || place >= from + 8);
      for (const { room } of tabs) {
        assert.deepEqual(unreadIn(room), unread);
        assert.equal(room.reading.mentions.value, unread.filter((each) => each % 7 === 0).length);
      }
    }
  }
});

test("a room that was empty when joined is unread from the join, and older talk is history", async () => {
  const { room, sync } = await open(
    [],
    memoryStorage(),
    {},
    whole([], [memberAt(20, ANA, "join")]),
  );
  await sync(
    whole(
      range(10, 90).map((place) => eventAt(place)),
      [memberAt(20, ANA, "join")],
    ),
  );
  room.reading.dismissPassed();
  show(room, 80, 90);
  assert.deepEqual(unreadIn(room), range(21, 80));
});

test("other browsers are told what was skipped, and what one reads of it is read in both", async () => {
  const events = range(10, 50).map((place) => eventAt(place));
  const [{ room }, other] = [await open(events), await open(events)];
  show(room, 40, 50);
  other.room.reading.readElsewhere(room.reading.shared);
  assert.deepEqual(unreadIn(other.room), range(10, 40));
  show(other.room, 10, 30);
  room.reading.readElsewhere(other.room.reading.shared);
  assert.deepEqual(unreadIn(room), range(30, 40));
  room.reading.dismissPassed();
  other.room.reading.readElsewhere(room.reading.shared);
  assert.deepEqual(unreadIn(other.room), []);
  assert.equal(room.reading.readThrough, orderOf(eventAt(49)));
});

test("an answer counts as a mention though what it answers is not loaded", async () => {
  const replyTo = (author: string) => ({
    content: { "m.relates_to": { "m.in_reply_to": { event_id: `$${"ab".repeat(18)}${author}` } } },
  });
  const { room } = await open([eventAt(10, replyTo("0001")), eventAt(11, replyTo("0002"))]);
  assert.equal(room.reading.mentions.value, 1);
});

test("a mention before all that is loaded counts, and is sought only once", async () => {
  const storage = memoryStorage();
  const first = whole(
    range(5_000, 5_200).map((place) => eventAt(place)),
    MEMBERS,
  );
  first.timeline.prev_batch = `t${orderOf(eventAt(4_999))}`;
  const pages = [
    { chunk: [eventAt(4_500, { content: { body: "@Ben" } })], end: `t${orderOf(eventAt(4_000))}` },
    { chunk: [mentionAt(30)] },
  ];
  const node = { mentions: () => pages.shift(), [idAt(30)]: mentionAt(30) };
  for (const requests of [2, 0]) {
    const { session, room, paths, sync } = await open([], storage, node, first);
    const stop = loadWhatCountsNeed(session);
    await settle();
    assert.deepEqual(
      room.reading.mentioning.value.map(({ id }) => id),
      [idAt(30)],
    );
    assert.equal(paths.filter((path) => path.includes("/mentions")).length, requests);
    await sync(roomSync([], { "chat.harbor.withdrawn": { [idAt(30)]: "banned" } }));
    assert.equal(room.reading.mentions.value, 0);
    stop();
  }
});

for (const [what, names, pages] of [
  ["its count is over 99", [], 1],
  ["it has a message that came late", [printOf(orderOf(eventAt(15)))], 4],
] as const) {
  test(`after a night away a page loads only until ${what}`, async () => {
    const storage = memoryStorage();
    const evening = await open([eventAt(10), eventAt(20)], storage);
    evening.readAll();
    evening.session.stop();
    const morning = whole(range(1_000, 1_050).map((place) => eventAt(place)));
    morning.timeline.prev_batch = `t${orderOf(eventAt(999))}`;
    let from = 1_000;
    const messages = () => {
      const chunk = range(Math.max(10, from - 250), from).map((place) => eventAt(place));
      from = chunk[0]!.origin_server_ts;
      return { chunk: chunk.reverse(), end: `t${orderOf(eventAt(from - 1))}` };
    };

    const { session, paths } = await open([], storage, { names: { names }, messages }, morning);
    const stop = loadWhatCountsNeed(session);
    await settle();
    stop();

    assert.equal(paths.filter((path) => path.includes("/messages")).length, pages);
  });
}

test("a restored message notifies nobody, even if it is a mention", async () => {
  const { session, sync, room } = await open([eventAt(10)]);
  const told: string[] = [];
  session.onMessage((_, { id }) => told.push(id));
  const restored = mentionAt(11);
  restored.unsigned["chat.harbor.restored"] = true;

  await sync(roomSync([restored, mentionAt(12)]));

  assert.deepEqual(told, [idAt(12)]);
  assert.deepEqual([room.reading.unread.value, room.reading.mentions.value], [2, 1]);
});
