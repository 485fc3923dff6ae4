import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { toggleReaction } from "../../../main/ts/chat/conversation/Reactions";
import { Draft } from "../../../main/ts/chat/model/Draft";
import { type Kept, Outbox } from "../../../main/ts/chat/model/Outbox";
import type { Request } from "../../../main/ts/chat/model/requests";
import type { Room } from "../../../main/ts/chat/model/Room";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { Refusal } from "../../../main/ts/common/api";
import { memoryStorage, memoryTable, seeded, settle } from "./fakes";

const post = (outbox: Outbox, text: string) => outbox.add("!room", { kind: "post", text });

/** Takes each path once, as a node does. */
function fakeNode() {
  const taken = new Map<string, string>();
  return {
    texts: () => [...taken.values()],
    take(path: string, content: unknown) {
      if (!taken.has(path)) taken.set(path, (content as { body: string }).body);
      return { event_id: path };
    },
  };
}

function virtualTime({ mock }: TestContext) {
  mock.timers.enable({ apis: ["setTimeout"] });
  return async () => {
    await settle();
    mock.timers.tick(5_000);
    await settle();
  };
}

test("reloads, tabs, lost requests and lost answers lose, double and reorder nothing", async (t) => {
  const wait = virtualTime(t);
  for (let seed = 1; seed <= 200; seed++) {
    const [random, node, shelf] = [seeded(seed), fakeNode(), new Shelf(memoryStorage(), "")];
    t.mock.method(Date, "now", () => 1_000_000 + random(5));
    const underWay: (() => void)[] = [];
    const open = () => {
      let closed = false;
      const request = ((_, path, content) =>
        new Promise<unknown>((answer, fail) =>
          underWay.push(() => {
            const fate = random(6);
            const receipt = fate > 1 && node.take(path, content);
            if (closed) return;
            if (fate === 0) fail(new Refusal(503, "CHAT.HARBOR_CATCHING_UP", "", 1_000));
            else if (fate <= 2) fail(new TypeError("no answer"));
            else answer(receipt);
          }),
        )) as Request;
      const outbox = new Outbox(shelf, request);
      outbox.reload();
      return { outbox, close: () => ((closed = true), outbox.stop()) };
    };
    const tabs = [open(), open()];
    const written: string[] = [];
    for (let step = 0; step < 60 || underWay.length > 0; step++) {
      const [choice, tab] = [step < 60 ? random(8) : 8, random(2)];
      if (choice < 2) post(tabs[tab]!.outbox, written[written.push(`message ${step}`) - 1]!);
      else if (choice < 3) tabs[tab]!.outbox.reload();
      else if (choice < 4) tabs.splice(tab, 1, open())[0]!.close();
      else underWay.splice(random(underWay.length || 1), 1)[0]?.();
      await wait();
    }
    assert.deepEqual(node.texts(), written, `seed ${seed}`);
    assert.deepEqual(shelf.all(), []);
  }
});

test("a refusal is kept with its text across a reload, and later messages wait behind it", async (t) => {
  const [wait, node, shelf] = [virtualTime(t), fakeNode(), new Shelf(memoryStorage(), "")];
  let full = true;
  const request = (async (_, path, content) => {
    if (full) throw new Refusal(507, "CHAT.HARBOR_STORAGE_FULL", "Full.");
    return node.take(path, content);
  }) as Request;
  post(new Outbox(shelf, request), "first");
  await wait();

  full = false;
  const outbox = new Outbox(shelf, request);
  post(outbox, "second");
  await wait();
  const [refused] = outbox.entries.value;
  assert.equal(refused?.refusal?.errcode, "CHAT.HARBOR_STORAGE_FULL");
  assert.deepEqual(node.texts(), []);

  outbox.retry(refused.id);
  await wait();
  assert.deepEqual(node.texts(), ["first", "second"]);
});

test("a login that has ended does not fail what is waiting", async (t) => {
  const [wait, shelf] = [virtualTime(t), new Shelf(memoryStorage(), "")];
  const outbox = new Outbox(shelf, () => Promise.reject(new Refusal(401, "M_UNKNOWN_TOKEN", "")));
  post(outbox, "hello");
  await wait();
  outbox.stop();
  assert.deepEqual(
    outbox.entries.value.map(({ refusal }) => refusal),
    [undefined],
  );
});

