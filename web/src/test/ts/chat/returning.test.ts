import assert from "node:assert/strict";
import { test } from "node:test";
import type { RoomEvent } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Finder } from "../../../main/ts/chat/rooms/Finder";
import { historyToSave } from "../../../main/ts/chat/roaming/savedHistory";
import { MEMBERS, open, whole } from "./app";
import { ANA, BEN, editOf, eventAt, idAt, memberAt, memoryStorage, roomSync } from "./fakes";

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
