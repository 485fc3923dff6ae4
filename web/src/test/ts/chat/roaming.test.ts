import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outbox } from "../../../main/ts/chat/model/Outbox";
import { Room } from "../../../main/ts/chat/model/Room";
import { Session } from "../../../main/ts/chat/model/Session";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { Hosts } from "../../../main/ts/chat/roaming/Hosts";
import { pause, type Request, Unconfirmed } from "../../../main/ts/chat/model/requests";
import { VENUE } from "../../../main/ts/chat/roaming/intents";
import type { LogRecord, Need } from "../../../main/ts/chat/roaming/SignedLog";
import { Signer } from "../../../main/ts/chat/roaming/Signer";
import { fromBase64 } from "../../../main/ts/chat/roaming/signing";
import { Refusal } from "../../../main/ts/common/api";
import { ANA, eventAt, memoryStorage, memoryTable, roomSync, settle } from "./fakes";
import { bytesOf, DEVICE, eventIdOf, type Fields, Gateway, KIND, ROOM, WEST } from "./gateway";

/** Two gateways and one browser, in virtual time. */
function venue(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const [east, west] = [new Gateway("East"), new Gateway("West")];
  context.mock.method(globalThis, "fetch", async (url: string, request: any) => {
    const gateway = url.startsWith(WEST) ? west : east;
    if (gateway.power === "off") {
      return new Promise((_, fail) => request.signal.addEventListener("abort", fail));
    }
    await gateway.delay(url, request.signal);
    const body = gateway.stream(url, request.signal);
    if (body) return new Response(body);
    if (url.includes("/sync?")) return new Response(gateway.heartbeats(request.signal));
    const hasToken = "Authorization" in request.headers;
    const [status, json] = gateway.answer(url, hasToken, JSON.parse(request.body ?? "{}"));
    const arrayBuffer = async () => new TextEncoder().encode(JSON.stringify(json));
    return { ok: status === 200, status, headers: new Map(), arrayBuffer };
  });
  const shelf = new Shelf(memoryStorage(), "");
  const log = { events: memoryTable<LogRecord>("name"), needs: memoryTable<Need>("key") };
  let token: string | undefined;
  const openTab = () => {
    const hosts = new Hosts({
      badge: 7,
      device: DEVICE,
      signer: new Signer(ANA, DEVICE, log),
      shelf,
      originToken: { get: () => token, set: (next) => (token = next) },
      isVisible: () => true,
    });
    const { request, signer } = hosts;
    const lines: unknown[] = [];
    const closing = new AbortController();
    const follower = {
      heartbeatMillis: hosts.heartbeatMillis(),
      signal: closing.signal,
      take: (line: unknown) => lines.push(line),
    };
    void (async () => {
      while (!closing.signal.aborted)
        await request("GET", "/sync?", undefined, follower).catch(() => pause(250));
    })();
    const close = () => (closing.abort(), hosts.stop());
    context.after(close);
    const outbox = new Outbox(shelf.within("outbox"), request, { roams: true, signer });
    const say = (text: string, replyTo?: string) =>
      outbox.add(ROOM, { kind: "post", text, replyTo });
    return { hosts, outbox, say, lines, close };
  };
  /** A tab's view of the room. It is given its syncs by hand. */
  const storage = memoryStorage();
  const openRoom = () => {
    const { hosts } = openTab();
    return new Room(ROOM, new Session(ANA, hosts.request, storage, hosts), shelf.within(ROOM));
  };
  const pass = async (millis: number) => {
    for (let passed = 0; passed < millis; passed += 50) {
      await settle();
      context.mock.timers.tick(50);
    }
    await settle();
  };
  return { east, west, log, openTab, openRoom, pass };
}

for (const phase of [50, 1_000, 1_950]) {
  test(`a gateway that loses power ${phase} ms after a heartbeat is left within 3 s`, async (context) => {
    const { east, west, openTab, pass } = venue(context);
    const tab = openTab();
    tab.say("one");
    await pass(2_000 + phase);
    assert.deepEqual([...east.events.values()], ["one"]);

    east.power = "off";
    tab.say("two");
    await pass(3_000);

    assert.equal(tab.hosts.current.value?.name, "West");
    assert.deepEqual([...west.events.values()], ["one", "two"]);
  });
}

