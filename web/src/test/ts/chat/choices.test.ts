import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Choices, mergedChoices } from "../../../main/ts/chat/model/choices";
import { orderOf } from "../../../main/ts/chat/model/events";
import {
  mergedMarks,
  NOTHING_READ,
  readMarks,
  writeMarks,
  type WrittenMarks,
} from "../../../main/ts/chat/model/readMarks";
import { shelfOf } from "../../../main/ts/chat/model/Session";
import { Refusal } from "../../../main/ts/common/api";
import { open, whole } from "./app";
import { ANA, BEN, eventAt, idAt, memoryStorage, roomSync, seeded, settle } from "./fakes";

const [CHOICES, READ] = ["chat.harbor.choices", "chat.harbor.read"];
const told = (type: string, content: unknown) => ({
  account_data: { events: [{ type, content }] },
});
const mergedWritten = (one: WrittenMarks, other: WrittenMarks) =>
  writeMarks(mergedMarks(readMarks(one), readMarks(other)));

const vectors = JSON.parse(readFileSync("../docs/own-state-vectors.json", "utf8"));
for (const [part, merge] of Object.entries({ choices: mergedChoices, marks: mergedWritten }))
  for (const { name, one, other, merged } of vectors[part])
    test(`the vector "${name}" merges as on the node`, () => {
      for (const each of [merge(one, other), merge(other, one), merge(merged, one)])
        assert.deepEqual(each, merged);
    });

/** A host's messages, and what it has of Ana's own state. */
class Host {
  readonly places = new Set<number>();
  choices: Choices = {};
  marks = writeMarks(NOTHING_READ);

  hear(other: Host) {
    for (const place of other.places) this.places.add(place);
    this.choices = mergedChoices(this.choices, other.choices);
    this.marks = mergedWritten(this.marks, other.marks);
  }

  /** As a first sync has it. */
  get room() {
    const events = [...this.places].sort((a, b) => a - b).map((place) => eventAt(place));
    return { ...whole(events), ...told(READ, this.marks) };
  }
}

class Device {
  private readonly storage = memoryStorage();
  app!: Awaited<ReturnType<typeof open>>;

  constructor(public host: Host) {}

  async start() {
    this.app?.session.stop();
    const node = {
      [CHOICES]: (_: string, body: Choices) =>
        void (this.host.choices = mergedChoices(this.host.choices, body)),
      [READ]: (_: string, body: WrittenMarks) =>
        void (this.host.marks = mergedWritten(this.host.marks, body)),
    };
    this.app = await open([], this.storage, node, this.host.room);
    await this.sync();
  }

  async sync() {
    const rest = { "chat.harbor.afresh": true, ...told(CHOICES, this.host.choices) };
    await this.app.sync(this.host.room, rest);
    this.app.session.account.upload();
    await settle();
  }

  get unread() {
    const { passed, fresh } = this.app.room.reading;
    return [...passed.value, ...fresh.value].map(({ time }) => time);
  }
}

test("two devices end with her last choices, and with just what neither has shown unread", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let now = 1_000;
  t.mock.method(Date, "now", () => now);
  for (let seed = 1; seed <= 40; seed++) {
    const random = seeded(seed);
    const hosts = [new Host(), new Host()];
    const devices = hosts.map((host) => new Device(host));
    for (const device of devices) await device.start();
    const [unread, blocked] = [new Set<number>(), new Set<string>()];
    for (let place = 10; place < 130; place++, now++) {
      const [host, device, move] = [hosts[random(2)]!, devices[random(2)]!, random(12)];
      if (move < 5) {
        host.places.add(place);
        unread.add(place);
      } else if (move === 5) host.hear(hosts[random(2)]!);
      else if (move === 6) device.host = host;
      else if (move === 7) await device.start();
      else if (move === 8) {
        const [user, blocks] = [`@u${5 + random(3)}:harbor`, random(2) === 0];
        device.app.session.blocked[blocks ? "block" : "unblock"](user);
        blocked[blocks ? "add" : "delete"](user);
      } else {
        const messages = device.app.room.messages.value;
        const screen = messages.slice(random(messages.length + 1)).slice(0, 4);
        device.app.room.reading.saw(screen);
        for (const { time } of screen) unread.delete(time);
      }
      if (move === 6 || random(2) === 0) await device.sync();
    }
    for (let round = 0; round < 3; round++) {
      for (const device of devices) await device.sync();
      for (const host of hosts) for (const other of hosts) host.hear(other);
    }
    const newcomer = new Device(hosts[0]!);
    await newcomer.start();
    for (const device of [...devices, newcomer]) {
      assert.deepEqual(device.unread, [...unread], `seed ${seed}`);
      assert.deepEqual(new Set(device.app.session.blocked.all()), blocked, `seed ${seed}`);
      device.app.session.stop();
    }
  }
});

test("what is read is uploaded within a second, and then ever more rarely", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const { sync, paths, readAll } = await open([]);
  const uploadedAt: number[] = [];
  for (let second = 1; second <= 40; second++) {
    await sync(roomSync([eventAt(10 + second)]));
    readAll();
    t.mock.timers.tick(1_000);
    if (paths.filter((path) => path.endsWith(READ)).length > uploadedAt.length)
      uploadedAt.push(second);
  }
  assert.deepEqual(uploadedAt, [1, 3, 7, 15, 25, 35]);
});