test("what the browser cannot store, or the node cannot carry, stays in the composer", async () => {
  const shelf = new Shelf(memoryStorage(0), "");
  const outbox = new Outbox(shelf, () => assert.fail("sent without being stored"));
  const draft = new Draft(shelf, (deed) => outbox.add("!room", deed));
  draft.type("hello");
  assert.equal(await draft.submit(), "not stored");
  assert.equal(draft.now.value.text, "hello");
  draft.type("é".repeat(4_001));
  assert.equal(await draft.submit(), "too long");
});

test("a draft outlives a reload, and an edit that came between", async () => {
  const shelf = new Shelf(memoryStorage(), "");
  const before = new Draft(shelf, async () => true);
  before.type("half a thought");
  before.reply("$1");
  before.edit({ id: "$2", text: "tpyo" });
  const after = new Draft(shelf, async () => true);
  assert.equal(await after.submit(), "sent");
  assert.deepEqual(after.now.value, { text: "half a thought", replyTo: "$1" });
});

test("a browser that lost its shelf in a kill sends what it had accepted, and not what was discarded", async (t) => {
  const [wait, node, durable] = [virtualTime(t), fakeNode(), memoryTable<Kept>("id")];
  const refusing = (() => Promise.reject(new Refusal(403, "M_FORBIDDEN", ""))) as Request;
  const before = new Outbox(new Shelf(memoryStorage(), ""), refusing, { durable });
  await post(before, "discarded");
  const stale = new Shelf(memoryStorage(), "");
  const [first] = before.entries.value;
  stale.put(first!.id, { ...first, refusal: undefined });
  await wait();
  before.stop();
  before.discard(first!.id);
  await post(before, "accepted");

  new Outbox(stale, (async (_, path, body) => node.take(path, body)) as Request, { durable });
  await wait();
  assert.deepEqual(node.texts(), ["accepted"]);
  assert.equal((await durable.all()).filter((each) => "deed" in each).length, 0);
});

test("a kill does not bring back the refusal of what was sent at a second try", async (t) => {
  const [wait, node, durable] = [virtualTime(t), fakeNode(), memoryTable<Kept>("id")];
  let refuses = true;
  const request = (async (_, path, body) => {
    if (refuses) throw new Refusal(403, "M_FORBIDDEN", "");
    return node.take(path, body);
  }) as Request;
  const before = new Outbox(new Shelf(memoryStorage(), ""), request, { durable });
  await post(before, "first");
  await wait();
  const [stale, refused] = [new Shelf(memoryStorage(), ""), before.entries.value[0]!];
  assert.ok(refused.refusal);
  stale.put(refused.id, refused);
  refuses = false;
  before.retry(refused.id);
  await wait();

  const after = new Outbox(stale, request, { durable });
  await post(after, "second");
  await wait();
  assert.deepEqual(node.texts(), ["first", "second"]);
  assert.ok(after.entries.value.every((entry) => !entry.refusal));
});

test("what the shelf takes and the disk does not is refused, and is not sent", async () => {
  const [shelf, durable] = [new Shelf(memoryStorage(), ""), memoryTable<Kept>("id")];
  durable.isFull = true;
  const outbox = new Outbox(shelf, () => assert.fail("sent without being stored"), { durable });
  assert.equal(await post(outbox, "hello"), false);
  assert.deepEqual(outbox.entries.value, []);
});

test("the composer clears only once the text is stored, and keeps what is typed meanwhile", async () => {
  const [sent, stores]: [unknown[], ((stored: boolean) => void)[]] = [[], []];
  const draft = new Draft(new Shelf(memoryStorage(), ""), (deed) => {
    sent.push(deed);
    return new Promise((done) => stores.push(done));
  });
  draft.reply("$1");
  draft.type("one");
  const first = draft.submit();
  assert.equal(await draft.submit(), "empty");
  draft.type("onetwo");
  const second = draft.submit();
  draft.type("onetwothr");
  assert.equal(draft.now.value.text, "onetwothr");

  for (const store of stores) store(true);
  await Promise.all([first, second]);
  assert.deepEqual(draft.now.value, { text: "thr" });
  assert.deepEqual(sent, [
    { kind: "post", text: "one", replyTo: "$1" },
    { kind: "post", text: "two", replyTo: undefined },
  ]);
});

