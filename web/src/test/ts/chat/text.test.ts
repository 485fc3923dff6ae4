import assert from "node:assert/strict";
import { test } from "node:test";
import { piecesOf } from "../../../main/ts/chat/conversation/pieces";
import { spansOf } from "../../../main/ts/chat/conversation/spans";
import { clockOf, dayOf } from "../../../main/ts/chat/conversation/words";
import { mentionBegun, mentionPattern } from "../../../main/ts/chat/model/mentions";
import { ANA } from "./fakes";

const found = (kind: string, text: string, name = "Ana") => {
  const pieces = piecesOf(text, mentionPattern(ANA, name));
  assert.equal(pieces.map((piece) => piece.text).join(""), text);
  return pieces.filter((piece) => piece.kind === kind).map((piece) => piece.text);
};

test("a link ends where the sentence does", () => {
  assert.deepEqual(found("link", "(see http://a.test/x), or https://b.test/y_(z)."), [
    "http://a.test/x",
    "https://b.test/y_(z)",
  ]);
});

test("nothing that runs, deceives or signs in is a link", () => {
  for (const text of [
    "javascript:alert(1)",
    "data:text/html,x",
    "https://bank.test@evil.test",
    "http://hall.test/#token=x",
    "http://...",
  ]) {
    assert.deepEqual(found("link", text), [], text);
  }
  assert.deepEqual(found("link", 'http://a.test/"onclick=x http://b.test/\u202egpj'), [
    "http://a.test/",
    "http://b.test/",
  ]);
});

test("a mention is the whole name, whatever is in it", () => {
  assert.deepEqual(found("mention", `@ana, @Anabel, x@Ana and ${ANA}`), ["@ana", ANA]);
  assert.deepEqual(found("mention", "@(a+)+[ @aaa", "(a+)+["), ["@(a+)+["]);
  assert.deepEqual(mentionBegun("hi @Zoë A"), { at: 3, typed: "Zoë A" });
  assert.equal(mentionBegun("ana@example"), undefined);
});

test("a time beyond any calendar breaks nothing", () => {
  assert.ok(clockOf(2 ** 62) && dayOf(2 ** 62));
});

const styled = (text: string) => spansOf(text).map(({ style, text }) => `${style}:${text}`);

test("code, bold and italics lose their marks, and nothing is marked inside code", () => {
  assert.deepEqual(styled("**a** _b_ *c* `*d*`"), [
    "bold:a",
    "plain: ",
    "italic:b",
    "plain: ",
    "italic:c",
    "plain: ",
    "code:*d*",
  ]);
  assert.deepEqual(styled("```java\nint _a_;\n  `b`\n```"), ["block:int _a_;\n  `b`"]);
});

test("names, sums and addresses keep their underscores and stars", () => {
  for (const text of ["snake_case_name", "2 * 3 * 4", "http://a.test/_b_/*c*", "**", "a `b"]) {
    assert.deepEqual(styled(text), [`plain:${text}`]);
  }
});