test("so is one that loses power while the page asks a silent one how fit it is", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  east.fitness = 3;
  west.delay = (path) => {
    if (!path.endsWith("/fitness")) return undefined;
    east.power = "off";
    west.fitness = 0;
    return pause(3_000);
  };
  while (east.power === "on") await pass(50);
  await pass(6_000);

  assert.equal(hosts.current.value?.name, "West");
});

/** An answer that takes 100 s, unless it stalls after so many. */
function trickle(signal: AbortSignal, stallsAfter = Infinity) {
  let seconds = 0;
  return new ReadableStream({
    start: (stream) => signal.addEventListener("abort", () => stream.error(signal.reason)),
    async pull(stream) {
      await pause(seconds++ < stallsAfter ? 1_000 : 3_600_000);
      if (signal.aborted) return;
      stream.enqueue(new TextEncoder().encode(seconds < 100 ? " " : '"whole"\n'));
      if (seconds === 100) stream.close();
    },
  });
}

const outcomeOf = (request: Promise<unknown>) => {
  const outcome = { value: "awaited" as unknown };
  void request.catch(() => "failed").then((value) => (outcome.value = value));
  return outcome;
};

for (const others of ["pass it", "wait behind it"]) {
  test(`a sync that takes 100 s on a thin line is read to its end, if other requests ${others}`, async (context) => {
    const { east, openTab, pass } = venue(context);
    east.stream = (path, signal) => (path.includes("/sync") ? trickle(signal) : undefined);
    const { lines } = openTab();
    await pass(500);
    if (others === "wait behind it")
      east.delay = (_, signal) => new Promise((_, fail) => signal.addEventListener("abort", fail));
    await pass(101_000);

    assert.equal(lines[0], "whole");
  });
}

test("an answer that stalls halfway is given up", async (context) => {
  const { east, openTab, pass } = venue(context);
  east.stream = (path, signal) => (path.includes("/members") ? trickle(signal, 50) : undefined);
  const sync = outcomeOf(openTab().hosts.request("GET", "/members"));
  await pass(85_000);
  assert.equal(sync.value, "awaited");

  await pass(10_000);
  assert.equal(sync.value, "failed");
});

test("a stream whose connection has died is opened again, at the same host", async (context) => {
  const { east, openTab, pass } = venue(context);
  east.stream = (path, signal) => (path.includes("/sync") ? trickle(signal, 0) : undefined);
  const { hosts, lines } = openTab();
  await pass(500);
  east.stream = () => undefined;
  await pass(4_000);

  assert.notDeepEqual(lines, []);
  assert.equal(hosts.current.value?.name, "East");
});

test("a page that only listens makes no request", async (context) => {
  const { east, openTab, pass } = venue(context);
  openTab();
  await pass(5_000);
  const paths: string[] = [];
  east.delay = (path) => void paths.push(path);
  await pass(60_000);

  assert.deepEqual(paths, []);
});

test("a host that trickles its answer to a sign-in keeps the page from no other", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  west.stream = (path, signal) => (path.endsWith("/challenge") ? trickle(signal) : undefined);
  const { hosts } = openTab();
  await Promise.all([hosts.request("GET", "/status"), pass(500)]);
  east.power = "off";
  await pass(8_000);
  east.power = "on";
  const request = outcomeOf(hosts.request("GET", "/status"));
  await pass(30_000);

  assert.notEqual(request.value, "awaited");
});

test("a host that trickles its fitness does not keep the page at an unfit one", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  east.fitness = 0;
  west.stream = (path, signal) => (path.endsWith("/fitness") ? trickle(signal) : undefined);
  await pass(10_000);
  west.stream = () => undefined;
  await pass(15_000);

  assert.equal(hosts.current.value?.name, "West");
});

