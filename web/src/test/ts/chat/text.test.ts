import assert from "node:assert/strict";
import { test } from "node:test";
import { clockOf, dayOf } from "../../../main/ts/chat/conversation/words";
import { NameIndex } from "../../../main/ts/chat/text/names";
import { piecesOf } from "../../../main/ts/chat/text/pieces";
import { isBlank, shortened, LEADING_NAME } from "../../../main/ts/chat/text/scripts";
import { spansOf } from "../../../main/ts/chat/text/spans";
import { ANA, seeded } from "./fakes";

const NAMES = new NameIndex([{ user: ANA, name: "Ana" }]);

const linksIn = (text: string) => {
  const pieces = piecesOf(text, NAMES);
  assert.equal(pieces.map((piece) => piece.text).join(""), text);
  return pieces.filter((piece) => piece.kind === "link").map((piece) => piece.text);
};

/** Up to `max` of the parts, drawn at random. */
const drawn = (random: (below: number) => number, parts: string[], max: number) =>
  Array.from({ length: random(max + 1) }, () => parts[random(parts.length)]).join("");

test("a link ends where the sentence does, in any language", () => {
  const addresses = [
    "https://a.test",
    "http://a.test/slides",
    "https://b.test/Mesh_(radio)",
    "https://b.test/wiki/Bose–Einstein",
    "http://[::1]:80/?a[]=b&c=d#e",
  ];
  const sentences = [
    ...["(see ▮)", "(see ▮), or", "[▮]", "[this](▮).", "▮.", "▮?!", "'▮'", "<▮>", "▮🎉", "▮—or"],
    ...["请看▮，欢迎下载。", "▮。谢谢", "「▮」", "„▮“", "«▮»", "（▮）", "▮، شكرا", "▮…"],
  ];
  for (const address of addresses) {
    for (const each of sentences) assert.deepEqual(linksIn(each.replace("▮", address)), [address]);
  }
  assert.deepEqual(
    linksIn("http://a.test谢谢 http://a.test/pdfです (http://a.test)http://b.test"),
    ["http://a.test", "http://a.test/pdf", "http://a.test", "http://b.test"],
  );
  for (const whole of [
    "http://a.test/wiki/2008年",
    "http://a.test/?q=北京abc大学",
    "http://ü.test/é",
  ])
    assert.deepEqual(linksIn(whole), [whole]);
});

test("nothing that runs, deceives or signs in is a link", () => {
  for (const text of [
    "javascript:alert(1)",
    "data:text/html,x",
    "https://bank.test@evil.test",
    "http://hall.test/#token=x",
    "http://...",
  ]) {
    assert.deepEqual(linksIn(text), [], text);
  }
  assert.deepEqual(linksIn('http://a.test/"onclick=x http://b.test/\u202egpj'), [
    "http://a.test/",
    "http://b.test/",
  ]);
});

test("cutting a text into pieces loses nothing, and each link is an address", () => {
  const random = seeded(1);
  const parts = ["http://", "a.test", "@Ana", ..."@/()[]。谢😀 .:\n\u202e"];
  for (let i = 0; i < 5_000; i++)
    for (const link of linksIn(drawn(random, parts, 14))) assert.equal(new URL(link).username, "");
});

test("a time beyond any calendar breaks nothing", () => {
  assert.ok(clockOf(2 ** 62) && dayOf(2 ** 62));
});

test("times follow the device into another time zone", () => {
  const noon = Date.UTC(2020, 0, 1, 12);
  const shown = ["America/New_York", "Pacific/Kiritimati"].map((zone) => {
    process.env.TZ = zone;
    return `${parseInt(clockOf(noon))} ${dayOf(noon).match(/\d+/)}`;
  });
  assert.deepEqual(shown, ["7 1", "2 2"]);
});

const styled = (text: string) => spansOf(text).map(({ style, text }) => `${style}:${text}`);

test("single marks stay, and nothing is marked inside code", () => {
  assert.deepEqual(styled("**a** _b_ (*c d*), `*d*`"), [
    "bold:a",
    "plain: _",
    "italic:b",
    "plain:_ (*",
    "italic:c d",
    "plain:*), `",
    "code:*d*",
    "plain:`",
  ]);
  assert.deepEqual(styled("```c++\nint _a_;\n  `b`\n```"), ["block:int _a_;\n  `b`"]);
  assert.deepEqual(styled("```ls\n```"), ["block:ls"]);
  assert.deepEqual(styled("这是**重点**。"), ["plain:这是", "bold:重点", "plain:。"]);
});

test("what was pasted is left alone", () => {
  for (const text of [
    ...["snake_case_name", "2 * 3 * 4", "http://a.test/_b_/*c*", "**", "a `b", "2**3**4"],
    ...["def __init__(self", "rm -rf build/*/tmp/*", "count(*), max(*)", "¯\\_(ツ)_/¯"],
    ...["src/**/test/**/*.ts", "**/a/**", "f(**a, **b)", "/** doc **/", "x=`pwd`; y=`id`"],
    ...["it`s Ana`s", "char **a, **b", "***", "(*^_^*)", "* * * * *"],
  ]) {
    assert.deepEqual(styled(text), [`plain:${text}`]);
  }
});

test("only the marks of bold and of blocks are left out, and never from inside a command", () => {
  const random = seeded(2);
  const marks = { plain: "", italic: "", code: "", bold: "**", block: "```" };
  for (let i = 0; i < 20_000; i++) {
    const text = drawn(random, ["**", ..."*_`  ab/\\(.,ツ"], 16);
    let written = "";
    for (const span of spansOf(text)) written += marks[span.style] + span.text + marks[span.style];
    assert.equal(written, text);
    const command = `./${drawn(random, ["**", "`a`", ..."*_ab/\\(.,"], 16)}`;
    assert.deepEqual(styled(command), [`plain:${command}`]);
  }
});

test("a shortened text ends in a whole sign", () => {
  const random = seeded(3);
  const signs = ["a", " ", "😀", "👍🏽", "👩‍👩‍👧", "🇧🇪", "e\u0301", "❤️", "1️⃣", "𠮷", "กี่"];
  for (let i = 0; i < 2_000; i++) {
    const whole = Array.from({ length: 12 }, () => signs[random(signs.length)]!);
    const [text, max] = [whole.join(""), random(30)];
    while (whole.join("").length > max) whole.pop();
    assert.equal(shortened(text, max), text.length <= max ? text : `${whole.join("")}…`);
  }
});

test("a text of which nothing shows is blank", () => {
  for (const text of ["", " \n", "\u200b\u2060", "\u3164", "\u2800", "\u00ad\ufe0f"])
    assert.ok(isBlank(text));
  for (const text of [".", "\u200b林", "😀"]) assert.ok(!isBlank(text));
});

test("a word after a fence is dropped only if it names a language", () => {
  assert.deepEqual(styled("```SELECT\n a FROM t```"), ["block:SELECT\n a FROM t"]);
});

test("a name that begins an English sentence is set apart, and an Arabic sentence is not", () => {
  const nameIn = (line: string) => LEADING_NAME.exec(line)?.[0];
  assert.equal(nameIn("محمد علي, are you in room 4?"), "محمد علي");
  for (const line of ["جرب npm install", "هل جربت the new Harbor app اليوم؟", "الرقم 12 34 56"])
    assert.equal(nameIn(line), undefined);
});
