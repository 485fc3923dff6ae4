import assert from "node:assert/strict";
import { test } from "node:test";
import { Homes, inOrderFor } from "../../../main/ts/chat/roaming/homes";

const ALL = ["a", "b", "c"];

test("six badges in a row have the six orders of three home servers", () => {
  const orders = [40, 41, 42, 43, 44, 45].map((badge) => inOrderFor(badge, ALL).join(""));
  assert.deepEqual(orders.sort(), ["abc", "acb", "bac", "bca", "cab", "cba"]);
});

for (const [what, name, users, down, spare] of [
  [
    "stays at its own server, and keeps the next ready",
    "a",
    900,
    "",
    { address: "b", isDue: false },
  ],
  ["leaves a crowded server for its own", "c", 900, "", { address: "a", isDue: true }],
  ["does not leave one that has room", "c", 90, "", { address: "a", isDue: false }],
  ["passes over one that is down", "b", 900, "a", { address: "c", isDue: false }],
] as const) {
  test(`a page that came by the shared name ${what}`, async (context) => {
    context.mock.timers.enable({ apis: ["Date"] });
    const homes = new Homes(0, async (at) => (at === down ? {} : { name: at, fitness: 4 }));
    const host = { name, users, fitness: 4, homes: ALL };
    homes.arrive("", host, ALL);
    context.mock.timers.tick(5_000);

    assert.deepEqual(await homes.look(host), spare);
    assert.equal(await homes.look(host), undefined);
  });
}