for (const seconds of [3, 4, 5, 6, 7, 8, 9]) {
  test(`a gateway that loses power ${seconds} s into a large answer is left within 6 s`, async (context) => {
    const { east, openTab, pass } = venue(context);
    east.stream = (path, signal) => (path.includes("/sync") ? trickle(signal, seconds) : undefined);
    const { hosts } = openTab();

    await pass(500);
    east.delay = (_, signal) => new Promise((_, fail) => signal.addEventListener("abort", fail));
    await pass(seconds * 1_000 - 500 + 6_000);

    assert.equal(hosts.current.value?.name, "West");
  });
}

test("two tabs that get different drafts of one message sign only one", async (context) => {
  const { east, openTab, pass } = venue(context);
  const [first, second] = [openTab(), openTab()];
  first.say("one");
  await first.say("two");
  second.outbox.reload();
  await pass(1_000);

  assert.deepEqual([...east.events.values()], ["one", "two"]);
});

test("a draft is asked for after the last talk, which the host is given if another tab signed it", async (context) => {
  const { east, log, openTab, pass } = venue(context);
  const tab = openTab();
  await pass(500);
  const elsewhere = tab.hosts.signer.signed(fromBase64(bytesOf({ body: "one", time: 1 })), ROOM, 1);
  await log.events.put([{ ...elsewhere, host: WEST }]);

  tab.say("two");
  await pass(500);

  assert.deepEqual(east.heldPrevious, [true]);
  assert.deepEqual(east.shownTexts(), ["one", "two"]);
});

for (const [what, kind] of [
  ["reaction or key share", 14],
  ["deletion", 15],
] as const)
  test(`a draft is asked for after the last message, and not after a later ${what}`, async (context) => {
    const { east, log, openTab, pass } = venue(context);
    const tab = openTab();
    await pass(500);
    const signed = (fields: Fields) =>
      tab.hosts.signer.signed(fromBase64(bytesOf(fields)), ROOM, fields.time!);
    const message = signed({ body: "one", time: 1 });
    await log.events.put([message, signed({ kind, body: "+", time: 2, target: ROOM })]);

    tab.say("two");
    await pass(500);

    assert.deepEqual(east.namedPrevious, [message.eventId]);
  });

test("with every host down the page keeps trying, and takes the first that is back", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const tab = openTab();
  tab.say("one");
  await pass(100);
  east.power = west.power = "off";
  tab.say("two");
  await pass(60_000);

  west.power = "on";
  await pass(20_000);

  assert.deepEqual([...west.events.values()], ["one", "two"]);
});

test("a gateway whose disk has filled up is left for one that has room", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.isFull = true;
  openTab().say("one");
  await pass(2_000);

  assert.deepEqual([...west.events.values()], ["one"]);
});

/** Gives a gateway so many of Ben's messages, and returns the last one's id. */
function talkAt(gateway: Gateway, count: number): string {
  const talk = Array.from({ length: count }, (_, i) => bytesOf({ user: 2, body: `talk ${i}` }));
  for (const event of talk) gateway.others.set(eventIdOf(event), event);
  return eventIdOf(talk.pop()!);
}

test("all that a reply needs is carried to the next gateway, however much it is", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const tab = openTab();
  tab.say("answer", talkAt(east, 1_000));
  await pass(500);
  east.power = "off";
  await pass(10_000);

  assert.equal(west.others.size, 1_000);
  assert.deepEqual(west.texts(), ["answer"]);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 0);
});

test("a join that has reached the home server is still brought to a gateway that is cut off", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.delivery = "reached_home";
  const before = openTab();
  await Promise.all([before.hosts.request("POST", `/join/${ROOM}`), pass(500)]);
  await Promise.all([before.hosts.signer.uploader.uploadAll(before.hosts.request), pass(500)]);
  await before.hosts.signer.uploader.messagesAtRisk();
  before.close();

  void openTab().hosts.request("GET", "/status");
  await pass(500);
  east.power = "off";
  await pass(10_000);

  assert.deepEqual(west.texts(), ["join"]);
});