test("the pages of a large room upload at times of their own, within ten seconds", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const seconds: number[] = [];
  for (const draw of [0, 0.5, 0.999]) {
    const { room, paths, readAll } = await open([eventAt(10)]);
    t.mock.method(Math, "random", () => draw);
    t.mock.method(room.state.joinedCount, "peek", () => 5_000);
    readAll();
    let second = 0;
    for (; second < 60 && !paths.some((path) => path.endsWith(READ)); second++)
      t.mock.timers.tick(1_000);
    seconds.push(second);
  }
  assert.deepEqual(seconds, [1, 6, 10]);
});

test("a refused choice holds up no other, is told of, and is tried again with the next", async () => {
  let [stored, isFull]: [Choices, boolean] = [{}, true];
  const put = (_: string, body: Choices) => {
    if (isFull && "block @u7:harbor" in body) return new Refusal(413, "M_TOO_LARGE", "Full");
    return (stored = mergedChoices(stored, body));
  };
  const { session, sync } = await open([], memoryStorage(), { [CHOICES]: put });
  const users = [5, 6, 7, 8, 9].map((number) => `@u${number}:harbor`);
  session.choices.take(Object.fromEntries(users.map((user) => [`block ${user}`, [1, true]])));

  await sync(undefined, { "chat.harbor.afresh": true });
  assert.deepEqual([Object.keys(stored).length, session.account.refusals.value], [4, 1]);
  isFull = false;
  session.choices.setInterest("nothing");
  await settle();

  assert.deepEqual([stored, session.account.refusals.value], [session.choices.all.value, 1]);
});

test("an unblock that a new stream tells of has the history read again, and a host that lacks a block does not", async () => {
  for (const [choice, readsAgain] of [
    [[2, false], true],
    [[1, true], false],
  ] as const) {
    const { sync, paths } = await open([]);
    const streams = () => paths.filter((path) => path.includes("/sync")).length;
    await sync(undefined, told(CHOICES, { [`block ${BEN}`]: [1, true] }));
    await sync(undefined, told("m.ignored_user_list", { ignored_users: { [BEN]: {} } }));
    const before = streams();

    const rest = { "chat.harbor.afresh": true, ...told(CHOICES, { [`block ${BEN}`]: choice }) };
    await sync(undefined, rest);

    assert.equal(streams() > before, readsAgain);
  }
});

test("a choice is later than the last, even if the clock was ahead then", async (t) => {
  const { session } = await open([]);
  t.mock.method(Date, "now", () => 2_000_000);
  session.choices.setInterest("nothing");
  t.mock.method(Date, "now", () => 1_000_000);
  session.choices.setInterest("everything");

  assert.equal(session.choices.interest.value, "everything");
});

test("an earlier release's choices stay, and beat an older list at another host", async () => {
  const storage = memoryStorage();
  const shelf = shelfOf(ANA, storage);
  const ignored_users = { "@u3:harbor": { name: "Cy" } };
  shelf.put("blocked", { ignored_users, "chat.harbor.changed_at": 9 });
  shelf.put("muted", ["!own"]);
  shelf.put("mutedAt", { "!own": 3, "!room": 8 });
  shelf.put("notify", "nothing");
  shelf.put("notifyChosenAt", 9);
  await open([], storage);
  const { session, sync } = await open([], storage);

  const older = { [`block ${BEN}`]: [5, true], "mute !room": [5, true], "mute !other": [5, true] };
  await sync(undefined, told(CHOICES, older));

  assert.deepEqual(session.blocked.all(), ["@u3:harbor"]);
  assert.deepEqual(session.muted.value, ["!own", "!other"]);
  assert.equal(session.choices.interest.value, "nothing");
  assert.equal(shelf.get("blocked"), undefined);
});

test("an earlier release's bookmark keeps what was skipped, late, or has come since", async () => {
  const storage = memoryStorage();
  const shelf = shelfOf(ANA, storage).within("!room");
  const key = (place: number) => orderOf(eventAt(place));
  const known = ["10", "11", "13", "15", "16"];
  shelf.put("read", { upTo: key(16), since: key(10), known, skipped: [[key(13), key(16)]] });
  shelf.put("late", [[idAt(11), key(11)]]);
  const events = [10, 11, 12, 13, 15, 16, 17].map((place) => eventAt(place));

  for (let visit = 0; visit < 2; visit++) {
    const { passed, fresh } = (await open(events, storage)).room.reading;
    const unread = [...passed.value, ...fresh.value].map(({ time }) => time);
    assert.deepEqual(unread, [11, 12, 15, 17]);
  }
});

test("talk that she read beyond a split is not late on a device that was idle", async () => {
  const { room, sync, readAll } = await open([eventAt(10)]);
  readAll();
  const key = (place: number) => orderOf(eventAt(place));
  const marks = writeMarks({ ...NOTHING_READ, upTo: key(90), since: key(80) });

  await sync({ ...roomSync([]), ...told(READ, marks) });
  await sync(roomSync([eventAt(20), eventAt(30)]));

  assert.equal(room.reading.unread.value, 0);
});
