import assert from "node:assert/strict";
import { test } from "node:test";
import type { MeshNode, State } from "../../../main/ts/demo/state";
import { STEPS, wordsFor } from "../../../main/ts/demo/steps";

const NAMES = ["ana", "ben", "zoe", "home"];

function stateOf(histories: string[], internet: boolean, foyer: boolean, away = ""): State {
  const nodeOf = (name: string) =>
    ({ name, role: name === "home" ? "home" : "phone", away: name === away }) as MeshNode;
  return {
    homes: {},
    guest: "",
    lobby: "",
    switches: { internet, foyer, chatter: false },
    nodes: NAMES.map(nodeOf),
    histories: histories.map((names) => ({ messages: 1, nodes: names.split(" ") })),
    settled: true,
  };
}

const [APART, MET, WHOLE] = [
  ["ana ben", "zoe", "home"],
  ["ana ben zoe", "home"],
  [NAMES.join(" ")],
];
const isClaimed = (step: number, state: State) =>
  wordsFor(STEPS[step]!, state).text === STEPS[step]!.text;

test("the tour claims only what the histories and the switches show", () => {
  for (const histories of [APART, MET, WHOLE]) {
    for (const [internet, foyer] of [0, 1, 2, 3].map((bits) => [bits > 1, bits % 2 > 0] as const)) {
      const state = stateOf(histories, internet, foyer);
      assert.equal(isClaimed(2, state), histories === APART && !internet && !foyer);
      assert.equal(isClaimed(3, state), histories !== APART && !internet && foyer);
      assert.equal(isClaimed(4, state), histories === WHOLE && internet);
    }
  }
});

test("it says what the visitor has changed", () => {
  assert.match(wordsFor(STEPS[3]!, stateOf(APART, false, false)).text, /^Bluetooth .* is off/);
  assert.match(wordsFor(STEPS[3]!, stateOf(MET, false, true, "zoe")).text, /out of range/);
});