test("a draft that would come before her last message is not signed", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.tamper = (fields) => ({ ...fields, time: 5_000 });
  west.timeMax = 4_000;
  const tab = openTab();
  tab.say("one");
  await pass(500);
  east.power = "off";
  tab.say("two");
  await pass(300_000);
  assert.deepEqual(west.texts(), ["one"]);

  west.timeMax = Infinity;
  await pass(10_000);
  assert.deepEqual(west.texts(), ["one", "two"]);
});

/** A time that only an attacker gives an event, and the latest that an honest host then reaches. */
const [BEYOND, REACH] = [2 ** 51, 2 ** 50 + 2 ** 31];

/** Ben's message, with this time in the order. */
function questionAt(time: number) {
  const event = eventAt(10);
  event.unsigned["chat.harbor.order"] = time.toString(16).padStart(16, "0") + "0".repeat(40);
  return event;
}

for (const where of ["the same page", "a page that is opened later"]) {
  test(`what she writes in ${where} follows what she has seen, though its host lacks that`, async (context) => {
    const { east, openRoom, pass } = venue(context);
    const first = openRoom();
    first.apply(roomSync([questionAt(600_000)]));

    void (where === "the same page" ? first : openRoom()).send({ kind: "post", text: "Answer!" });
    await pass(1_000);

    assert.deepEqual(east.shownTexts(), ["Answer!"]);
    assert.equal(east.shown()[0]!.declaredTime, 600_001);
  });
}

test("having seen a time that her host cannot reach does not keep her from writing", async (context) => {
  const { east, openRoom, pass } = venue(context);
  east.timeMax = 2 ** 50;
  const room = openRoom();
  room.apply(roomSync([questionAt(2 ** 52)]));

  void room.send({ kind: "post", text: "Answer!" });
  await pass(1_000);

  assert.deepEqual(east.shownTexts(), ["Answer!"]);
});

test("a time that no host can follow does not silence her for good", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.tamper = (fields) => ({ ...fields, time: BEYOND });
  [west.timeMax, west.online] = [REACH, true];
  const tab = openTab();
  tab.say("one");
  await pass(500);
  east.power = "off";
  tab.say("two");
  await pass(150_000);

  assert.deepEqual(west.shownTexts(), ["one", "two"]);
});

test("a host that drafts something else gets no signature, and is left", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.tamper = () => ({ kind: KIND.ban, body: [2, 0, 0] });
  openTab().say("Good morning");
  await pass(10_000);

  assert.deepEqual(east.texts(), []);
  assert.deepEqual(west.texts(), ["Good morning"]);
});

test("messages keep their order, and show once, though no host could reach the first one's time", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.tamper = (fields) => ({ ...fields, time: BEYOND });
  [west.timeMax, west.online] = [REACH, true];
  const tab = openTab();
  tab.say("one");
  await pass(500);
  east.power = "off";
  tab.say("two");
  tab.say("three");
  await pass(150_000);
  tab.outbox.stop();
  openTab().say("four");
  await pass(10_000);
  assert.deepEqual(west.shownTexts(), ["one", "two", "three", "four"]);

  west.timeMax = Infinity;
  assert.deepEqual(west.shownTexts(), ["one", "two", "three", "four"]);
});

test("a message that its host spoilt and called safe is found, and sent again in its place", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const question = talkAt(east, 1);
  const withheld = east.others.get(question)!;
  const answer = east.answer.bind(east);
  east.answer = (path, ...rest) => (path.endsWith("/needs") ? [200, {}] : answer(path, ...rest));
  east.delivery = "reached_home";
  const tab = openTab();
  for (const text of ["one", "spoilt", "three"])
    tab.say(text, text === "spoilt" ? question : undefined);
  await pass(500);
  east.power = "off";
  tab.say("four");
  await pass(600_000);
  assert.deepEqual(west.shownTexts(), ["one", "three", "four"]);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 1);

  await Promise.all([tab.hosts.sendAgain(), pass(500)]);
  assert.deepEqual(west.shownTexts(), ["one", "spoilt", "three", "four"]);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 0);
  west.others.set(question, withheld);
  assert.deepEqual(west.shownTexts(), ["one", "spoilt", "three", "four"]);
});

