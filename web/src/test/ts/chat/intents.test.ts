import assert from "node:assert/strict";
import { test } from "node:test";
import { type SavedTips, SeenEvents } from "../../../main/ts/chat/model/SeenEvents";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { BadDraft, parse } from "../../../main/ts/chat/roaming/drafts";
import { check, intentsOf, VENUE } from "../../../main/ts/chat/roaming/intents";
import { fromBase64 } from "../../../main/ts/chat/roaming/signing";
import { HARBOR } from "../../../main/ts/common/api";
import { BEN, eventAt, idAt, memoryStorage, memoryTable, settle } from "./fakes";
import { bytesOf, type Fields, KIND, ROOM } from "./gateway";

const [ONE, OTHER] = [`$${"01".repeat(20)}`, `$${"02".repeat(20)}`];
const ELSEWHERE = `!${"cd".repeat(20)}:harbor`;
const ascii = (text: string) => [...new TextEncoder().encode(text)];
const TIP = Array(20).fill(1);

/** The usual levels, zigzag-coded, up to the list of users. */
const USUAL = [0, 0, 100, 100, 100, 100, 200, 1, 0];
const LEVELS = {
  ...{ events_default: 0, invite: 0, state_default: 50, redact: 50, kick: 50, ban: 50 },
  events: { "m.room.power_levels": 100 },
  users_default: 0,
  users: { "@u1:harbor": 1_000_001, [BEN]: 50, "@u3:harbor": undefined },
  "chat.harbor.member": BEN,
};
/** The levels that Ben's promotion replaces. */
const BEFORE = [...USUAL, 0];

const cases: [path: string, request: unknown, right: Fields, wrong: Partial<Fields>[]][] = [
  [
    `/rooms/${ROOM}/send/m.room.message/t`,
    { body: "Good morning", "m.relates_to": { "m.in_reply_to": { event_id: ONE } } },
    { body: "Good morning", target: ONE },
    [
      { body: "Good evening" },
      { body: [0xff, 0, 0, 1, ...ascii("Good morning")] },
      { target: OTHER },
      { target: undefined },
      { room: ELSEWHERE },
      { kind: 13 },
      { kind: 25 },
      { kind: 26 },
      { version: 2 },
    ],
  ],
  [
    `/rooms/${ROOM}/send/m.room.message/t`,
    { body: "Hi", "m.mentions": { user_ids: ["@u10:harbor", BEN] } },
    { body: [0xff, 0, 2, 2, 10, 0, ...ascii("Hi")] },
    [
      { body: "Hi" },
      { body: [0xff, 0, 1, 2, 0, ...ascii("Hi")] },
      { body: [0xff, 0, 2, 2, 11, 0, ...ascii("Hi")] },
      { body: [0xff, 0, 2, 2, 10, 1, ...ascii("Hi")] },
      { body: [0xff, 2, 2, 2, 10, 0, ...ascii("Hi")] },
      { body: [0xff, 0, 1, ...TIP, 2, 2, 10, 0, ...ascii("Hi")] },
    ],
  ],
  [
    `/rooms/${ROOM}/redact/${ONE}/t`,
    {},
    { kind: 15, body: "", target: ONE },
    [{ target: OTHER }, { body: "a reason" }],
  ],
  [
    `/rooms/${ROOM}/ban`,
    { user_id: BEN, "chat.harbor.seen": [ONE] },
    { kind: KIND.ban, body: [2, 0, 1, ...TIP, 0] },
    [
      { body: [3, 0, 1, ...TIP, 0] },
      { body: [2, 0, 0, 0] },
      { body: [2, 0, 0, 1, ...TIP] },
      { room: VENUE },
      { kind: KIND.kick },
      { version: 2 },
    ],
  ],
  [
    `/rooms/${ROOM}/kick`,
    { user_id: BEN, "chat.harbor.seen": [`${ONE}.talk`] },
    { kind: KIND.kick, body: [2, 0, 0, 1, ...TIP] },
    [{ body: [2, 0, 1, ...TIP, 0] }, { body: [2, 0, 0, 0] }],
  ],
  [
    `${HARBOR}/rooms/${encodeURIComponent(ROOM)}/restore`,
    { event_ids: [OTHER, ONE] },
    { kind: KIND.keep, body: [2, ...TIP, ...Array(20).fill(2)] },
    [
      { body: [1, ...TIP] },
      { body: [3, ...TIP, ...Array(20).fill(2), ...Array(20).fill(3)] },
      { room: ELSEWHERE },
    ],
  ],
  [
    `${HARBOR}/ban`,
    { user_id: BEN },
    { kind: KIND.ban, room: VENUE, body: [2, 0, 0, 0] },
    [{ body: [3, 0, 0, 0] }, { body: [2, 0, 0, 0, 65] }],
  ],
  [
    `/rooms/${ROOM}/state/chat.harbor.setting/pin`,
    { value: "pinned" },
    { kind: KIND.setting, body: [3, ...ascii("pinpinned")] },
    [{ body: [3, ...ascii("pinurgent")] }, { body: [4, ...ascii("pinpinned")] }],
  ],
  [
    `/rooms/${ROOM}/state/m.room.power_levels`,
    LEVELS,
    { kind: KIND.power, body: [...USUAL, 1, 2, 100, 0, 0, ...BEFORE] },
    [
      { body: [...USUAL, 1, 3, 100, 0, 0, ...BEFORE] },
      { body: [...USUAL, 1, 2, 102, 0, 0, ...BEFORE] },
      { body: [...USUAL, 2, 2, 3, 100, 100, 0, 0, ...BEFORE] },
      { body: [2, ...USUAL.slice(1), 1, 2, 100, 0, 0, ...BEFORE] },
      { body: [...USUAL, 1, 2, 100, 0, 0] },
      { body: [...USUAL, 1, 2, 100, 0, 0, ...USUAL, 1, 3, 100] },
      { body: [...USUAL, 1, 2, 100, 0, 0, 2, ...BEFORE.slice(1)] },
    ],
  ],
  [
    "/createRoom",
    { preset: "private_chat" },
    { kind: KIND.create, room: VENUE, body: [2, ...USUAL, 0] },
    [{ body: [0, ...USUAL, 0] }, { body: [1, ...USUAL, 0] }, { body: [2, ...USUAL, 1, 2, 100] }],
  ],
];

