import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { loneMessage } from "../../../main/ts/chat/model/messages";
import { pollIn, votesIn } from "../../../main/ts/chat/stage/polls";
import { BEN, eventAt } from "./fakes";

const { cases } = JSON.parse(readFileSync("../docs/poll-vectors.json", "utf8"));

for (const { name, text, isEdited, choices, reactions } of cases)
  test(`the poll "${name}" reads as in the archive`, () => {
    const message = { ...loneMessage(eventAt(1)), text, edit: isEdited ? eventAt(2) : undefined };
    const poll = pollIn(message);
    assert.equal(poll?.choices.length ?? 0, choices);
    for (const [key, choice] of Object.entries(reactions)) {
      const reaction = eventAt(3, { content: { "m.relates_to": { key } } });
      const vote = poll && votesIn({ ...message, reactions: [reaction] }, poll).get(BEN);
      assert.equal((vote ?? -1) + 1, choice, key);
    }
  });
