import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { completions } from "../../../main/ts/chat/conversation/useCompletion";
import { Mentions } from "../../../main/ts/chat/model/Mentions";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Roll } from "../../../main/ts/chat/model/Roll";
import { mentionBegun, type Named } from "../../../main/ts/chat/text/names";
import { Refusal } from "../../../main/ts/common/api";
import { ANA, BEN, eventAt, memberAt, seeded } from "./fakes";

const vectors = JSON.parse(readFileSync("../docs/mention-vectors.json", "utf8"));
const NAMES: string[] = vectors.members;
const userOf = (name: string) => `@u${NAMES.indexOf(name) + 1}:harbor`;
const pick = (name: string): Named => ({ user: userOf(name), name });

/** Ana's, who has been told of nobody but herself. */
function open() {
  const chunk = NAMES.map((name, i) => memberAt(i, userOf(name), "join", name));
  const roll = new Roll("!room", (async () => ({ chunk })) as Request);
  roll.apply(chunk.slice(0, 1), true);
  return { roll, mentions: new Mentions(ANA, roll) };
}

const listed = async (text: string, ...picked: Named[]) =>
  (await open().mentions.listFor(text, picked)).map((user) => NAMES[parseInt(user.slice(2)) - 1]);

test("a message lists those whom it names, however their script and keyboard write it", async () => {
  for (const { text, named } of vectors.cases)
    assert.deepEqual(new Set(await listed(text)), new Set(named), text);
});

test("whoever was picked from the list is the one who is mentioned", async () => {
  assert.deepEqual(await listed("@Ana Lima is in Peru", pick("Ana")), ["Ana"]);
  assert.deepEqual(await listed("@Ana and @Ana Lima", pick("Ana")), ["Ana", "Ana Lima"]);
  assert.deepEqual(await listed("@Ana Lima", pick("Ana Lima")), ["Ana Lima"]);
  assert.deepEqual(await listed("@Sam", { ...pick("Sam (u10)"), name: "Sam" }), ["Sam (u10)"]);
  assert.deepEqual(await listed("@Old", { ...pick("Zoë"), name: "Old" }), ["Zoë"]);
  assert.deepEqual(await listed("@Anatol", pick("Ana")), []);
});

test("any names among any words are listed, and no others", async () => {
  const random = seeded(4);
  const between = [" ", ", and ", "，请问", "\n", " x@Ana.test ", "! "];
  for (let i = 0; i < 300; i++) {
    const names = Array.from({ length: 1 + random(5) }, () => NAMES[random(NAMES.length)]!);
    const text = names.map((name) => `@${name}${between[random(between.length)]}`).join("");
    assert.deepEqual(await listed(text), [...new Set(names)], text);
  }
});

test("ids outlast a new name, and only what lists none is read by its text", async () => {
  const { roll, mentions } = open();
  const other = [userOf("Ana Lima")];
  assert.ok(!mentions.includeUser({ text: "@Ana Lima", mentioned: other }));
  assert.ok(mentions.includeUser({ text: "@Ana Lima, @Ana", mentioned: other, edit: eventAt(9) }));
  await roll.loadAll();
  assert.ok(!mentions.includeUser({ text: "@Ana Lima!", mentioned: other, edit: eventAt(9) }));
  assert.ok(!mentions.includeUser({ text: "@Ana Lima" }));

  roll.apply([memberAt(20, ANA, "join", "Ana (u1)")], false);
  assert.ok(mentions.includeUser({ text: "hi @Ana" }));
  roll.apply([memberAt(21, ANA, "join", "Bea")], false);
  assert.ok(mentions.includeUser({ text: "hi @Ana", mentioned: [ANA] }));
});

test("names are offered after any @ that is not an address's", async () => {
  const { roll } = open();
  await roll.loadAll();
  const offered = (text: string) => {
    const begun = mentionBegun(text);
    return begun && completions(roll.members.value.values(), begun.typed).map(({ name }) => name);
  };
  assert.deepEqual(mentionBegun("hi @Zoë A"), { at: 3, typed: "Zoë A" });
  assert.deepEqual(["请问@小雨", "(@zoe", "@Niamh O’", "@li", "ana@example", "ana@"].map(offered), [
    ["林小雨"],
    ["Zoë"],
    ["Niamh O'Dea"],
    ["Ana Lima"],
    undefined,
    undefined,
  ]);
});

test("a mention that is edited out no longer counts, unless it may be of an earlier name", async () => {
  const { roll, mentions } = open();
  await roll.loadAll();
  const counts = (text: string) =>
    mentions.includeUser({ text, mentioned: [ANA], edit: eventAt(9) });
  assert.deepEqual(["Ask me", "Ask @Ana Lima", "Ask @Ana", "Ask @Annie", "Ana: hi"].map(counts), [
    false,
    false,
    true,
    true,
    true,
  ]);
});

for (const [list, answer] of [
  ["is slow", () => new Promise(() => {})],
  ["is refused", () => Promise.reject(new Refusal(403, "M_FORBIDDEN", ""))],
] as const)
  test(`while the list of members ${list}, a name that may be in it is not dropped`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const roll = new Roll("!room", answer as Request);
    roll.apply([memberAt(1, ANA, "join", "Ana"), memberAt(2, BEN, "join", "Ben")], true);
    const mentions = new Mentions(ANA, roll);
    const lists = ["@Ben @Ravi on stage", "@Ben, write to a@b.org"].map((it) =>
      mentions.listFor(it),
    );
    context.mock.timers.tick(3_000);

    // A message that lists nobody is read by its text.
    assert.deepEqual(await Promise.all(lists), [[], [BEN]]);
  });

test("nor is a crowd's newcomer, but a whole list rules a name out", async () => {
  const { roll, mentions } = open();
  assert.deepEqual(await mentions.listFor("@Zoë @Newcomer"), [userOf("Zoë")]);
  roll.noteNewcomers();
  assert.deepEqual(await mentions.listFor("@Zoë @Newcomer"), []);
});
