import assert from "node:assert/strict";
import { test } from "node:test";
import type { RoomEvent } from "../../../main/ts/chat/model/events";
import { isMessage, messagesIn } from "../../../main/ts/chat/model/messages";
import type { Request } from "../../../main/ts/chat/model/requests";
import type { Room } from "../../../main/ts/chat/model/Room";
import { Timeline } from "../../../main/ts/chat/model/Timeline";
import { Refusal } from "../../../main/ts/common/api";
import { open, whole } from "./app";
import {
  ANA,
  BEN,
  editOf,
  eventAt,
  idAt,
  memberAt,
  memoryStorage,
  reactionTo,
  redactionOf,
  roomSync,
} from "./fakes";

/** Reads these events, and goes on to a host that has none of them. */
async function move(events: RoomEvent[], isNewVisit: boolean) {
  const host = { held: undefined as RoomEvent | undefined };
  const request = (async () =>
    host.held ?? Promise.reject(new Refusal(404, "M_NOT_FOUND", ""))) as Request;
  const deaf = () => {};
  const listener = { given: deaf, arrived: deaf, named: deaf, changed: deaf };
  const timeline = new Timeline("!room", request, { ...listener, outlivesHost: isMessage });
  if (isNewVisit) timeline.remember(events);
  else timeline.apply(roomSync(events, { timeline: { events, limited: true } }));
  timeline.apply(roomSync([], { timeline: { events: [], limited: true } }));
  await timeline.explain(idAt(1));
  return { host, timeline, message: () => messagesIn(timeline.events.value)[0]! };
}

for (const isNewVisit of [false, true]) {
  const when = isNewVisit ? "after a reload" : "after a move";

  test(`a message that the host lacks stays as it last read, ${when}`, async () => {
    const { message } = await move([eventAt(1), eventAt(2, editOf(idAt(1), "South"))], isNewVisit);
    assert.deepEqual([message().text, message().isAbsent], ["South", true]);
  });

  test(`one that was deleted stays deleted, ${when}`, async () => {
    const { message } = await move([eventAt(1), eventAt(2, redactionOf(idAt(1)))], isNewVisit);
    assert.deepEqual([message().text, message().deletion?.event_id], ["", idAt(2)]);
  });
}

test("one that reaches the host as withdrawn goes", async () => {
  const { host, timeline, message } = await move([eventAt(1)], false);
  host.held = eventAt(1, { unsigned: { "chat.harbor.withdrawn": "banned" } as never });
  await timeline.explain(idAt(1));
  assert.deepEqual([message().text, message().withdrawn], ["", "banned"]);
});

const CATCHING_UP = new Refusal(503, "CHAT.HARBOR_CATCHING_UP", "");
const topicAt = (place: number, topic: string) =>
  eventAt(place, { type: "m.room.topic", state_key: "", content: { topic } });
const EVERYWHERE = [topicAt(9, "Old"), eventAt(10), eventAt(11)];
const ONLY_AT_FIRST = [
  eventAt(12, redactionOf(idAt(10))),
  eventAt(13, editOf(idAt(11), "Room 9")),
  topicAt(14, "New"),
];
const shownIn = ({ messages, state }: Room) => [
  ...messages.value.map(({ text }) => text),
  state.topic.value,
];

for (const isNewVisit of [false, true])
  for (const [host, answer, expected] of [
    ["lacks them", CATCHING_UP, ["", "Room 9", "New"]],
    [
      "has withdrawn them",
      eventAt(12, { unsigned: { "chat.harbor.withdrawn": "banned" } as never }),
      ["message 10", "message 11", "Old"],
    ],
  ] as const)
    test(`a deletion, an edit and a topic, after a ${isNewVisit ? "reload at" : "move to"} a host that ${host}`, async () => {
      const [storage, node] = [memoryStorage(), { $12: answer, $13: answer, $14: answer }];
      let app = await open([...EVERYWHERE, ...ONLY_AT_FIRST], storage, node);
      app.session.saveHistory();
      if (isNewVisit) app = await open(EVERYWHERE, storage, node);
      else await app.sync(whole(EVERYWHERE), { "chat.harbor.afresh": true });
      assert.deepEqual(shownIn(app.room), expected);
    });

test("a message stays at a host that lacks it and is catching up", async () => {
  const { room, sync } = await open([eventAt(10)], memoryStorage(), { $10: CATCHING_UP });
  await sync(whole([]), { "chat.harbor.afresh": true });
  await room.timeline.explain(idAt(10));
  assert.equal(room.message(idAt(10))?.text, "message 10");
});