test("a host that is asked for a copy cannot draft it before the time of the first", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.now = () => 5_000;
  const tab = openTab();
  tab.say("answer", talkAt(east, 1));
  await pass(500);
  // It takes no needs, so the reply waits. A copy before its target would be rejected.
  const answer = west.answer.bind(west);
  west.answer = (path, hasToken, body) => answer(path, hasToken, { ...body, needs: [] });
  west.tamper = (fields) => ({ ...fields, time: 0 });
  east.power = "off";
  await pass(10_000);

  await Promise.all([tab.hosts.sendAgain().catch(() => {}), pass(500)]);

  assert.deepEqual(west.texts(), ["answer"]);
});

test("a message that its host called safe and the room rejects is pointed out", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.delivery = "reached_home";
  west.answer = new Proxy(west.answer, {
    apply(answer, _, call) {
      const [status, json] = answer.apply(west, call as never) as [number, any];
      if (json.events) json.events[0].verdict = "not_joined";
      return [status, json];
    },
  });
  const tab = openTab();
  tab.say("spoilt");
  tab.say("two");
  await pass(500);
  east.power = "off";
  await pass(10_000);

  const rejected = tab.hosts.signer.uploader.rejectedIn(ROOM);
  assert.deepEqual(
    rejected.map(([, order]) => parseInt(order.slice(0, 16), 16)),
    [0],
  );
});

test("a browser that has lost its shelf still asks why a safe message is gone", async (context) => {
  const { east, openTab, pass } = venue(context);
  east.delivery = "reached_home";
  const tab = openTab();
  tab.say("withdrawn later");
  await pass(500);
  const marker = eventAt(0, { unsigned: { "chat.harbor.withdrawn": "banned" } as never });
  const request = (async (_, path) => ({
    ...marker,
    event_id: decodeURIComponent(path.split("/event/")[1]!),
  })) as Request;
  const storage = memoryStorage();
  const room = new Room(
    ROOM,
    new Session(ANA, request, storage, tab.hosts),
    new Shelf(storage, ""),
  );
  room.apply(roomSync([], { timeline: { events: [], limited: true } }));

  await room.recallWithdrawn();

  assert.deepEqual(
    room.messages.value.map(({ withdrawn }) => withdrawn),
    ["banned"],
  );
});

test("a host cannot have a message forgotten by saying that it has it", async (context) => {
  const { east, west, openTab } = venue(context);
  east.power = west.power = "off";
  const { outbox, say } = openTab();
  await say("one");
  const transaction_id = outbox.entries.value[0]!.id;
  outbox.echoed(eventAt(1, { unsigned: { "chat.harbor.order": "", transaction_id } }));

  assert.equal(outbox.entries.value.length, 1);
});

/** Ana answers what her gateway lacks, and goes on talking. */
async function replyAcrossASplit(context: TestContext) {
  const scene = venue(context);
  const { east, west, openTab, pass } = scene;
  const [tab, question] = [openTab(), talkAt(west, 1)];
  tab.say("before");
  tab.say("yes", question);
  tab.say("after");
  await pass(5_000);
  assert.deepEqual(east.shownTexts(), ["before", "after"]);
  const heal = () => east.others.set(question, west.others.get(question)!);
  const quotes = () => east.shown().map(({ target }) => `$${target}` === question);
  return {
    ...scene,
    tab,
    heal,
    quotes,
    reply: tab.outbox.entries.value.find((each) => !each.eventId)!.id,
  };
}

test("a reply keeps its quote and its place through a split of ten minutes, and holds up nothing", async (context) => {
  const { east, pass, heal, quotes } = await replyAcrossASplit(context);
  await pass(600_000);
  heal();
  await pass(10_000);

  assert.deepEqual(east.shownTexts(), ["before", "yes", "after"]);
  assert.deepEqual(quotes(), [false, true, false]);
});

