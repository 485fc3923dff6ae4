import assert from "node:assert/strict";
import { test } from "node:test";
import { type Choices, choose, merged } from "../../../main/ts/chat/model/choices";
import { seeded } from "./fakes";

test("devices that choose and meet at random end with each member's last choice", () => {
  for (let seed = 0; seed < 200; seed++) {
    const random = seeded(seed);
    const devices: Choices[] = [0, 1, 2].map(() => ({ chosen: [], times: {} }));
    const expected = new Set<string>();
    for (let time = 1; time < 40; time++) {
      const [at, member] = [random(3), `m${random(5)}`];
      const own = random(2) ? merged(devices[at]!, devices[random(3)]!) : devices[at]!;
      const others = own.chosen.filter((each) => each !== member);
      const isIn = own.chosen.includes(member);
      devices[at] = choose(own, isIn ? others : [...others, member], time);
      expected[isIn ? "delete" : "add"](member);
    }
    for (const all of [devices.reduce(merged), devices.reduceRight(merged)])
      assert.deepEqual([...all.chosen].sort(), [...expected].sort(), `seed ${seed}`);
  }
});
