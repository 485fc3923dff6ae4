import assert from "node:assert/strict";
import { test } from "node:test";
import { open, whole } from "./app";
import { eventAt, idAt, reactionTo, roomSync } from "./fakes";

/** It passes while the bug shows, and fails once that is fixed. */
const expectedToFail = (name: string, story: () => Promise<void>) =>
  test(`expected to fail: ${name}`, () => assert.rejects(story, assert.AssertionError));

const MOVED = { "chat.harbor.afresh": true };

expectedToFail("what a ban has withdrawn stays so at a host that lacks the ban", async () => {
  const { room, sync } = await open([eventAt(10)]);
  await sync(roomSync([], { "chat.harbor.withdrawn": { [idAt(10)]: "banned" } }));
  await sync(whole([eventAt(10)]), MOVED);
  assert.equal(room.message(idAt(10))!.text, "");
});

expectedToFail("a reaction stays at a host that has only its message", async () => {
  const { room, sync } = await open([eventAt(10), eventAt(11, reactionTo(idAt(10)))]);
  await sync(whole([eventAt(10)]), MOVED);
  assert.equal(room.message(idAt(10))!.reactions?.length, 1);
});