/** A node that lacks every target until it is told otherwise. */
function nodeThatLacksTargets(refusal = new Refusal(404, "M_NOT_FOUND", "")) {
  const node = { ...fakeNode(), lacks: true };
  const request = (async (_, path, content: any) => {
    if (node.lacks && content["m.relates_to"]) throw refusal;
    return node.take(path, { body: content["m.relates_to"] ? `${content.body}*` : content.body });
  }) as Request;
  return { node, outbox: new Outbox(new Shelf(memoryStorage(), ""), request) };
}

test("a reply whose target a node lacks goes once it has come, with no tap", async (t) => {
  const [wait, { node, outbox }] = [virtualTime(t), nodeThatLacksTargets()];
  outbox.add("!room", { kind: "post", text: "answer", replyTo: "$1" });
  post(outbox, "later");
  await wait();
  assert.deepEqual(node.texts(), []);

  node.lacks = false;
  await wait();
  assert.deepEqual(node.texts(), ["answer*", "later"]);

  // That wait does not count against a reply that is written much later, at another node.
  const later = Date.now() + 600_000;
  t.mock.method(Date, "now", () => later);
  node.lacks = true;
  outbox.add("!room", { kind: "post", text: "again", replyTo: "$1" });
  await wait();
  outbox.stop();
  assert.deepEqual(node.texts(), ["answer*", "later"]);
});

for (const refusal of [undefined, new Refusal(503, "CHAT.HARBOR_CATCHING_UP", "")]) {
  test(`a target that never comes holds up no message for good (${refusal?.status ?? 404})`, async (t) => {
    const [wait, { node, outbox }] = [virtualTime(t), nodeThatLacksTargets(refusal)];
    let now = 1_000_000;
    t.mock.method(Date, "now", () => now);
    outbox.add("!room", { kind: "react", key: "+", target: "$1" });
    post(outbox, "plain");
    outbox.add("!room", { kind: "post", text: "answer", replyTo: "$2" });
    post(outbox, "later");
    await wait();
    assert.deepEqual(node.texts(), ["plain"]);

    now += 60_000;
    await wait();
    outbox.stop();
    assert.deepEqual(node.texts(), ["plain", "answer", "later"]);
  });
}

test("a page that is closed before the durable write ends sends the message when it is opened again", async (t) => {
  const [wait, node, storage] = [virtualTime(t), fakeNode(), new Shelf(memoryStorage(), "")];
  const [shelf, durable] = [storage.within("outbox"), memoryTable<Kept>("id")];
  const request = (async (_, path, body) => node.take(path, body)) as Request;
  const closed = new Outbox(shelf, request, {
    durable: { ...durable, put: () => new Promise(() => {}) },
  });
  const draft = new Draft(storage, (deed) => closed.add("!room", deed));
  draft.type("hello");
  void draft.submit();
  await wait();
  assert.deepEqual([node.texts(), closed.entries.value], [[], []]);

  new Outbox(shelf, request, { durable });
  await wait();
  assert.deepEqual(node.texts(), ["hello"]);
  assert.equal(new Draft(storage, async () => true).now.value.text, "");
});

/** A reply that a node refused once for want of its target. Each further try hangs until it is ended. */
async function heldUpReply(t: TestContext, tabCount: number) {
  const [wait, shelf] = [virtualTime(t), new Shelf(memoryStorage(), "")];
  const lacking = new Refusal(404, "M_NOT_FOUND", "");
  const tabs = Array.from({ length: tabCount }, () => {
    const tries: { done(receipt: unknown): void; fail(failure: unknown): void }[] = [];
    const request = (() => new Promise((done, fail) => tries.push({ done, fail }))) as Request;
    return { tries, outbox: new Outbox(shelf, request) };
  });
  await tabs[0]!.outbox.add("!room", { kind: "post", text: "answer", replyTo: "$1" });
  for (const { outbox } of tabs) outbox.reload();
  await settle();
  for (const { tries } of tabs) tries[0]!.fail(lacking);
  await wait();
  const entry = () => tabs[0]!.outbox.entries.value[0]!;
  return { wait, lacking, tabs, entry };
}