for (const [choice, seconds, texts] of [
  [undefined, 920, ["before", "yes", "after"]],
  ["drop", 5, ["before", "yes", "after"]],
  ["keep", 920, ["before", "after"]],
] as const) {
  test(`a reply whose target never comes goes as its writer says (${choice ?? "nothing"})`, async (context) => {
    const { east, pass, tab, reply } = await replyAcrossASplit(context);
    if (choice) tab.outbox.decideQuote(reply, choice);
    await pass(seconds * 1_000);

    assert.deepEqual(east.shownTexts(), texts);
  });
}

test("a reply that one tab puts aside keeps its place, though another tab's try succeeds", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const [first, second, question] = [openTab(), openTab(), talkAt(west, 1)];
  east.now = Date.now;
  east.delay = (path) => {
    if (!path.includes("/send/")) return undefined;
    east.delay = () => undefined;
    // The question comes just before this slow try is served.
    return pause(3_000).then(() => void east.others.set(question, west.others.get(question)!));
  };
  await first.say("yes", question);
  await pass(100);
  second.say("after");
  await pass(2_000);
  assert.deepEqual(east.shownTexts(), ["after"]);

  await pass(10_000);
  assert.deepEqual(east.shownTexts(), ["yes", "after"]);
});

test("what is stopped in one tab is signed in no other, until it is tried again", async (context) => {
  const { east, pass, heal, tab, reply, openTab } = await replyAcrossASplit(context);
  tab.outbox.giveUp(reply);
  await pass(5_000);
  heal();
  const late = openTab().hosts.request("PUT", `/rooms/${ROOM}/send/m.room.message/${reply}`, {
    body: "yes",
  });
  await Promise.all([assert.rejects(late), pass(500)]);
  assert.deepEqual(east.shownTexts(), ["before", "after"]);

  tab.outbox.retry(reply);
  await pass(5_000);
  assert.deepEqual(east.shownTexts(), ["before", "yes", "after"]);
});

test("a reply that is tried again long after it was stopped waits anew for its target", async (context) => {
  const { east, pass, tab, reply } = await replyAcrossASplit(context);
  tab.outbox.giveUp(reply);
  await pass(1_000_000);
  tab.outbox.retry(reply);
  await pass(120_000);

  assert.deepEqual(east.shownTexts(), ["before", "after"]);
});

test("a room whose host fails before its name is signed is made at no other", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const body = [0, ...[0, 0, 100, 100, 100, 100, 200, 1, 0], 0];
  east.tamper = () => ({ kind: KIND.create, room: VENUE, body });
  east.signed = () => [503, { errcode: "CHAT.HARBOR_UNKNOWN_DRAFT" }];
  const making = openTab().hosts.request("POST", "/createRoom", {
    preset: "public_chat",
    name: "A",
  });
  await Promise.all([assert.rejects(making, Refusal), pass(500)]);
  east.power = "off";
  await pass(10_000);

  assert.deepEqual([east.texts(), west.texts()], [[], []]);
});

test("a time beyond what an event can hold is not signed", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.tamper = (fields) => ({ ...fields, advance: [...Array(9).fill(255), 1] });
  const tab = openTab();
  tab.say("one");
  await pass(500);
  east.power = "off";
  tab.say("two");
  await pass(10_000);

  assert.deepEqual(west.texts(), ["one", "two"]);
});

test("a signed event that honest hosts cannot read does not keep the page from them", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const tab = openTab();
  tab.say("one");
  await pass(500);
  // An advance of minus zero, which is not canonical.
  east.tamper = (fields) => ({ ...fields, advance: [0, 0] });
  west.reads = (event) => !(fromBase64(event)[1]! & 64);
  tab.say("spoilt");
  await pass(500);
  east.power = "off";
  tab.say("two");
  await pass(10_000);

  assert.equal(tab.hosts.current.value?.name, "West");
  assert.deepEqual(west.texts(), ["one", "two"]);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 1);
});

test("a need that is too large for honest hosts does not keep the page from them", async (context) => {
  const { east, openTab, pass } = venue(context);
  east.extraNeeds = [bytesOf({ user: 2, body: "x".repeat(60_000) })];
  const tab = openTab();
  tab.say("answer", talkAt(east, 1));
  await pass(500);
  east.power = "off";
  await pass(10_000);

  assert.equal(tab.hosts.current.value?.name, "West");
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 0);
});

