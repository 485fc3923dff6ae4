import assert from "node:assert/strict";
import { test } from "node:test";
import { Refusal } from "../../../main/ts/common/api";
import { open } from "./app";
import { ANA, BEN, eventAt, idAt, memberAt, memoryStorage, roomSync } from "./fakes";

/** It passes while the bug shows, and fails once that is fixed. */
const expectedToFail = (name: string, story: () => Promise<void>) =>
  test(`expected to fail: ${name}`, () => assert.rejects(story, assert.AssertionError));

expectedToFail(
  "what a ban has withdrawn stays so after a reload at a host that lacks it",
  async () => {
    const storage = memoryStorage();
    const { session, sync } = await open([eventAt(10)], storage);
    const ban = { ...memberAt(11, BEN, "ban"), sender: ANA };
    await sync(roomSync([ban], { "chat.harbor.withdrawn": { [idAt(10)]: "banned" } }));
    session.saveHistory();
    const { room } = await open([eventAt(10)], storage, {
      $11: new Refusal(404, "M_NOT_FOUND", ""),
    });
    assert.equal(room.message(idAt(10))!.text, "");
  },
);
