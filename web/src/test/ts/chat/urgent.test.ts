import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { orderOf, type RoomEvent } from "../../../main/ts/chat/model/events";
import { fold } from "../../../main/ts/chat/model/pinRegisters";
import { pinsIn, replacementOf } from "../../../main/ts/chat/model/pins";
import { Session } from "../../../main/ts/chat/model/Session";
import { pathOf } from "../../../main/ts/chat/notices/heed";
import { Refusal } from "../../../main/ts/common/api";
import { MEMBERS, open, whole } from "./app";
import {
  ANA,
  editOf,
  eventAt,
  idAt,
  memberAt,
  memoryStorage,
  redactionOf,
  roomSync,
  seeded,
  settle,
} from "./fakes";

const settingAt = (place: number, state_key: string, value: string) =>
  eventAt(place, { type: "chat.harbor.setting", state_key, content: { value } });
const NORTH = eventAt(10, { content: { body: "NORTH" } });
const PIN = settingAt(11, "pin.10", "urgent");
const SOUTH = eventAt(12, editOf(idAt(10), "SOUTH"));
const LACKED = new Refusal(404, "M_NOT_FOUND", "");

const announcements = (events: RoomEvent[], state: RoomEvent[] = []) => ({
  ...whole(events, [...MEMBERS, settingAt(3, "announcements", "true"), ...state]),
  summary: { "m.joined_member_count": 2, "chat.harbor.official": true },
});

const told = (body: string) => ({
  chunk: [
    {
      ...{ room_id: "!room", event_id: idAt(10), sender_name: "Ben", origin_server_ts: 10, body },
      pin: { event_id: PIN.event_id, order: orderOf(PIN) },
    },
  ],
});

async function reader(t: TestContext, node = {}, first = announcements([NORTH, PIN])) {
  const storage = memoryStorage();
  const app = await open([], storage, node, first);
  t.after(app.session.urgent.follow());
  await settle();
  const banners = () => app.session.urgent.shown.value.map(({ body }) => body);
  return { ...app, storage, banners, dismiss: () => app.session.urgent.dismiss(idAt(10)) };
}

test("a dismissal holds until the wording changes, or it is made urgent again", async (t) => {
  const { sync, banners, dismiss } = await reader(t);
  const steps: [RoomEvent, ...string[]][] = [
    [eventAt(12)],
    [eventAt(13, editOf(idAt(10), "SOUTH")), "SOUTH"],
    [eventAt(14, editOf(idAt(10), "SOUTH"))],
    [eventAt(15, editOf(idAt(10), "WEST")), "WEST"],
    [eventAt(16, redactionOf(idAt(15))), "SOUTH"],
    [settingAt(17, "pin.10", "urgent"), "SOUTH"],
  ];
  assert.deepEqual(banners(), ["NORTH"]);
  for (const [event, ...expected] of steps) {
    dismiss();
    await sync(roomSync([event]));
    assert.deepEqual(banners(), expected, event.event_id);
  }
  await sync(roomSync([eventAt(18, redactionOf(idAt(10)))]));
  assert.deepEqual(banners(), []);
});

test("a host that is behind neither ends one nor brings its old wording back", async (t) => {
  const node = { [SOUTH.event_id]: LACKED, [PIN.event_id]: PIN as unknown };
  const { sync, banners } = await reader(t, node, announcements([NORTH, PIN, SOUTH]));
  await sync(announcements([NORTH, PIN]));
  assert.deepEqual(banners(), ["SOUTH"]);
  node[PIN.event_id] = LACKED;
  await sync(announcements([]));
  assert.deepEqual(banners(), ["SOUTH"]);
  await sync(roomSync([settingAt(20, "pin.10", "")]));
  assert.deepEqual(banners(), []);
});

test("one that is far back is asked for, and is there at the next start with no host", async (t) => {
  let body = "NORTH";
  const first = announcements([eventAt(90)], [PIN]);
  const { sync, banners, storage } = await reader(t, { urgent: () => told(body) }, first);
  assert.deepEqual(banners(), ["NORTH"]);
  await sync(roomSync([eventAt(91, editOf(idAt(10), (body = "SOUTH")))]));
  assert.deepEqual(banners(), ["SOUTH"]);

  const offline = new Session(ANA, () => new Promise(() => {}), storage);
  assert.equal(offline.urgent.shown.value[0]?.body, "SOUTH");
});

