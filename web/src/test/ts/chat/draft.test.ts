import assert from "node:assert/strict";
import { test } from "node:test";
import { Draft, lettersTooMany } from "../../../main/ts/chat/model/Draft";
import type { Deed } from "../../../main/ts/chat/model/Outbox";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { open } from "./app";
import { ANA, eventAt, idAt, memoryStorage, redactionOf, roomSync } from "./fakes";

const DELETION = roomSync([eventAt(11, redactionOf(idAt(10)))]);

/** Ana had begun another message when she turned to edit one. No edit ever gets its answer. */
async function editing(text: string) {
  const never = new Proxy(
    {},
    { get: (_, name) => (/^\d/.test(String(name)) && new Promise(() => {})) || undefined },
  );
  const app = await open([eventAt(10, { sender: ANA })], memoryStorage(), never);
  const { draft } = app.room;
  draft.type("Begun");
  draft.edit(app.room.messages.value[0]!);
  draft.type(text);
  return { ...app, draft };
}

test("an edit of a message that was deleted while it was typed is kept, and not sent", async () => {
  const { draft, room, sync } = await editing("Reworded");
  await sync(DELETION);
  assert.equal(await draft.submit(), "gone");
  assert.deepEqual(draft.now.value, { text: "Begun\nReworded", isRescued: true });
  assert.deepEqual(room.outgoing.value, []);
});

test("an edit that is overtaken by a deletion comes back, once", async () => {
  const { draft, sync } = await editing("Reworded");
  assert.equal(await draft.submit(), "sent");
  await sync(DELETION);
  await sync(roomSync([eventAt(12)]));
  assert.deepEqual(draft.now.value, { text: "Begun\nReworded", isRescued: true });
});

test("an edit that changes nothing is not sent", async () => {
  const { draft, room } = await editing("message 10 ");
  await draft.submit();
  assert.deepEqual([draft.now.value, room.outgoing.value], [{ text: "Begun" }, []]);
});

test("a first line keeps its indent", async () => {
  const sent: Deed[] = [];
  const draft = new Draft(new Shelf(memoryStorage(), ""), async (deed) => sent.push(deed) > 0);
  draft.type(" \n\n    if a:\n\t\tb\n");
  await draft.submit();
  assert.deepEqual(sent, [{ kind: "post", text: "    if a:\n\t\tb", replyTo: undefined }]);
});

test("the excess of a long text is counted in its own letters", () => {
  const texts = ["a".repeat(8_000), "a".repeat(8_001), "林".repeat(3_000), "😀".repeat(2_005)];
  assert.deepEqual(texts.map(lettersTooMany), [0, 1, 334, 5]);
});
