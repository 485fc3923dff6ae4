import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { RoomEvent } from "../../../main/ts/chat/model/events";
import { loneMessage, messagesIn } from "../../../main/ts/chat/model/messages";
import type { Session } from "../../../main/ts/chat/model/Session";
import { isByChair } from "../../../main/ts/chat/stage/chairs";
import { chairsOf, dismissChair, makeChair } from "../../../main/ts/chat/stage/hallChairs";
import { ownVoteOn, uncountedVoteInWords } from "../../../main/ts/chat/stage/ownVote";
import { choicesIn, pollIn, tallyOf, textOf } from "../../../main/ts/chat/stage/polls";
import { tagsIn } from "../../../main/ts/chat/stage/tags";
import { holdsAllVotesOn } from "../../../main/ts/chat/stage/useStage";
import { MEMBERS, open, whole } from "./app";
import { ANA, BEN, editOf, eventAt, memberAt, redactionOf, roomSync } from "./fakes";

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

const orderAt = (place: number) => eventAt(place).unsigned["chat.harbor.order"];
const withTerms = (event: RoomEvent, terms: RoomEvent["unsigned"]["chat.harbor.terms"]) => ({
  ...event,
  unsigned: { ...event.unsigned, "chat.harbor.terms": terms },
});
const NEVER = { [orderAt(0)]: "not_held" } as const;
const TERM = { [orderAt(10)]: "held", [orderAt(20)]: "not_held" } as const;

for (const [office, end] of Object.entries({
  speaker: withTerms(stateAt(20, "chat.harbor.setting", `speaker..${BEN}`, { value: "" }), {
    default: TERM,
  }),
  moderator: withTerms(levelsAt(20, {}), { default: NEVER, [BEN]: TERM }),
}))
  for (const membership of ["join", "ban"])
    test(`what a former ${office} did in office, after a ${membership}`, async () => {
      const state = [...MEMBERS, levelsAt(5, {}), end, memberAt(21, BEN, membership)];
      const { session, room } = await open([], undefined, {}, whole([], state));
      assert.equal(isByChair(room, "", eventAt(9)), false);
      assert.equal(isByChair(room, "", eventAt(19)), membership === "join");
      assert.equal(isByChair(room, "", eventAt(22)), false);
      assert.equal(isByChair(room, "", eventAt(19, { sender: "@u3:harbor" })), false);
      session.stop();
    });

test("an appointment does not count backwards", async () => {
  const levels = withTerms(levelsAt(10, { users: { [BEN]: 50 } }), {
    default: NEVER,
    [BEN]: { [orderAt(10)]: "held" },
  });
  const { session, room } = await open([], undefined, {}, whole([], [...MEMBERS, levels]));
  assert.equal(isByChair(room, "", eventAt(9)), false);
  assert.equal(isByChair(room, "", eventAt(11)), true);
  session.stop();
});

test("a page that has missed a stretch after a poll does not count it by itself", async () => {
  const poll = eventAt(10, { content: { body: "📊 Tea?\n1️⃣ Yes\n2️⃣ No" } });
  const { session, room, sync } = await open([poll], undefined, {
    messages: () => new Promise(() => {}),
  });
  assert.equal(holdsAllVotesOn(room, poll.event_id), true);

  const later = roomSync([eventAt(900)]);
  await sync({
    ...later,
    timeline: { ...later.timeline, limited: true, prev_batch: `t${orderAt(899)}` },
  });

  assert.ok(room.message(poll.event_id));
  assert.equal(holdsAllVotesOn(room, poll.event_id), false);
  session.stop();
});

test("a hall's chair is listed and dismissed in every room, with her links", async () => {
  const users: Record<string, Record<string, number | undefined>> = { a: {}, b: {} };
  const puts: string[] = [];
  const link = { sender: BEN, state_key: "screen.1", content: { value: "room" } };
  const request = async (method: string, path: string, body: any) => {
    const [, room = "", rest = ""] = /rooms\/(\w+)\/(.*)/.exec(path) ?? [];
    if (rest === "state")
      return room === "b" ? [link, { ...link, sender: ANA, state_key: "screen.2" }] : [];
    if (method === "PUT" && body.users) users[room] = JSON.parse(JSON.stringify(body.users));
    else if (method === "PUT") puts.push(`${room} ${rest} ${body.value}`);
    return { users: users[room], users_default: 0, redact: 50 };
  };
  const session = { request } as unknown as Session;

  await makeChair(session, ["a", "b"], BEN);
  assert.deepEqual(await chairsOf(session, ["a", "b"]), [BEN]);
  await dismissChair(session, ["a", "b"], BEN);

  assert.deepEqual(users, { a: {}, b: {} });
  assert.deepEqual(puts, ["b state/chat.harbor.setting/screen.1 "]);
});

test("an unwitnessed edit lies beside its message until it is restored or deleted", () => {
  const edit = eventAt(11, editOf("$10", "rewritten"));
  const message = eventAt(10, { content: { body: "seen" } });
  message.unsigned["chat.harbor.unwitnessed_edit"] = edit;
  const read = (...later: RoomEvent[]) =>
    messagesIn([message, ...later]).map(({ text, foldedEdit }) => [text, foldedEdit?.text]);

  assert.deepEqual(read(), [["seen", "rewritten"]]);
  assert.deepEqual(read(edit), [["rewritten", undefined]]);
  assert.deepEqual(read(eventAt(12, redactionOf("$11"))), [["seen", undefined]]);
});

test("a question's tags are not shown, and the same line in any other message is", () => {
  assert.equal(messageOf("❓ Why?\n#harbor talk=0123456789ab unnamed").text, "❓ Why?");
  assert.equal(messageOf("Why?\n#harbor hidden").text, "Why?\n#harbor hidden");
});

test("whoever's last ballot is ordered after the closing is told so", async () => {
  const { session } = await open([]);
  const message = messageOf("📊 Tea?\n1️⃣ Yes\n2️⃣ No");
  const poll = pollIn(message)!;
  const wordsAfter = (...keys: string[]) => {
    message.reactions = keys.map((key, i) =>
      eventAt(2 + i, { sender: ANA, content: { "m.relates_to": { key } } }),
    );
    const own = ownVoteOn(session.room("!room")!, message, (key) => !!choicesIn(key, poll));
    return uncountedVoteInWords(
      own,
      poll,
      tallyOf(poll, message, () => true).ballots.get(ANA) ?? [],
    );
  };

  for (const keys of [["🔒"], ["1️⃣", "🔒"], ["1️⃣", "∅", "🔒"], ["1️⃣", "🔒", "1️⃣"]])
    assert.equal(wordsAfter(...keys), false, `${keys}`);
  for (const keys of [
    ["🔒", "1️⃣"],
    ["1️⃣", "🔒", "2️⃣"],
    ["1️⃣", "🔒", "∅"],
  ])
    assert.equal(wordsAfter(...keys), "Your last vote came too late to count.", `${keys}`);
});