test("whoever has left the announcements still gets one, and its end", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const node = { announcements: { room_id: "!room" }, urgent: { chunk: [] as object[] } };
  const { banners } = await reader(t, node, announcements([], [memberAt(9, ANA, "leave")]));
  for (const [answer, ...expected] of [[told("NORTH"), "NORTH"], [{ chunk: [] }]] as const) {
    node.urgent = { chunk: [...answer.chunk] };
    t.mock.timers.tick(5_000);
    await settle();
    assert.deepEqual(banners(), expected);
  }
});

test("a withdrawn one stays away after a reload, until a host that holds the ban runs it", async (t) => {
  const ends = { [idAt(10)]: { event_id: idAt(12), order: "~" } };
  const { sync, storage } = await reader(t, { urgent: { chunk: [], ends } });
  await sync(roomSync([], { "chat.harbor.withdrawn": { [idAt(10)]: "revoked" } }));
  for (const [ban, expected] of [
    [LACKED, 0],
    [{}, 1],
  ] as const) {
    const node = { urgent: told("NORTH"), [idAt(12)]: ban };
    const { session } = await open([], storage, node, announcements([eventAt(90)], [PIN]));
    t.after(session.urgent.follow());
    await settle();
    assert.equal(session.urgent.shown.value.length, expected);
  }
});

test("a correction that a later one has beaten ends, and stays ended", async (t) => {
  const [pin, winner] = [settingAt(21, "pin.20", "urgent"), settingAt(22, "pin.9", idAt(20))];
  const [running] = told("message 20").chunk;
  const now = {
    ...running,
    event_id: idAt(20),
    wordings: [9, 10, 20].map(idAt),
    pin: { event_id: pin.event_id, order: orderOf(pin) },
  };
  const { sync, banners } = await reader(t, { urgent: { chunk: [now] } });
  await sync(roomSync([settingAt(12, "pin.9", idAt(10)), eventAt(20), pin, winner]));
  assert.deepEqual(banners(), ["message 20"]);
  await sync(roomSync([settingAt(23, "pin.20", "")]));
  assert.deepEqual(banners(), []);
});

const MOVED = { "chat.harbor.afresh": true };
const FIRE = eventAt(30, { content: { body: "FIRE" } });

for (const [how, answer] of Object.entries({
  "is catching up": new Refusal(503, "CHAT.HARBOR_CATCHING_UP", ""),
  "never answers": () => new Promise(() => {}),
}))
  test(`a new one shows at a host that lacks an old one, and ${how}`, async (t) => {
    const { sync, banners, dismiss } = await reader(t, { [PIN.event_id]: answer });
    dismiss();
    await sync(announcements([FIRE, settingAt(31, "pin.30", "urgent")]));
    assert.deepEqual(banners(), ["FIRE"]);
  });

for (const end of [settingAt(20, "pin.10", ""), eventAt(20, redactionOf(idAt(10)))])
  test(`one that was ended by ${end.type} comes back only if that is withdrawn`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    const node = { [end.event_id]: LACKED as unknown };
    const { sync, banners, storage } = await reader(t, node);
    await sync(roomSync([end]));
    await sync(announcements([NORTH, PIN]), MOVED);
    assert.deepEqual(banners(), []);

    const { urgent } = (await open([], storage, node, announcements([NORTH, PIN]))).session;
    t.after(urgent.follow());
    await settle();
    assert.equal(urgent.shown.value.length, 0);
    node[end.event_id] = end;
    t.mock.timers.tick(15_000);
    await settle();
    assert.equal(urgent.shown.value[0]?.body, "NORTH");
  });

test("for an outsider too, a host that is behind neither ends one nor brings it back", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const end = { event_id: idAt(20), order: orderOf(eventAt(20)) };
  const node = {
    announcements: { room_id: "!room" },
    urgent: told("NORTH") as object,
    $11: LACKED,
    $20: LACKED,
  };
  const { banners } = await reader(t, node, announcements([], [memberAt(9, ANA, "leave")]));
  const steps: [object, ...string[]][] = [
    [{ chunk: [] }, "NORTH"],
    [{ chunk: [], ends: { $10: end } }],
    [told("NORTH")],
  ];
  for (const [answer, ...expected] of steps) {
    node.urgent = answer;
    t.mock.timers.tick(5_000);
    await settle();
    assert.deepEqual(banners(), expected);
  }
});

const vectors = JSON.parse(readFileSync("../docs/urgent-vectors.json", "utf8"));
for (const { name, writes, registers } of vectors.cases)
  test(`the vector "${name}" folds as on the node`, () => {
    const numbered = (writes as [string, string][]).map(([message, value], index) => {
      return { message, value, index };
    });
    const folded = fold(numbered).map((each) => ({ ...each, write: each.write.index }));
    assert.deepEqual(folded, registers);
  });

