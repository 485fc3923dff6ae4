import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Badge } from "../../../main/ts/chat/entry/Badge";
import { Lockers } from "../../../main/ts/chat/entry/Lockers";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { memoryStorage, memoryTable, seeded } from "./fakes";

const { printedBadges } = JSON.parse(readFileSync("../docs/badge-vectors.json", "utf8"));
const BADGES = [0, 1].map((i) => Badge.parse(printedBadges[i].code));

function browser() {
  const storage = memoryStorage();
  const tables = new Map<string, ReturnType<typeof memoryTable<any>>>();
  const tableOf = (name: string, key: string) =>
    tables.get(name) ?? tables.set(name, memoryTable<any>(key)).get(name)!;
  const state = { user: undefined as string | undefined };
  return {
    state,
    tableOf,
    lockers: new Lockers(storage, tableOf, () => state.user),
    shelfOf: (user: string) => new Shelf(storage, `harbor/${user}/`),
    outboxOf: (user: string) => tableOf(`harbor/${user}/outbox`, "id"),
    async everything() {
      const rows = await Promise.all([...tables.values()].map((each) => each.all()));
      return JSON.stringify([new Shelf(storage, "").all(), rows], (_, it) =>
        it instanceof Uint8Array ? Buffer.from(it).toString("latin1") : it,
      );
    },
  };
}

test("over sign-ins, sign-outs and full disks, each has all her own words and nobody else's", async () => {
  assert.notEqual(BADGES[0]!.user, BADGES[1]!.user);
  for (let seed = 0; seed < 10; seed++) {
    const random = seeded(seed);
    const { state, tableOf, lockers, shelfOf, outboxOf, everything } = browser();
    const written = new Map(BADGES.map(({ user }) => [user, [] as string[]]));
    for (let step = 0; step < 30; step++) {
      const badge = BADGES[random(3)];
      if (badge) await lockers.unlock(badge);
      state.user = badge?.user;
      const isFull = (tableOf("harbor/@/lockers", "id").isFull = random(5) === 0);
      await lockers.lockAbsent().catch(() => assert.ok(isFull));
      const stored = await everything();
      for (const { user } of BADGES)
        if (user !== state.user && !isFull)
          assert.ok(!stored.includes(`words of ${user}`), `seed ${seed}`);
      if (!badge) continue;

      const { user } = badge;
      const own = written.get(user)!;
      assert.deepEqual(
        (await outboxOf(user).all()).map(({ text }) => text),
        own,
      );
      assert.equal(shelfOf(user).get("draft"), own[own.length - 1]);
      const text = `words of ${user} ${step}`;
      own.push(text);
      await lockers.noteBadge(user, badge.publicPart());
      await outboxOf(user).put([{ id: String(100 + step), text }]);
      shelfOf(user).put("draft", text);
      shelfOf(user).put("history", text);
    }
  }
});

test("another key opens no locker, and destroys none", async () => {
  const hers = BADGES[0]!;
  const { lockers, shelfOf } = browser();
  shelfOf(hers.user).put("draft", "walrus");
  await lockers.noteBadge(hers.user, hers.publicPart());
  await lockers.lockAbsent();

  await lockers.unlock({ user: hers.user, open: () => new Uint8Array(32) });
  assert.equal(shelfOf(hers.user).get("draft"), undefined);
  await lockers.unlock(hers);
  assert.equal(shelfOf(hers.user).get("draft"), "walrus");
});