test("an entry is not given up while a try is under way that may send it", async (t) => {
  const { wait, tabs, entry } = await heldUpReply(t, 1);
  tabs[0]!.outbox.giveUp(entry().id);
  assert.equal(entry().refusal, undefined);

  tabs[0]!.tries[1]!.done({ event_id: "$2" });
  await wait();
  assert.equal(entry().eventId, "$2");
});

test("an entry is given up once the try that was under way has been refused too", async (t) => {
  const { wait, lacking, tabs, entry } = await heldUpReply(t, 1);
  tabs[0]!.outbox.giveUp(entry().id);
  tabs[0]!.tries[1]!.fail(lacking);
  await wait();

  assert.equal(entry().refusal?.errcode, "M_NOT_FOUND");
  assert.equal(tabs[0]!.tries.length, 2);
});

test("an entry is not given up while another tab's try is under way", async (t) => {
  const { wait, lacking, tabs, entry } = await heldUpReply(t, 2);
  tabs[0]!.outbox.giveUp(entry().id);
  tabs[0]!.tries[1]!.fail(lacking);
  await wait();

  assert.equal(tabs[1]!.tries.length, 2);
  assert.equal(entry().refusal, undefined);

  tabs[1]!.tries[1]!.fail(lacking);
  await wait();
  assert.equal(entry().refusal?.errcode, "M_NOT_FOUND");
});

test("what slow mode refuses goes by itself, in order", async (t) => {
  const [wait, node] = [virtualTime(t), fakeNode()];
  let turns = 1;
  const request = (async (_, path, content) => {
    if (turns === 0) throw new Refusal(403, "M_FORBIDDEN", "Slow mode is on.", 9_999_000);
    turns--;
    return node.take(path, content);
  }) as Request;
  const outbox = new Outbox(new Shelf(memoryStorage(), ""), request);
  for (const text of ["one", "two", "three"]) await post(outbox, text);
  await wait();
  assert.deepEqual(node.texts(), ["one"]);

  turns = 2;
  await wait();
  assert.deepEqual(node.texts(), ["one", "two", "three"]);
});

test("an outbox that meets the node's limit is only slowed, and says why", async (t) => {
  const [wait, node] = [virtualTime(t), fakeNode()];
  let turns = 20;
  const request = (async (_, path, content) => {
    if (turns === 0) throw new Refusal(429, "M_LIMIT_EXCEEDED", "Too fast.", 1_000);
    turns--;
    return node.take(path, content);
  }) as Request;
  const outbox = new Outbox(new Shelf(memoryStorage(), ""), request);
  const texts = Array.from({ length: 50 }, (_, i) => `message ${i}`);
  for (const text of texts) await post(outbox, text);
  await wait();
  const reasons = () => [...outbox.obstacles.value.values()].map(({ errcode }) => errcode);
  assert.deepEqual([node.texts().length, reasons()], [20, ["M_LIMIT_EXCEEDED"]]);

  for (let i = 0; i < 30; i++, await wait()) turns = 1;
  assert.deepEqual([node.texts(), reasons()], [texts, []]);
});

test("without a signer, only what was never tried can be cancelled", async (t) => {
  const wait = virtualTime(t);
  const outbox = new Outbox(new Shelf(memoryStorage(), ""), () => Promise.reject(new TypeError()));
  for (const text of ["may have arrived", "behind it"]) await post(outbox, text);
  await wait();

  const ids = outbox.entries.value.map(({ id }) => id);
  assert.deepEqual([await outbox.cancel(ids[0]!), await outbox.cancel(ids[1]!)], [false, true]);
});