test("the loser of a split is marked as replaced, and ends with the winner", async (t) => {
  const { sync, banners, room } = await reader(t);
  await sync(roomSync([eventAt(22), settingAt(23, "pin.10", "urgent $22")]));
  const lost = settingAt(21, "pin.10", "urgent $20");
  await sync(roomSync([eventAt(20)], { "chat.harbor.superseded": [lost] }));
  assert.deepEqual(banners(), ["message 22"]);
  assert.deepEqual(
    pinsIn(room).map(({ message }) => message),
    ["$22"],
  );

  await sync(roomSync([settingAt(24, "pin.10", "")]));
  assert.deepEqual([banners(), pinsIn(room)], [[], []]);
  const replacements = ["$10", "$20", "$22"].map((id) => replacementOf(room, id));
  assert.deepEqual(replacements, ["$22", "$22", undefined]);
});

test("an edit that is later than a correction gives the words, as the node says", async (t) => {
  const [west, correction] = [
    eventAt(12, { content: { body: "WEST" } }),
    settingAt(13, "pin.10", "urgent $12"),
  ];
  const edit = eventAt(14, editOf(idAt(10), "SOUTH"));
  const stepOf = (event: RoomEvent) => ({ event_id: event.event_id, order: orderOf(event) });
  const edited = {
    ...told("SOUTH").chunk[0],
    wordings: [idAt(10), idAt(12)],
    pin: stepOf(correction),
    edit: stepOf(edit),
  };
  const { sync, banners, session } = await reader(t, { urgent: { chunk: [edited] } });
  await sync(roomSync([west, correction]));
  assert.deepEqual(banners(), ["WEST"]);

  await sync(roomSync([edit]));
  assert.deepEqual(banners(), ["SOUTH"]);
  assert.equal(replacementOf(session.room("!room")!, idAt(12)), idAt(10));
  assert.match(pathOf(session.urgent.shown.value[0]!, "shown"), /%2414.shown$/);
});

test("what an earlier release kept of a corrected one leaves its correction running", async (t) => {
  const [pin, link] = [settingAt(21, "pin.20", "urgent"), settingAt(22, "pin.10", "$20")];
  const step = (event: RoomEvent) => ({ event_id: event.event_id, order: orderOf(event) });
  const [first] = told("").chunk;
  const kept = [
    { ...first, event_id: "$20", body: "message 20", pin: step(pin), dismissed: false },
    { ...first, end: step(link) },
  ];
  const storage = memoryStorage();
  storage.setItem(`harbor/${ANA}/urgent`, JSON.stringify(kept));
  const all = announcements([NORTH, PIN, eventAt(20), pin, link]);
  const { urgent } = (await open([], storage, { $22: LACKED }, all)).session;
  t.after(urgent.follow());
  await settle();
  assert.deepEqual(
    urgent.shown.value.map(({ body }) => body),
    ["message 20"],
  );
});

test("a page that moves between split hosts shows the last write that it has met", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  for (let seed = 1; seed <= 40; seed++) {
    const random = seeded(seed);
    const hosts = [new Set([NORTH, PIN]), new Set([NORTH, PIN])];
    let [at, last] = [0, PIN];
    const heldHere = () => [...hosts[at]!].sort((a, b) => a.origin_server_ts - b.origin_server_ts);
    const copyOf = (id: string) => heldHere().find((each) => each.event_id === id) ?? LACKED;
    const node = new Proxy(
      {},
      { get: (_, name: string) => (name.startsWith("$") ? copyOf(name) : undefined) },
    );
    const { sync, banners } = await reader(t, node);
    for (let place = 20; place < 80; place += 2) {
      const [host, move] = [hosts[random(2)]!, random(5)];
      if (move < 2)
        host.add(eventAt(place)).add(settingAt(place + 1, "pin.10", `urgent $${place}`));
      if (move === 2) host.add(settingAt(place + 1, "pin.10", ""));
      if (move === 3) for (const event of hosts[random(2)]!) host.add(event);
      at = random(2);
      await sync(announcements(heldHere()), MOVED);
      for (const event of heldHere())
        if (event.state_key && orderOf(event) > orderOf(last)) last = event;
      const value = last.content.value as string;
      const words = value === "urgent" ? "NORTH" : value.replace("urgent $", "message ");
      assert.deepEqual(banners(), value ? [words] : [], `seed ${seed}, place ${place}`);
    }
  }
});
