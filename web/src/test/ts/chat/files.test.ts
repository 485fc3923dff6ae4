import assert from "node:assert/strict";
import { test } from "node:test";
import type { Attachment } from "../../../main/ts/chat/files/attachment";
import { Files, type Unsent } from "../../../main/ts/chat/files/Files";
import { Outbox } from "../../../main/ts/chat/model/Outbox";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { Refusal } from "../../../main/ts/common/api";
import { eventAt, memoryStorage, memoryTable, settle } from "./fakes";

const FILE: Attachment = {
  hash: "ab".repeat(20),
  size: 16,
  key: "00".repeat(16),
  type: "",
  width: 0,
  height: 0,
  preview: "",
  name: "",
};

test("an entry that a sync shows before its answer comes stays until its file knows the message", async () => {
  const shelf = new Shelf(memoryStorage(), "");
  const told: [string, () => void][] = [];
  const outbox = new Outbox(shelf, () => new Promise(() => {}), {
    onFileSent: (_, eventId) => new Promise((stored) => told.push([eventId, stored])),
  });
  await outbox.add("!room", { kind: "post", text: "slides.pdf", file: FILE });
  const event = eventAt(1);
  event.unsigned.transaction_id = outbox.entries.value[0]!.id;

  outbox.echoed(event);
  await settle();

  assert.equal(told[0]?.[0], event.event_id);
  assert.deepEqual(outbox.entries.value, []);
  assert.ok(outbox.mayHold(() => true));
  told[0]![1]();
  await settle();
  assert.deepEqual(shelf.all(), []);
});

test("a file that a host has refused goes once there is room, and is not uploaded in vain", async ({
  mock,
}) => {
  mock.timers.enable({ apis: ["setTimeout"] });
  let [now, uploads, isFull] = [0, 0, true];
  mock.method(Date, "now", () => now);
  const request = (async (method: string) => {
    if (method === "PUT") uploads++;
    if (method === "GET") return {};
    if (isFull) throw new Refusal(403, "M_RESOURCE_LIMIT_EXCEEDED", "No room.");
    return { delivery: "left_this_device" };
  }) as Request;
  const table = memoryTable<Unsent>("hash");
  await table.put([{ hash: FILE.hash, encrypted: new Uint8Array(16), keptAt: 0, eventId: "$1" }]);
  const passAMinute = async () => {
    for (let second = 0; second < 60; second++, now += 1_000) {
      await settle();
      mock.timers.tick(1_000);
    }
  };

  void new Files(request, table, () => false).deliver();
  await passAMinute();
  assert.equal(uploads, 1);
  isFull = false;
  await passAMinute();

  assert.deepEqual([uploads, await table.all()], [2, []]);
});
