import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { loneMessage } from "../../../main/ts/chat/model/messages";
import { choicesIn, pollIn, tallyOf, textOf } from "../../../main/ts/chat/stage/polls";
import { tagsIn } from "../../../main/ts/chat/stage/tags";
import { eventAt } from "./fakes";

const { cases, tallies } = JSON.parse(readFileSync("../docs/poll-vectors.json", "utf8"));
const messageOf = (body: string) => loneMessage(eventAt(1, { content: { body } }));

for (const { name, text, isEdited, choices, tags, reactions } of cases)
  test(`the poll "${name}" reads as at a node`, () => {
    const poll = pollIn({ ...messageOf(text), edit: isEdited ? eventAt(2) : undefined });
    assert.equal(poll?.choices.length ?? 0, choices);
    assert.deepEqual(tagsIn(text), { talk: "", max: 1, hidden: false, unnamed: false, ...tags });
    if (tags) assert.equal(textOf(poll!), text);
    for (const [key, chosen] of Object.entries(reactions))
      assert.deepEqual((poll && choicesIn(key, poll))?.map((it) => it + 1) ?? null, chosen, key);
  });

for (const { name, text, reactions, ...expected } of tallies)
  test(`the tally "${name}" is a node's`, () => {
    const message = messageOf(text);
    message.reactions = reactions.map(([user, key]: [number, string], i: number) =>
      eventAt(2 + i, { sender: `${user}`, content: { "m.relates_to": { key } } }),
    );
    const { ballots, ...result } = tallyOf(pollIn(message)!, message, (user) => user === "1");
    assert.deepEqual(result, expected);
    assert.equal(ballots.size, result.voters);
  });

test("a question's tags are not shown, and the same line in any other message is", () => {
  assert.equal(messageOf("❓ Why?\n#harbor talk=0123456789ab unnamed").text, "❓ Why?");
  assert.equal(messageOf("Why?\n#harbor hidden").text, "Why?\n#harbor hidden");
});
