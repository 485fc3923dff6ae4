import assert from "node:assert/strict";
import { test } from "node:test";
import { orderOf, type RoomEvent } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import type { Room } from "../../../main/ts/chat/model/Room";
import { Finder } from "../../../main/ts/chat/rooms/Finder";
import { historyToSave } from "../../../main/ts/chat/roaming/savedHistory";
import { Refusal } from "../../../main/ts/common/api";
import { MEMBERS, open, whole } from "./app";
import {
  ANA,
  BEN,
  editOf,
  eventAt,
  idAt,
  memberAt,
  memoryStorage,
  redactionOf,
  roomSync,
} from "./fakes";

test("opened with no host, a direct conversation has the name of a partner who never wrote", async () => {
  const state = [
    ...MEMBERS,
    eventAt(3, { type: "m.room.create", state_key: "", content: { creator: ANA } }),
    eventAt(4, { type: "chat.harbor.setting", state_key: "direct", content: { value: BEN } }),
  ];
  const online = await open([], memoryStorage(), {}, whole([eventAt(10, { sender: ANA })], state));
  const saved = historyToSave([online.room], undefined).rooms["!room"];

  const offline = await open([], memoryStorage(), {}, saved);

  assert.equal(offline.room.state.name.value, "Ben");
});

test("what she had read before a ban is not late when she is back", async () => {
  const { room, sync, readAll } = await open([eventAt(10), eventAt(11)]);
  readAll();
  await sync(roomSync([{ ...memberAt(12, ANA, "ban", "Ana"), sender: BEN }]));

  await sync(whole([eventAt(10), eventAt(11), memberAt(14, ANA, "join", "Ana")]));

  assert.equal(room.messages.value.length, 2);
  assert.deepEqual(room.reading.late.value, []);
});

test("a search at a host that is behind goes by the edits and deletions that the page has", async () => {
  const said = [eventAt(10), eventAt(11), eventAt(12)];
  const deletion = eventAt(14, { type: "m.room.redaction", redacts: idAt(11), content: {} });
  const { room } = await open([...said, eventAt(13, editOf(idAt(10), "hall 9")), deletion]);
  const find = async (term: string, atHost: RoomEvent[]) => {
    const results = atHost.map((event) => ({ result: { ...event, room_id: room.id } }));
    const request = async () => ({ search_categories: { room_events: { results } } });
    const finder = new Finder(request as Request, term, undefined, [], [room]);
    await finder.findMore();
    return finder.hits.value.map(({ message }) => message.text);
  };

  assert.deepEqual(await find("message", said), ["message 12"]);
  assert.deepEqual(await find("hall", []), ["hall 9"]);
});

/** @param host its copy of each event that it holds */
async function search(room: Room, term: string, hits: RoomEvent[], host: RoomEvent[] = []) {
  const results = hits.map((event) => ({ result: { ...event, room_id: room.id } }));
  const request = async (_: string, path: string) =>
    path === "/search"
      ? { search_categories: { room_events: { results } } }
      : (host.find(({ event_id }) => path.endsWith(encodeURIComponent(event_id))) ??
        Promise.reject(new Refusal(404, "M_NOT_FOUND", "")));
  const finder = new Finder(request as Request, term, undefined, [], [room]);
  await finder.findMore();
  return finder.hits.value.map(({ message }) => message.text);
}

test("after a long absence a search goes by the host's edits and deletions", async () => {
  const edit = eventAt(11, editOf(idAt(10), "Luigi"));
  const { room, sync } = await open([eventAt(10), edit]);
  const timeline = { events: [eventAt(99)], limited: true, prev_batch: `t${orderOf(eventAt(98))}` };
  await sync(roomSync([], { timeline }));
  const having = (unsigned: object) => eventAt(10, { unsigned: unsigned as never });
  const deleted = having({ redacted_because: eventAt(12, redactionOf(idAt(10))) });
  const edited = having({
    "m.relations": { "m.replace": eventAt(12, editOf(idAt(10), "Sakura")) },
  });

  for (const edits of [[edit], []]) {
    assert.deepEqual(await search(room, "Luigi", [], [deleted, ...edits]), []);
    assert.deepEqual(await search(room, "Luigi", [], [edited, ...edits]), []);
    assert.deepEqual(await search(room, "Sakura", [edited], [edited, ...edits]), ["Sakura"]);
  }
  // A host that holds the edit and does not apply it has had it deleted. One that lacks it is behind.
  const plain = eventAt(10);
  assert.deepEqual(await search(room, "Luigi", [], [plain, edit]), []);
  assert.deepEqual(await search(room, "message", [plain], [plain, edit]), ["message 10"]);
  assert.deepEqual(await search(room, "Luigi", [], [plain]), ["Luigi"]);
  assert.deepEqual(await search(room, "message 10", [plain], [plain]), []);
});

test("a search finds what the page shows and its host lacks, once", async () => {
  const node = { $10: new Refusal(404, "M_NOT_FOUND", "") };
  const { room, sync } = await open([eventAt(10)], memoryStorage(), node);
  await sync(whole([]), { "chat.harbor.afresh": true });
  await room.timeline.explain(idAt(10));

  assert.deepEqual(await search(room, "message", []), ["message 10"]);
  assert.deepEqual(await search(room, "message", [eventAt(10)], [eventAt(10)]), ["message 10"]);
});