for (const [path, request, right, wrong] of cases) {
  test(`a draft for ${path} passes only if each field is as asked`, () => {
    const [intent] = intentsOf("PUT", path, request);
    const judge = (fields: Fields) =>
      check(parse(fromBase64(bytesOf(fields))), intent!, intent!.room!);
    judge(right);
    for (const change of wrong)
      assert.throws(() => judge({ ...right, ...change }), BadDraft, JSON.stringify(change));
  });
}

test("a request that writes no event has nothing signed", () => {
  for (const path of ["/search", "/publicRooms", "/logout", `/user/${BEN}/account_data/x`])
    assert.deepEqual(intentsOf("POST", path, {}), []);
});

test("levels that the host made up change nobody but the member who was chosen", () => {
  const withStranger = { ...LEVELS, users: { ...LEVELS.users, "@u9:harbor": 50 } };
  const [intent] = intentsOf("PUT", `/rooms/${ROOM}/state/m.room.power_levels`, withStranger);
  const judge = (replaced: number[]) => {
    const body = [...USUAL, 2, 2, 9, 100, 100, 0, 0, ...replaced];
    check(parse(fromBase64(bytesOf({ kind: KIND.power, body }))), intent!, ROOM);
  };

  assert.throws(() => judge([]), BadDraft);
  assert.throws(() => judge(BEFORE), BadDraft);
  judge([...USUAL, 1, 9, 100]);
});

test("a ban whose cut keeps nothing that the moderator has seen is not signed", () => {
  const request = { user_id: BEN, "chat.harbor.seen": [OTHER] };
  const [intent] = intentsOf("POST", `/rooms/${ROOM}/ban`, request);
  const draft = parse(fromBase64(bytesOf({ kind: KIND.ban, body: [2, 0, 1, ...TIP, 0] })));

  assert.throws(() => check(draft, intent!, ROOM), BadDraft);
});

