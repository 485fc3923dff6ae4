import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Session } from "../../../main/ts/chat/model/Session";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { Readers, type SavedReaders } from "../../../main/ts/chat/sealing/Readers";
import { BEN, memberAt, memoryStorage, memoryTable, settle } from "./fakes";

const TOLD = { digest: "d", enrolments: [], invited: [], revoked: [], invitations: [], grants: [] };

function readersOf(answer: () => object, table = memoryTable<SavedReaders>("room")) {
  const session = {
    request: async () => answer(),
    room: () => ({ membership: { peek: () => "join" }, state: {} }),
  };
  const shelf = new Shelf(memoryStorage(), "");
  return new Readers("!room", session as unknown as Session, shelf, table);
}

async function pass(t: TestContext, seconds: number) {
  for (let i = 0; i <= seconds; i++) {
    await settle();
    t.mock.timers.tick(1_000);
  }
}

test("a page goes on asking what it owes, however long it is offline", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let [isOnline, answers] = [false, 0];
  const readers = readersOf(() => {
    if (!isOnline) throw new TypeError("Failed to fetch");
    return (answers++, TOLD);
  });
  void readers.refresh();
  await pass(t, 120);

  isOnline = true;
  await pass(t, 30);

  assert.equal(answers, 1);
});

test("a page that has written for someone without a device asks until that is over", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let [invited, answers] = [[BEN], 0];
  const readers = readersOf(() => (answers++, { ...TOLD, invited }));
  await readers.refresh();
  await pass(t, 30);
  assert.equal(answers, 1);

  readers.noteWriting({ epoch: "e", time: 1, users: [], gone: [] });
  await pass(t, 15);
  invited = [];
  await pass(t, 60);

  assert.equal(answers, 3);
});

test("a browser that has lost its shelf in a kill still leaves out whom it saw removed", async () => {
  const table = memoryTable<SavedReaders>("room");
  const kick = memberAt(5, BEN, "leave", "Ben");
  readersOf(() => TOLD, table).noteMembers([kick]);
  await settle();

  const next = readersOf(() => TOLD, table);
  next.noteSealed();
  await next.restored;

  assert.deepEqual(next.exclusions().departures, { [BEN]: kick.event_id });
  assert.ok(next.isSealed.value);
});

test("a lone key is kept until the last of those whom it is for has had it", async () => {
  const table = memoryTable<SavedReaders>("room");
  const readers = readersOf(() => TOLD, table);
  const isKept = async () => (await settle(), JSON.stringify(await table.all()).includes("walrus"));
  const key = { epoch: "e", secret: "walrus", share: "$s", holder: "h" };
  await readers.keepLoneKey({ ...key, invited: [2, 3], owed: [2, 3] });

  readers.noteGranted("e", [2]);
  readers.noteGranted("other", [3]);
  assert.ok(await isKept());

  readers.noteGranted("e", [3]);
  assert.ok(!(await isKept()));
});
