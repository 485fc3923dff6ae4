import assert from "node:assert/strict";
import { test } from "node:test";
import { plain } from "../../../main/ts/chat/ui/SearchBox";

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
