import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { BadDraft, idOf, kindOf, parse } from "../../../main/ts/chat/roaming/drafts";
import { seeded } from "./fakes";

const ROOM_EVENTS = readdirSync("../docs")
  .filter((file) => /vectors.*\.json$/.test(file))
  .flatMap((file) => JSON.parse(readFileSync(`../docs/${file}`, "utf8")).events ?? [])
  .map((vector) => ({ ...vector, bytes: hexToBytes(vector.bytes) }))
  .filter(({ bytes }) => !["enrolment", "revocation"].includes(kindOf(bytes)));

test("each room event of the protocol's vectors has its signed content and its id", () => {
  assert.ok(ROOM_EVENTS.length > 20);
  for (const { name, bytes, signedContent, id } of ROOM_EVENTS) {
    const event = parse(bytes);
    const read = [bytesToHex(event.signedContent), idOf(event, bytes.subarray(-64))];
    assert.deepEqual(read, [signedContent, id], name);
  }
});

test("no change to an event's bytes is signed as the same, or fails but as a bad draft", () => {
  const random = seeded(1);
  for (const { name, bytes, signedContent } of ROOM_EVENTS) {
    for (let round = 0; round < 300; round++) {
      const changed = bytes.slice();
      changed[random(bytes.length - 64)] ^= 1 + random(255);
      try {
        assert.notEqual(bytesToHex(parse(changed).signedContent), signedContent, name);
      } catch (failure) {
        if (!(failure instanceof BadDraft)) throw failure;
      }
    }
  }
});
