import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { BadBadge, Badge } from "../../../main/ts/chat/entry/Badge";
import { getPublicKey, sign, statement, toBase64 } from "../../../main/ts/chat/roaming/signing";

interface Vectors {
  printedBadges: { code: string }[];
  events: { name: string; bytes: string; signedContent: string }[];
  venue: string;
  seeds: { badge: string; device: string };
}

const vectors: Vectors = JSON.parse(readFileSync("../docs/badge-vectors.json", "utf8"));
const [CODE, BY_DESK, OLD] = vectors.printedBadges.map(({ code }) => code) as [
  string,
  string,
  string,
];
const base64 = (hex: string) => Buffer.from(hex, "hex").toString("base64url");

const DEVICE_KEY = toBase64(getPublicKey(Buffer.from(vectors.seeds.device, "hex")));
const vector = (name: string) => vectors.events.find((each) => each.name === name)!;

test("the browser signs the enrolment of the protocol's vectors, byte for byte", () => {
  const { bytes } = vector("enrolment with no encryption key");
  assert.equal(Badge.parse(CODE).enrol(DEVICE_KEY), base64(bytes));
});

for (const [code, name] of [
  [BY_DESK, "enrolment of a desk's badge"],
  [OLD, "enrolment of an old badge"],
] as const) {
  test(`its ${name} is that of the vectors, less the encryption key`, () => {
    const { bytes, signedContent } = vector(name);
    const content = `${signedContent.slice(0, -2 * 33)}00`;
    const label = bytes.slice(signedContent.length, -2 * 64);
    const signed = statement("event", hexToBytes(vectors.venue), hexToBytes(content));
    const signature = bytesToHex(sign(signed, hexToBytes(vectors.seeds.badge)));
    assert.equal(Badge.parse(code).enrol(DEVICE_KEY), base64(content + label + signature));
  });
}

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
  for (const code of [CODE, BY_DESK, OLD])
    for (let at = 0; at < code.length - 1; at++) {
      const mistyped = code.slice(0, at) + (code[at] === "A" ? "B" : "A") + code.slice(at + 1);
      assert.throws(() => Badge.parse(code.slice(0, at)), BadBadge);
      assert.throws(() => Badge.parse(mistyped), BadBadge);
    }
});

test("a node cannot have anything of another size signed", () => {
  for (const size of [0, 31, 33]) {
    assert.throws(() => Badge.parse(CODE).enrol(base64("00".repeat(size))), BadBadge);
    assert.throws(() => Badge.parse(CODE).prove(base64("00".repeat(size))), BadBadge);
  }
});
