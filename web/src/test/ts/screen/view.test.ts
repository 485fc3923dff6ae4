import assert from "node:assert/strict";
import { test } from "node:test";
import { HOLD_MILLIS, isBetter, Shown, type View } from "../../../main/ts/screen/view";

const written = (pin: string) => ({
  wordings: [pin.slice(-2)],
  pin,
  order: `${pin.at(-1)}${pin.length}`,
});

/** A host that holds these events: "q" approves a question, "-q" sets it aside, "!a" raises an alarm, and "-!a" ends it. */
function answerOf(held: string[], seen: string[]): View {
  const standing = held.filter((id) => !id.startsWith("-") && !held.includes(`-${id}`));
  return {
    fitness: 3,
    questions: standing
      .filter((id) => !id.startsWith("!"))
      .map((id) => ({ event_id: id, text: id, status: "approved", votes: 0 })),
    urgent: standing
      .filter((id) => id.startsWith("!"))
      .map((id) => ({ ...written(id), wording: id, body: id })),
    ended: held.filter((id) => id.startsWith("-!")).map(written),
    undone: {},
    rests_on: held.slice(-1),
    lacks: seen.filter((id) => !held.includes(id)),
  };
}

function screen() {
  const shown = new Shown();
  return (millis: number, ...held: string[]) => {
    const seen = shown.seenFor("");
    const answer = { host: "", seen, view: answerOf(held, seen) };
    shown.hear(answer);
    shown.take(answer, millis);
    const { urgent, questions } = shown.view!;
    return [...urgent.map(({ body }) => body), ...questions!.map(({ text }) => text)];
  };
}

test("a host that is behind brings back no question at once, and does not freeze the screen", () => {
  const at = screen();
  assert.deepEqual(at(0, "q", "-q"), []);
  assert.deepEqual(at(1, "q"), []);
  assert.deepEqual(at(2, "q", "-q", "r"), ["r"]);
  assert.deepEqual(at(3, "q", "-q", "s"), ["r"]);
  assert.deepEqual(at(3 + HOLD_MILLIS, "q", "-q", "s"), ["s"]);
});

test("it neither ends an alarm nor brings one back, and its own shows at once", () => {
  const at = screen();
  assert.deepEqual(at(0, "!a"), ["!a"]);
  assert.deepEqual(at(1, "!a", "!b", "-!a"), ["!b"]);
  assert.deepEqual(at(2, "!a", "!c"), ["!b", "!c"]);
  assert.deepEqual(at(9 * HOLD_MILLIS, "!a", "!c"), ["!b", "!c"]);
  assert.deepEqual(at(10 * HOLD_MILLIS, "!a", "!b", "-!a", "!c", "-!b"), ["!c"]);
});

test("the host that has the chair's last decision is best, then one that lacks nothing, then the fittest", () => {
  const host = (traits: Partial<View>) => ({ ...answerOf([], []), ...traits });
  const worstFirst = [
    host({ fitness: 4 }),
    host({ decided: "01", lacks: ["$1"], fitness: 4 }),
    host({ decided: "01", fitness: 2 }),
    host({ decided: "01", fitness: 3 }),
    host({ decided: "02", lacks: ["$1"], fitness: 2 }),
  ];
  worstFirst.forEach((one, i) =>
    worstFirst.forEach((other, j) => assert.equal(isBetter(one, other), i > j, `${i}, ${j}`)),
  );
});
