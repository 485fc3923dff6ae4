import assert from "node:assert/strict";
import { test } from "node:test";
import { gistOf } from "../../../main/ts/chat/conversation/useMessage";
import { followUse } from "../../../main/ts/chat/shell/tabs";
import { MEMBERS, open, whole } from "./app";
import {
  ANA,
  BEN,
  editOf,
  eventAt,
  idAt,
  memberAt,
  memoryStorage,
  roomSync,
  settle,
} from "./fakes";

test("one stream brings every sync", async () => {
  const { paths, sync, room } = await open([]);
  await sync(roomSync([eventAt(10)]));
  assert.equal(room.messages.value.length, 1);
  assert.deepEqual(
    paths.filter((path) => path.includes("/sync")),
    ["/_matrix/client/unstable/chat.harbor/sync?compact=1&heartbeat=30000"],
  );
});

test("a new stream goes on from the last cursor, even a heartbeat's", async () => {
  const { paths, sync, session } = await open([]);
  await sync(undefined, { next_batch: "later", rooms: undefined, "chat.harbor.status": undefined });
  session.reconnect();
  await sync(undefined);
  assert.match(paths.filter((path) => path.includes("/sync")).at(-1)!, /since=later$/);
});

test("a whole state that all members share leaves the user in the room", async () => {
  const { sync, room } = await open([]);
  await sync(roomSync([], { state: { events: [MEMBERS[1]!], "chat.harbor.whole": true } }));
  assert.equal(room.membership.value, "join");
});

test("a message behind the marker is late until it is seen, and one after it is just unread", async () => {
  const { sync, room, readAll } = await open([eventAt(10), eventAt(30)]);
  readAll();
  await sync(roomSync([eventAt(5), eventAt(20), eventAt(40, { content: { body: "hi @ana!" } })]));
  assert.deepEqual(
    room.reading.late.value.map(({ id }) => id),
    [idAt(5), idAt(20)],
  );
  assert.deepEqual([room.reading.unread.value, room.reading.mentions.value], [3, 1]);
  readAll();
  assert.deepEqual(
    room.reading.late.value.map(({ id }) => id),
    [idAt(5)],
  );
});

test("what came late while the app was closed is found", async () => {
  const storage = memoryStorage();
  (await open([eventAt(10), eventAt(30)], storage)).readAll();
  const { room } = await open([eventAt(10), eventAt(20), eventAt(30)], storage);
  assert.deepEqual(
    room.reading.late.value.map(({ id }) => id),
    [idAt(20)],
  );
});

test("an own message that was withdrawn while the app was closed says why", async () => {
  const [storage, own] = [memoryStorage(), eventAt(20, { sender: ANA })];
  await (await open([eventAt(10)], storage)).sync(roomSync([own]));
  const marker = {
    ...own,
    content: {},
    unsigned: { ...own.unsigned, "chat.harbor.withdrawn": "kicked" },
  };
  const { room } = await open([eventAt(10)], storage, { [own.event_id]: marker });
  await room.recallWithdrawn();
  assert.deepEqual(
    room.messages.value.map(({ withdrawn }) => withdrawn),
    [undefined, "kicked"],
  );
});

test("superseded events change no state, and whole state forgets the rest", async () => {
  const { sync, room } = await open([]);
  await sync(roomSync([], { "chat.harbor.superseded": [memberAt(3, BEN, "leave")] }));
  assert.equal(room.state.joinedCount.value, 2);
  await sync(whole([], [MEMBERS[0]!]));
  assert.equal(room.state.joinedCount.value, 1);
});

test("a message is not said to be only on one node once another has shown it", async () => {
  const { session, sync } = await open([]);
  const [atFirst, safe] = [eventAt(10, { sender: ANA }), eventAt(11, { sender: ANA })];
  atFirst.unsigned["chat.harbor.delivery"] = "only_on_this_device";
  safe.unsigned["chat.harbor.delivery"] = "reached_home";
  await sync(roomSync([atFirst, safe]));
  assert.equal(session.deliveries.of(atFirst.event_id), "only_on_this_device");

  await sync(whole([eventAt(10, { sender: ANA }), eventAt(11, { sender: ANA })]));

  assert.equal(session.deliveries.of(atFirst.event_id), undefined);
  assert.equal(session.deliveries.of(safe.event_id), "reached_home");
});