test("a room that is made at a host with a fast clock does not take its order from that clock", async (context) => {
  const { east, log, openTab, pass } = venue(context);
  const body = [0, ...[0, 0, 100, 100, 100, 100, 200, 1, 0], 0];
  east.tamper = () => ({ kind: KIND.create, room: VENUE, time: 3_600_000, body });
  const { hosts } = openTab();
  await Promise.all([hosts.request("POST", "/createRoom", { preset: "public_chat" }), pass(500)]);
  const { room } = (await log.events.all())[0]!;
  east.tamper = (fields) => ({ ...fields, room });
  const path = `/rooms/${room}/send/m.room.message/t`;
  await Promise.all([hosts.request("PUT", path, { body: "Welcome" }), pass(500)]);

  assert.deepEqual(east.notBefores, [0, 1]);
});

test("a host's negative advance is read, so its fast clock does not move her order", async (context) => {
  const { east, openTab, pass } = venue(context);
  east.tamper = (fields) => ({ ...fields, time: fields.time! + 100, advance: [0, 100] });
  const tab = openTab();
  tab.say("one");
  tab.say("two");
  await pass(500);

  assert.deepEqual(east.texts(), ["one", "two"]);
  assert.deepEqual(east.notBefores, [0, 1]);
});

test("an act that was signed is not said to have failed, and is done", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.isFull = true;
  const body = [0, ...[0, 0, 100, 100, 100, 100, 200, 1, 0], 0];
  east.tamper = () => ({ kind: KIND.create, room: VENUE, body });
  const making = openTab().hosts.request("POST", "/createRoom", { preset: "public_chat" });
  await Promise.all([assert.rejects(making, Unconfirmed), pass(10_000)]);

  assert.deepEqual(west.texts(), ["create"]);
});

test("a join that a move cuts short ends well at the next host", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.isFull = true;
  await Promise.all([openTab().hosts.request("POST", `/join/${ROOM}`), pass(10_000)]);

  assert.deepEqual(west.texts(), ["join"]);
});

test("a browser with no room for a signature refuses openly, and still finds a host", async (context) => {
  const { east, west, log, openTab, pass } = venue(context);
  const tab = openTab();
  east.delivery = "reached_home";
  tab.say("one");
  await pass(500);
  log.events.isFull = true;
  tab.say("two");
  await pass(500);
  assert.equal(tab.outbox.entries.value.at(-1)?.refusal?.errcode, "CHAT.HARBOR_BROWSER_FULL");

  east.power = "off";
  await pass(10_000);
  assert.equal(tab.hosts.current.value?.name, "West");
  assert.deepEqual(west.texts(), ["one"]);
});

test("what one tab has found waiting stops waiting, though another tab saw it arrive", async (context) => {
  const { east, log, openTab, pass } = venue(context);
  const tab = openTab();
  const question = talkAt(east, 1);
  tab.say("answer", question);
  tab.say("more");
  await pass(500);
  const [held] = await log.needs.all(`${ROOM} $`);
  await log.needs.remove(held!.key);
  east.others.clear();
  await Promise.all([tab.hosts.signer.uploader.uploadAll(tab.hosts.request), pass(500)]);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 1);

  east.others.set(question, held!.event);
  await log.events.put((await log.events.all()).map((e) => ({ ...e, delivery: "reached_home" })));
  await pass(5_000);
  assert.equal(tab.hosts.signer.uploader.waiting.value.size, 0);
});

for (const [state, fitness, seconds] of [
  ["hung", 0, 10],
  ["full", 1, 10],
  ["alone", 2, 40],
  ["offline", 3, 40],
] as const) {
  test(`a page that only reads leaves a gateway that is ${state}, but only for a fitter one`, async (context) => {
    const { east, west, openTab, pass } = venue(context);
    const { hosts } = openTab();
    void hosts.request("GET", "/status");
    east.fitness = west.fitness = fitness;
    await pass(100_000);
    assert.equal(hosts.current.value?.name, "East");

    west.fitness = 4;
    await pass(seconds * 1_000);
    assert.equal(hosts.current.value?.name, "West");
  });
}

