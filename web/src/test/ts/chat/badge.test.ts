import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { BadBadge, Badge } from "../../../main/ts/chat/entry/Badge";

const vectors = JSON.parse(readFileSync("../docs/vectors.json", "utf8"));
const CODE: string = vectors.printedBadge;
const base64 = (hex: string) => Buffer.from(hex, "hex").toString("base64url");

test("the browser signs the enrolment of the protocol's vectors, byte for byte", () => {
  const { bytes, fields } = vectors.events[1];
  assert.equal(Badge.parse(CODE).enrol(base64(fields.deviceKey)), base64(bytes));
});

test("a code is found in a link, escaped, or broken over lines", () => {
  for (const text of [
    `http://192.168.1.2:8008/#badge=${CODE}`,
    `https://chat.example.org/#badge=${encodeURIComponent(CODE)}`,
    ` ${CODE.replace(/.{60}/g, "$&\r\n")} `,
  ]) {
    assert.equal(Badge.parse(text).publicPart(), Badge.parse(CODE).publicPart());
  }
});

test("a code that is cut short, or has a wrong letter, is refused", () => {
  // The last letter has spare bits.
  for (let at = 0; at < CODE.length - 1; at++) {
    const mistyped = CODE.slice(0, at) + (CODE[at] === "A" ? "B" : "A") + CODE.slice(at + 1);
    assert.throws(() => Badge.parse(CODE.slice(0, at)), BadBadge);
    assert.throws(() => Badge.parse(mistyped), BadBadge);
  }
});

test("a node cannot have anything of another size signed", () => {
  for (const size of [0, 31, 33]) {
    assert.throws(() => Badge.parse(CODE).enrol(base64("00".repeat(size))), BadBadge);
    assert.throws(() => Badge.parse(CODE).prove(base64("00".repeat(size))), BadBadge);
  }
});