test("a delivery never moves back, and a sync afresh forgets the rooms that it leaves out", async () => {
  const { session, sync } = await open([]);
  const own = eventAt(10, { sender: ANA });
  own.unsigned["chat.harbor.delivery"] = "only_on_this_device";
  await sync(undefined, { "chat.harbor.delivery": { [own.event_id]: "reached_home" } });
  await sync(roomSync([own]));
  assert.equal(session.deliveries.of(own.event_id), "reached_home");
  await sync(undefined, { "chat.harbor.afresh": true });
  assert.deepEqual(session.rooms.value, []);
});

test("a block holds at once, follows the user to a new host, and its end has the history read again", async () => {
  const { session, sync, room, paths } = await open([eventAt(10)]);
  const uploads = () => paths.filter((path) => path.endsWith("chat.harbor.choices")).length;
  const told = (ignored_users: object, choice: [number, boolean]) => ({
    account_data: {
      events: [
        { type: "m.ignored_user_list", content: { ignored_users } },
        { type: "chat.harbor.choices", content: { [`block ${BEN}`]: choice } },
      ],
    },
  });
  session.blocked.block(BEN);
  assert.deepEqual([room.messages.value.length, uploads()], [0, 1]);

  await sync(whole([eventAt(10)]), { "chat.harbor.afresh": true });
  assert.deepEqual([room.messages.value.length, uploads()], [0, 2]);

  const later = Date.now() + 60_000;
  await sync(undefined, told({ [BEN]: {} }, [later, true]));
  await sync(undefined, told({}, [later + 1, false]));
  assert.deepEqual([room.messages.value.length, uploads()], [1, 2]);
  assert.doesNotMatch(paths.filter((path) => path.includes("/sync")).at(-1)!, /since=/);
});

test("an edit counts even if a false clock puts it before its message, or before all that is loaded", async () => {
  const bundled = {
    "chat.harbor.order": "",
    "m.relations": { "m.replace": eventAt(3, editOf(idAt(12), "c")) },
  };
  const { room, sync } = await open([eventAt(10), eventAt(11), eventAt(12, { unsigned: bundled })]);
  await sync(roomSync([eventAt(9, editOf(idAt(10), "a")), eventAt(4, editOf(idAt(11), "b"))]));

  assert.deepEqual(
    room.messages.value.map(({ text }) => text),
    ["a", "b", "c"],
  );
});

test("a message that the next node only lacks is not called withdrawn", async () => {
  const { room, sync } = await open([eventAt(10), eventAt(11)]);
  await sync(whole([eventAt(10)]), { "chat.harbor.afresh": true });

  assert.equal(gistOf(room.message(idAt(11)), room), "Not available");
});

test("of six tabs only the three that were used last keep a stream, and the others ask", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const [storage, tabs] = [memoryStorage(), [] as Awaited<ReturnType<typeof open>>[]];
  while (tabs.length < 6) tabs.push(await open([], storage));
  tabs[5]!.session.lease.seize();
  for (const { session } of tabs) session.reload();
  for (const place of [10, 11]) {
    await settle();
    t.mock.timers.tick(3_000);
    for (const { sync } of tabs) await sync(roomSync([eventAt(place)]));
  }

  const streams = tabs.map(({ paths }) => paths.filter((path) => path.includes("/sync")).length);
  assert.deepEqual(streams, [1, 1, 3, 3, 3, 2]);
  for (const { room } of tabs) assert.equal(room.messages.value.length, 2);
});

test("a tab keeps no stream while it is frozen", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const document = new EventTarget();
  Object.assign(globalThis, { document, addEventListener() {} });
  const { session, paths } = await open([]);
  t.after(followUse(session));
  const streamsAfter = async (type: string) => {
    document.dispatchEvent(new Event(type));
    if (type === "resume") t.mock.timers.tick(3_000);
    await settle();
    return paths.filter((path) => path.includes("/sync")).length;
  };

  assert.deepEqual([await streamsAfter("freeze"), session.lease.hold()], [1, false]);
  assert.deepEqual([await streamsAfter("resume"), session.lease.hold()], [2, true]);
});
