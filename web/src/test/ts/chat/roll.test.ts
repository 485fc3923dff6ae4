import assert from "node:assert/strict";
import { test } from "node:test";
import { effect } from "@preact/signals";
import type { RoomEvent } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Roll } from "../../../main/ts/chat/model/Roll";
import { ANA, BEN, memberAt, settle } from "./fakes";

const [ana, ben] = [memberAt(1, ANA, "join", "Ana"), memberAt(2, BEN, "join", "Ben")];

/** A roll that knows only Ana, and the questions that it has put to the node. */
function open() {
  const asked: { path: string; answer(...chunk: RoomEvent[]): Promise<unknown> }[] = [];
  const request = ((_, path) =>
    new Promise<unknown>((resolve) =>
      asked.push({ path, answer: (...chunk) => (resolve({ chunk }), settle()) }),
    )) as Request;
  const roll = new Roll("room", request);
  roll.apply([ana], true);
  return { roll, asked };
}

test("an unknown name is asked for once, and alone", async () => {
  const { roll, asked } = open();
  assert.deepEqual([roll.nameOf(ANA), roll.nameOf(BEN), roll.nameOf(BEN)], ["Ana", "u2", "u2"]);
  assert.deepEqual(
    asked.map(({ path }) => decodeURIComponent(path)),
    [`/rooms/room/members?chat.harbor.user=${BEN}`],
  );
  await asked[0]!.answer(ben);
  assert.equal(roll.nameOf(BEN), "Ben");
});

test("a list that a sync has overtaken undoes nothing", async () => {
  const { roll, asked } = open();
  roll.loadAll();
  roll.apply([memberAt(3, BEN, "leave", "Ben")], false);
  await asked[0]!.answer(ana, ben);
  assert.equal(roll.members.value.get(BEN)?.membership, "leave");
});

test("after a ban, names stay and nobody asks for them", () => {
  const { roll, asked } = open();
  roll.fill([ben]);
  roll.apply([ana], true);
  assert.equal(roll.nameOf(BEN), "Ben");
  assert.deepEqual([...roll.members.value.keys()], [ANA]);
  assert.equal(asked.length, 0);
});

test("an open list is loaded again after a ban, and one from before it is dropped", async () => {
  const { roll, asked } = open();
  const close = effect(() => void roll.loadAll());
  roll.apply([ana], true);
  await asked[0]!.answer(ana, ben);
  assert.equal(roll.members.value.size, 1);
  await asked[1]!.answer(ana, memberAt(3, BEN, "ban", "Ben"));
  assert.equal(roll.members.value.get(BEN)?.membership, "ban");
  close();
  roll.apply([ana], true);
  assert.equal(asked.length, 2);
});

test("a name from before a gap stays only while the node agrees with it", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  for (const [profile, shown] of [
    ["Pills", "Pills (u2)"],
    ["Ben", "u2"],
  ]) {
    const answer = (path: string) =>
      path.startsWith("/profile") ? { displayname: profile } : { chunk: [] };
    const roll = new Roll("!room", (async (_, path) => answer(path)) as Request);
    roll.apply([memberAt(1, BEN, "join", "Pills (u2)")], true);
    roll.apply([], true);
    assert.equal(roll.nameOf(BEN), "Pills (u2)");
    t.mock.timers.tick(1_000);
    await settle();
    assert.equal(roll.nameOf(BEN), shown);
  }
});
