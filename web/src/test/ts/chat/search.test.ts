import assert from "node:assert/strict";
import { test } from "node:test";
import { plain } from "../../../main/ts/chat/ui/SearchBox";
import { excerptOf } from "../../../main/ts/chat/rooms/excerpt";

for (const [text, word] of [
  ["CAFÉ", "cafe"],
  ["Kapı", "KAPI"],
  ["IŞIK", "ışık"],
  ["Hauptstraße", "HAUPTSTRASSE"],
  ["Łódź", "lodz"],
  ["οδόστρωμα", "ΟΔΟΣ"],
  ["مُحَمَّد", "محمد"],
  ["שָׁלוֹם", "שלום"],
] as const) {
  test(`${word} is found in ${text}, as it is by the node`, () => {
    assert.ok(plain(text).includes(plain(word)));
  });
}

test("a mark that makes another letter is kept", () => {
  assert.notEqual(plain("กุ"), plain("ก"));
});

test("an excerpt begins just before the word that was found, with or without spaces", () => {
  const marked = (text: string, term: string) =>
    excerptOf(text, term)
      .map(({ text, isFound }) => (isFound ? `[${text}]` : text))
      .join("");

  assert.equal(marked(`${"今天".repeat(60)}海象来了`, "海象"), `…${"今天".repeat(6)}[海象]来了`);
  assert.equal(marked(`${"word ".repeat(20)}Café (x)`, "cafe"), `…${"word ".repeat(6)}[Café] (x)`);
});