/** A host that orders an entry at the place kept for it, or else last, and a signer to keep those. */
function stage(t: TestContext) {
  const wait = virtualTime(t);
  const order: { id: string; what?: string }[] = [];
  const host = { refuse: (_what: string): Error | undefined => undefined };
  const request = (async (_, path, content: any) => {
    const [id, relation] = [path.split("/").pop()!, content["m.relates_to"]];
    const what = relation ? `${relation.key} ${relation.event_id}` : (content.body ?? "deletion");
    const failure = host.refuse(what);
    if (failure) throw failure;
    (order.find((each) => each.id === id) ?? order[order.push({ id }) - 1]!).what = what;
    return { event_id: id };
  }) as Request;
  const signer = {
    noteSeen() {},
    keepPlace: async (id: string) => void order.push({ id }),
    log: { nameOf: () => undefined, bar: async () => true, unbar: async () => {} },
  };
  const outbox = new Outbox(new Shelf(memoryStorage(), ""), request, { signer });
  const react = (key: string, target: string) =>
    outbox.add("!room", { kind: "react", key, target });
  return { wait, host, outbox, react, sent: () => order.flatMap(({ what }) => what ?? []) };
}

test("a second tap on a reaction that waits takes it back", async (t) => {
  const { wait, host, outbox } = stage(t);
  host.refuse = () => new TypeError("no answer");
  const room = {
    session: { outbox, deliveries: { of() {} } },
    outgoing: outbox.entries,
    send: (deed) => outbox.add("!room", deed),
  } as Pick<Room, "send"> as Room;
  const counts = [];
  for (let taps = 0; taps < 3; taps++) {
    await toggleReaction(room, { id: "$1" }, "+").then(wait);
    counts.push(outbox.entries.value.length);
  }
  outbox.stop();

  assert.deepEqual(counts, [1, 0, 1]);
});

test("however often ballots and decisions are repeated, they take effect as they were tapped", async (t) => {
  const { wait, host, react, sent } = stage(t);
  const [random, tapped] = [seeded(1), [] as string[]];
  for (let step = 0; step < 200; step++) {
    const [key, target] = [["🎤", "🚫", "🔒 1,0", "1️⃣"][random(4)]!, `$${random(2)}`];
    host.refuse = random(3) > 0 ? () => new TypeError("no answer") : () => undefined;
    await react(key, target);
    if (tapped.at(-1) !== `${key} ${target}`) tapped.push(`${key} ${target}`);
    if (random(4) === 0) await wait();
  }
  host.refuse = () => undefined;
  await wait();

  assert.deepEqual(sent(), tapped);
});

test("votes, marks and deletions pass a slowed message, and keep their own order", async (t) => {
  const { wait, host, outbox, react, sent } = stage(t);
  const slowMode = new Refusal(403, "M_FORBIDDEN", "Slow mode is on.", 300_000);
  host.refuse = (what) => (what.startsWith("line") ? slowMode : undefined);
  for (const text of ["line 1", "line 2"]) await post(outbox, text);
  for (const key of ["1️⃣", "2️⃣", "🆗"]) await react(key, "$1").then(wait);
  await outbox.add("!room", { kind: "redact", target: "$2" }).then(wait);
  assert.deepEqual(sent(), ["1️⃣ $1", "2️⃣ $1", "🆗 $1", "deletion"]);

  host.refuse = () => undefined;
  await wait();
  assert.deepEqual(sent().slice(4), ["line 1", "line 2"]);
});

test("a deletion passes a reaction that has met the node's limit", async (t) => {
  const { wait, host, outbox, react, sent } = stage(t);
  const limit = new Refusal(429, "M_LIMIT_EXCEEDED", "Too fast.", 1_000);
  host.refuse = (what) => (what === "deletion" ? undefined : limit);
  await react("+", "$1");
  await outbox.add("!room", { kind: "redact", target: "$2" }).then(wait);
  outbox.stop();

  assert.deepEqual(sent(), ["deletion"]);
});

test("a decision whose target a host lacks holds nothing up, and overtakes no later one", async (t) => {
  const { wait, host, react, sent } = stage(t);
  const unknown = new Refusal(404, "M_NOT_FOUND", "");
  host.refuse = (what) => (what.endsWith("$alpha") ? unknown : undefined);
  for (const key of ["🆗", "🎤"]) await react(key, "$alpha").then(wait);
  await react("🎤", "$bravo").then(wait);
  assert.deepEqual(sent(), ["🎤 $bravo"]);

  host.refuse = () => undefined;
  await wait();
  assert.deepEqual(sent(), ["🆗 $alpha", "🎤 $alpha", "🎤 $bravo"]);
});
