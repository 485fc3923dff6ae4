import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { LineReader } from "../../../main/ts/common/compactStream";

const [ROOM_ID, OTHER_ID] = ["9c".repeat(20), "7d".repeat(20)];
const ROOM = `!${ROOM_ID}:harbor`;
const idOf = (mark: string) => `${mark.repeat(18)}012c`;
const CLOCK = 1_800_000_000_000;
const FIRST = { next_batch: "s5c1f_812.n90411", "chat.harbor.afresh": true };

const varint = (n: number): number[] => (n < 128 ? [n] : [128 | (n % 128), ...varint(n >> 7)]);
const sized = (bytes: Uint8Array) => concatBytes(Uint8Array.from(varint(bytes.length)), bytes);
const text = (words: string) => sized(utf8ToBytes(words));
const json = (value: unknown) => utf8ToBytes(JSON.stringify(value));
const line = (value: unknown) => concatBytes(json(value), Uint8Array.of(10));
const item = (tag: number, ...fields: Uint8Array[]) =>
  concatBytes(Uint8Array.of(tag), sized(concatBytes(...fields)));
const cursor = (digits: string) => item(1, hexToBytes(digits));
const room = (id: string) => item(2, hexToBytes(id), Uint8Array.of(...varint(810), 1));
const row = (flags: number, mark: string, advance: number, ...fields: Uint8Array[]) =>
  item(
    128 + flags,
    hexToBytes(idOf(mark) + CLOCK.toString(16).padStart(12, "0")),
    Uint8Array.from(varint(advance)),
    ...fields,
  );

const linesIn = (...parts: Uint8Array[]): any[] => [
  ...new LineReader().read(concatBytes(...parts)),
];

test("a row is the event and its sender's name, as a line of JSON has them", () => {
  const body = `\ufeffa mark, a {brace}\nand ${"much ".repeat(40)}😀`;
  const fields = [hexToBytes(idOf("11")), text("Cy Müller"), text(body)];
  const sender = "@u300:harbor";
  const event = {
    type: "m.room.message",
    event_id: `$${idOf("22")}`,
    room_id: ROOM,
    sender,
    origin_server_ts: CLOCK,
    content: { msgtype: "m.text", body },
    unsigned: {
      "chat.harbor.order": `000001a3185c512c${idOf("22")}`,
      "chat.harbor.talk": true,
      "chat.harbor.previous": `$${idOf("11")}`,
    },
  };
  const content = { membership: "join", displayname: "Cy Müller", "chat.harbor.staff": true };
  const member = { type: "m.room.member", state_key: sender, sender, content };
  const part = {
    state: { "chat.harbor.whole": false, events: [member] },
    timeline: { limited: false, events: [event] },
    summary: { "m.joined_member_count": 810, "chat.harbor.official": true },
  };

  assert.deepEqual(
    linesIn(line(FIRST), room(ROOM_ID), row(31, "22", 300, ...fields), cursor("813a90412a7f")),
    [FIRST, { next_batch: "s5c1f_813.n90412.n7", rooms: { join: { [ROOM]: part } } }],
  );
});

test("a reaction has columns for its target and its key", () => {
  const vote = row(64, "22", 0, hexToBytes(idOf("11")), text("1️⃣"));
  const [{ rooms }] = linesIn(room(ROOM_ID), vote, cursor("1f"));
  const [{ type, content }] = rooms.join[ROOM].timeline.events;

  const relation = { rel_type: "m.annotation", event_id: `$${idOf("11")}`, key: "1️⃣" };
  assert.deepEqual([type, content], ["m.reaction", { "m.relates_to": relation }]);
});

test("what has no column adds to the event, and her own row brings no member", () => {
  const rest = { content: { "m.mentions": {} }, unsigned: { transaction_id: "t" }, redacts: "$1" };
  const [{ rooms }] = linesIn(room(ROOM_ID), row(4, "22", 0, text("hi"), json(rest)), cursor("1f"));
  const [event] = rooms.join[ROOM].timeline.events;

  assert.deepEqual(event.content, { msgtype: "m.text", body: "hi", "m.mentions": {} });
  assert.deepEqual(Object.keys(event.unsigned), ["chat.harbor.order", "transaction_id"]);
  assert.equal(event.redacts, "$1");
  assert.deepEqual(rooms.join[ROOM].state.events, []);
});

const TALK = concatBytes(
  line(FIRST),
  room(ROOM_ID),
  row(4, "33", 9, text("later")),
  row(4, "22", 0, text("earlier")),
  item(3, json({ rooms: {}, "chat.harbor.delivery": { $1: "reached_home" } })),
  room(OTHER_ID),
  row(4, "44", 0, text("x".repeat(200))),
  cursor("814a99"),
  line({ "chat.harbor.host": { users: 3 } }),
  row(4, "55", 0, text("in the same room")),
  cursor("815a99"),
  cursor("816a99"),
);

test("a write's rows are one sorted line for each room, and the last line has the cursor", () => {
  const outline = linesIn(TALK).map(({ next_batch, rooms }) => [
    next_batch,
    ...Object.entries<any>(rooms?.join ?? {}).flatMap(([id, { timeline }]) => [
      id.slice(1, 3),
      ...timeline.events.map((event: any) => event.content.body.slice(0, 7)),
    ]),
  ]);

  assert.deepEqual(outline, [
    [FIRST.next_batch],
    [undefined, "9c", "earlier", "later"],
    [undefined],
    ["s5c1f_814.n99", "7d", "xxxxxxx"],
    [undefined],
    ["s5c1f_815.n99", "7d", "in the "],
    ["s5c1f_816.n99"],
  ]);
});

test("wherever the bytes are cut, no news comes without its cursor, and the rest follows", () => {
  const whole = linesIn(TALK);
  for (let cut = 0; cut <= TALK.length; cut++) {
    const reader = new LineReader();
    const before = [...reader.read(TALK.subarray(0, cut))];
    const last = before.at(-1);
    assert.ok(!last?.rooms || last.next_batch, `at ${cut}`);
    assert.deepEqual([...before, ...reader.read(TALK.subarray(cut))], whole);
  }
  const reader = new LineReader();
  assert.deepEqual(
    [...TALK].flatMap((byte) => [...reader.read(Uint8Array.of(byte))]),
    whole,
  );
});
