import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { loneMessage } from "../../../main/ts/chat/model/messages";
import { isByChair } from "../../../main/ts/chat/stage/chairs";
import { choicesIn, pollIn, tallyOf, textOf } from "../../../main/ts/chat/stage/polls";
import { tagsIn } from "../../../main/ts/chat/stage/tags";
import { MEMBERS, open, whole } from "./app";
import { ANA, BEN, eventAt, memberAt } from "./fakes";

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
    const { ballots, ...result } = tallyOf(pollIn(message)!, message, (by) => by.sender === "1");
    assert.deepEqual(result, expected);
    assert.equal(ballots.size, result.voters);
  });

const stateAt = (place: number, type: string, state_key: string, content: {}) =>
  eventAt(place, { type, state_key, sender: ANA, content });
const levelsAt = (place: number, more: object) =>
  stateAt(place, "m.room.power_levels", "", { users: {}, users_default: 0, redact: 50, ...more });

for (const [office, end] of Object.entries({
  speaker: stateAt(20, "chat.harbor.setting", `speaker..${BEN}`, { value: "" }),
  moderator: levelsAt(20, {
    "chat.harbor.moderated_until": { [BEN]: eventAt(20).unsigned["chat.harbor.order"] },
  }),
}))
  for (const membership of ["join", "ban"])
    test(`what a former ${office} did in office, after a ${membership}`, async () => {
      const state = [...MEMBERS, levelsAt(5, {}), end, memberAt(21, BEN, membership)];
      const { session, room } = await open([], undefined, {}, whole([], state));
      assert.equal(isByChair(room, "", eventAt(19)), membership === "join");
      assert.equal(isByChair(room, "", eventAt(22)), false);
      assert.equal(isByChair(room, "", eventAt(19, { sender: "@u3:harbor" })), false);
      session.stop();
    });

test("a question's tags are not shown, and the same line in any other message is", () => {
  assert.equal(messageOf("❓ Why?\n#harbor talk=0123456789ab unnamed").text, "❓ Why?");
  assert.equal(messageOf("Why?\n#harbor hidden").text, "Why?\n#harbor hidden");
});