test("a deleted message stays deleted for its author when she is banned", async () => {
  const own = eventAt(10, { sender: ANA });
  const { room, sync } = await open([own, eventAt(11, redactionOf(own.event_id))]);
  await sync(roomSync([memberAt(12, ANA, "ban")]));
  assert.equal(room.message(own.event_id)?.text, "");
});

const MOVED = { "chat.harbor.afresh": true };
const BAN = { ...memberAt(11, BEN, "ban"), sender: ANA };
const RESTORED = eventAt(10);
RESTORED.unsigned["chat.harbor.restored"] = true;

for (const [host, answer, copy, expected] of [
  ["lacks the ban", new Refusal(404, "M_NOT_FOUND", ""), eventAt(10), ""],
  ["counts it despite the ban", BAN, eventAt(10), "message 10"],
  ["has restored it", CATCHING_UP, RESTORED, "message 10"],
] as const)
  for (const isNewVisit of [false, true])
    for (const [ban, told] of [
      ["a ban", roomSync([BAN])],
      ["a ban from the venue", roomSync([], { "chat.harbor.withdrawn_by": idAt(11) })],
    ] as const)
      test(`what ${ban} has withdrawn, after a ${isNewVisit ? "reload at" : "move to"} a host that ${host}`, async () => {
        const [storage, node] = [memoryStorage(), { $11: answer }];
        let app = await open([eventAt(10)], storage, node);
        await app.sync({ ...told, "chat.harbor.withdrawn": { [idAt(10)]: "banned" } });
        app.session.saveHistory();
        if (isNewVisit) app = await open([copy], storage, node);
        else await app.sync(whole([copy]), MOVED);
        assert.equal(app.room.message(idAt(10))!.text, expected);
      });

for (const [host, answer, expected] of [
  ["has only its message", CATCHING_UP, 1],
  [
    "has withdrawn it",
    eventAt(11, { unsigned: { "chat.harbor.withdrawn": "banned" } as never }),
    0,
  ],
] as const)
  test(`a reaction, at a host that ${host}`, async () => {
    const events = [eventAt(10), eventAt(11, reactionTo(idAt(10)))];
    const { room, sync } = await open(events, memoryStorage(), { $11: answer });
    await sync(whole([eventAt(10)]), MOVED);
    assert.equal(room.message(idAt(10))!.reactions?.length ?? 0, expected);
  });

test("a host's failure does not bring back a message that it has withdrawn", async () => {
  const node = { $10: new Refusal(500, "M_UNKNOWN", "") };
  const { room, sync } = await open([eventAt(10)], memoryStorage(), node);
  await sync(whole([]));
  await room.timeline.explain(idAt(10)).catch(() => {});
  assert.equal(room.message(idAt(10))?.text ?? "", "");
});

test("a room that she joined on another device stays at a host that lacks the join, until it has it", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  const node: Record<string, unknown> = {
    whoami: { "chat.harbor.hosted": true },
    $1: new Refusal(404, "M_NOT_FOUND", ""),
  };
  const { session, sync } = await open([eventAt(10)], memoryStorage(), node);

  await sync(undefined, MOVED);
  assert.equal(session.room("!room")?.message(idAt(10))?.text, "message 10");

  node.$1 = {};
  context.mock.timers.tick(30_000);
  await sync(undefined);
  assert.equal(session.room("!room"), undefined);
});

test("and it stays for good once the host tells of it", async (context) => {
  context.mock.timers.enable({ apis: ["Date"] });
  const node: Record<string, unknown> = {
    whoami: { "chat.harbor.hosted": true },
    $1: new Refusal(404, "M_NOT_FOUND", ""),
  };
  const { session, sync, room } = await open([eventAt(10)], memoryStorage(), node);
  await sync(undefined, MOVED);

  node.$1 = {};
  context.mock.timers.tick(30_000);
  await sync(whole([eventAt(10)]));

  assert.equal(session.room("!room"), room);
});

test("and through a reload there", { todo: "xb4: the saved history is dropped" }, async () => {
  const storage = memoryStorage();
  const node = { whoami: { "chat.harbor.hosted": true }, $1: new Refusal(404, "M_NOT_FOUND", "") };
  (await open([eventAt(10)], storage, node)).session.saveHistory();

  const { session } = await open([], storage, node, null as never);

  assert.ok(session.room("!room"));
});
