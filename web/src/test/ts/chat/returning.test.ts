import assert from "node:assert/strict";
import { test } from "node:test";
import { historyToSave } from "../../../main/ts/chat/roaming/savedHistory";
import { MEMBERS, open, whole } from "./app";
import { ANA, BEN, eventAt, memberAt, memoryStorage, roomSync } from "./fakes";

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