test("nor is a kick, a demotion or a ban from the venue", () => {
  const seen = { user_id: BEN, "chat.harbor.seen": [OTHER] };
  for (const [path, request, fields] of [
    [`/rooms/${ROOM}/kick`, seen, { kind: KIND.kick, body: [2, 0, 1, ...TIP, 0] }],
    [`${HARBOR}/ban`, seen, { kind: KIND.ban, room: VENUE, body: [2, 0, 1, ...TIP, 0] }],
    [
      `/rooms/${ROOM}/state/m.room.power_levels`,
      { ...LEVELS, ...seen },
      { kind: KIND.power, body: [...USUAL, 1, 2, 100, 1, ...TIP, 0, ...BEFORE] },
    ],
  ] as [string, object, Fields][]) {
    const judge = (id: string) => {
      const [intent] = intentsOf("PUT", path, { ...request, "chat.harbor.seen": [id] });
      check(parse(fromBase64(bytesOf(fields))), intent!, intent!.room!);
    };
    judge(ONE);
    assert.throws(() => judge(OTHER), BadDraft);
  }
});

test("one host's word that an event continues a chain does not stand for what another showed", () => {
  const seen = new SeenEvents(new Shelf(memoryStorage(), ""));
  const show = (visit: number, place: number, previous?: number) => {
    const unsigned = {
      "chat.harbor.order": "",
      "chat.harbor.previous": previous ? idAt(previous) : undefined,
    };
    seen.note(eventAt(place, { unsigned }), visit);
  };
  // Two devices' chains at an honest host. A hostile one then repeats an end, and makes up more.
  for (const [place, previous] of [[1], [2], [3, 1], [4, 2], [5, 3]]) show(1, place!, previous);
  show(2, 5, 3);
  for (let place = 6; place < 1_000; place++) show(2, place, place - 1);

  assert.deepEqual(seen.tipsOf(BEN, () => true).sort(), [idAt(4), idAt(5), idAt(999)]);
  assert.deepEqual(seen.tipsOf(BEN, (id) => id !== idAt(5)).sort(), [idAt(3), idAt(4), idAt(999)]);
});

test("what one page has shown is kept by a cut on the next, however much that one shows", () => {
  const shelf = new Shelf(memoryStorage(), "");
  const [first, second] = [new SeenEvents(shelf), new SeenEvents(shelf)];
  first.note(eventAt(1), 1);
  first.save(() => true);
  for (let place = 10; place < 1_000; place++) {
    const unsigned = { "chat.harbor.order": "", "chat.harbor.previous": idAt(place - 1) };
    second.note(eventAt(place, { unsigned }), 1);
    second.save(() => true);
  }

  const tips = new SeenEvents(shelf).tipsOf(BEN, () => true);
  assert.deepEqual(tips.sort(), [idAt(1), idAt(999)]);
});

test("what was shown just before a browser was killed is kept by a cut too", async () => {
  const durable = { room: ROOM, table: memoryTable<SavedTips>("room"), counts: () => true };
  new SeenEvents(new Shelf(memoryStorage(), ""), durable).note(eventAt(1), 1);
  await settle();

  const next = new SeenEvents(new Shelf(memoryStorage(), ""), durable);
  await settle();
  assert.deepEqual(
    next.tipsOf(BEN, () => true),
    [idAt(1)],
  );
});

test("the ends of a sender's acts and of its talk are both tips, each marked as what it is", () => {
  const shelf = new Shelf(memoryStorage(), "");
  const seen = new SeenEvents(shelf);
  seen.note(eventAt(1, { type: "m.room.topic" }), 1);
  for (let place = 2; place < 1_000; place++) {
    const previous = place > 2 ? idAt(place - 1) : undefined;
    const unsigned = {
      "chat.harbor.order": "",
      "chat.harbor.talk": true,
      "chat.harbor.previous": previous,
    };
    seen.note(eventAt(place, { unsigned }), 1);
  }
  seen.save(() => true);

  for (const page of [seen, new SeenEvents(shelf)])
    assert.deepEqual(page.tipsOf(BEN, () => true).sort(), [idAt(1), `${idAt(999)}.talk`]);
});