test("among forty gateways without internet a page asks only a few, and the home server", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  let draws = 0;
  context.mock.method(Math, "random", () => (++draws * 0.618) % 1);
  east.hosts = [...Array.from({ length: 40 }, (_, n) => `http://gateway${n}.test`), WEST];
  east.fitness = west.fitness = 3;
  let asked = 0;
  east.delay = (path) => void (path.endsWith("/fitness") && asked++);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  await pass(60_000);
  assert.ok(asked > 0 && asked <= 20, `${asked} were asked`);

  west.fitness = 4;
  await pass(40_000);
  assert.equal(hosts.current.value?.name, "West");
});

test("a link that drops for ten seconds moves no page", async (context) => {
  const { east, openTab, pass } = venue(context);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  for (const fitness of [2, 4, 2, 4, 2, 4]) {
    east.fitness = fitness;
    await pass(10_000);
  }
  assert.equal(hosts.current.value?.name, "East");
});

test("nor does it while the whole venue is offline", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  east.fitness = west.fitness = 3;
  for (let seconds = 32; seconds < 62; seconds += 3) {
    await pass(seconds * 1_000);
    east.fitness = 2;
    await pass(10_000);
    east.fitness = 3;
    assert.equal(hosts.current.value?.name, "East");
  }
});

test("a link that keeps dropping does not keep a page from a gateway that is online", async (context) => {
  const { east, openTab, pass } = venue(context);
  const { hosts } = openTab();
  void hosts.request("GET", "/status");
  for (let turn = 0; turn < 14; turn++) {
    east.fitness = 3 - (turn % 2);
    await pass(5_000);
  }
  assert.equal(hosts.current.value?.name, "West");
});

test("what waits for a host can be cancelled, and what is signed cannot", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const { outbox, say } = openTab();
  east.isFull = west.isFull = true;
  for (const text of ["signed", "regretted", "kept"]) await say(text);
  await pass(1_000);
  const [signed, regretted] = outbox.entries.value;

  assert.deepEqual(
    [await outbox.cancel(signed!.id), await outbox.cancel(regretted!.id)],
    [false, true],
  );
  east.isFull = west.isFull = false;
  await pass(10_000);
  assert.deepEqual(new Set([...east.texts(), ...west.texts()]), new Set(["signed", "kept"]));
});

for (const [flaw, spoil] of Object.entries({
  "rests on her join of another room": (join: string) => ({ basis: join }),
  "links to an act": (_: string, own: string) => ({ link: own }),
})) {
  test(`a draft that ${flaw} is not signed`, async (context) => {
    const { east, west, log, openTab, pass } = venue(context);
    const { hosts, say } = openTab();
    // The two rooms' ids begin alike, and talk names its room by no more.
    const twin = `!${"ab".repeat(4)}${"cd".repeat(16)}:harbor`;
    const joins: string[] = [];
    for (const room of [twin, ROOM]) {
      east.tamper = (fields) => ({ ...fields, room });
      await Promise.all([hosts.request("POST", `/join/${room}`), pass(500)]);
      joins.push((await log.events.all()).find((each) => each.room === room)!.eventId!);
    }
    east.tamper = (fields) => ({ ...fields, ...spoil(joins[0]!, joins[1]!) });
    say("Good morning");
    await pass(10_000);

    assert.deepEqual([east.shownTexts(), west.shownTexts()], [[], ["Good morning"]]);
  });
}

test("with round trips of 3.2 s a page keeps one stream", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  let streams = 0;
  east.delay = west.delay = (path, signal) => {
    if (path.includes("/sync?")) streams++;
    return new Promise((done, fail) => {
      setTimeout(done, 3_200);
      signal.addEventListener("abort", fail);
    });
  };
  const { lines } = openTab();
  await pass(120_000);

  assert.equal(streams, 1);
  assert.ok(lines.length > 60);
});
