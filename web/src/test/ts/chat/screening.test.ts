import assert from "node:assert/strict";
import { test } from "node:test";
import { gistOf } from "../../../main/ts/chat/conversation/useMessage";
import { rowsOf } from "../../../main/ts/chat/conversation/rows";
import { asWithdrawn, type RoomEvent } from "../../../main/ts/chat/model/events";
import type { Room } from "../../../main/ts/chat/model/Room";
import type { Removals } from "../../../main/ts/chat/model/Screening";
import { queueOf } from "../../../main/ts/chat/reports/queue";
import { pollIn } from "../../../main/ts/chat/stage/polls";
import { Refusal } from "../../../main/ts/common/api";
import { MEMBERS, open, whole } from "./app";
import { ANA, BEN, editOf, eventAt, memberAt, memoryStorage, roomSync, seeded } from "./fakes";

const stateAt = (place: number, type: string, content: object, sender = BEN, state_key = "") =>
  eventAt(place, { type, state_key, sender, content: { ...content } });

const removing = (removals: Removals) => ({ "chat.harbor.removals": removals }) as object;
const BAN: Removals = { $ban: { why: "banned", users: [BEN] } };

/** All that the room gives any screen. */
const shownIn = (room: Room, users = [BEN]) =>
  JSON.stringify([
    room.state.name.value,
    room.state.topic.value,
    users.map((user) => room.state.nameOf(user)),
    room.messages.value.map(({ text }) => text),
    room.timeline.events.value.map((event) => gistOf(room.lone(event), room)),
    room.events.value.map((event) => event.content.topic),
  ]);

const DIRECT = [
  ...MEMBERS,
  stateAt(3, "m.room.create", { creator: BEN }),
  stateAt(4, "m.room.join_rules", { join_rule: "invite" }),
];

test("nothing that a blocked person writes shows in a direct conversation", async () => {
  const settings = [
    stateAt(5, "chat.harbor.setting", { value: ANA }, BEN, "direct"),
    stateAt(11, "m.room.name", { name: "walrus name" }),
    stateAt(12, "m.room.topic", { topic: "walrus topic" }),
  ];
  const events = [eventAt(10, { content: { body: "walrus words" } }), ...settings.slice(1)];
  const { session, room } = await open([], undefined, {}, whole(events, [...DIRECT, ...settings]));
  assert.equal(room.state.name.value, "walrus name");

  session.blocked.block(BEN);

  assert.doesNotMatch(shownIn(room), /walrus|Ben/);
  assert.equal(room.state.name.value, "Blocked person (u2)");
  assert.equal(room.state.members.value.get(BEN)!.name, "Ben");
  session.stop();
});

test("a blocked person's later names for himself and a room show in no browser", async () => {
  const before = [...DIRECT, memberAt(5, "@u3:harbor", "join", "Cy")];
  const name = stateAt(6, "m.room.name", { name: "Crew" });
  const renamings = [
    memberAt(11, BEN, "join", "walrus"),
    stateAt(12, "m.room.name", { name: "walrus" }),
  ];
  const names = ({ state }: Room) => [state.name.value, state.members.value.get(BEN)!.name];
  const storage = memoryStorage();
  const page = await open([], storage, {}, whole([], [...before, name]));
  assert.deepEqual(names(page.room), ["Crew", "Ben"]);
  page.session.blocked.block(BEN);

  await page.sync(roomSync(renamings));

  assert.deepEqual(names(page.room), ["Crew", "Ben"]);
  assert.doesNotMatch(JSON.stringify(page.room.events.value.map((e) => e.content.name)), /walrus/);
  page.session.stop();
  const later = whole([], [...before, ...renamings]);
  const reloaded = await open([], storage, {}, later);
  assert.deepEqual(names(reloaded.room), ["Crew", "Ben"]);
  reloaded.session.stop();
  const other = await open([], undefined, {}, whole([], []));
  other.session.blocked.block(BEN);
  await other.sync(later);
  assert.deepEqual(names(other.room), ["Room with Cy", "Blocked person (u2)"]);
  other.session.stop();
});

test("neither a block nor a ban takes a report out of an organiser's queue", async () => {
  const self = memberAt(1, ANA, "join", "Ana");
  const state = [
    { ...self, content: { ...self.content, "chat.harbor.staff": true } },
    MEMBERS[1]!,
    stateAt(3, "m.room.create", { creator: BEN, "chat.harbor.sealed": true }),
    stateAt(4, "m.room.name", { name: "Report to the staff" }),
  ];
  const text = eventAt(10, { content: { body: "Report about @u3:harbor\nHelp" } });
  const answers = { audience: { unchanged: true, grants: [] } };
  const { session, room, sync } = await open([], undefined, answers, whole([text], state));

  session.blocked.block(BEN);
  assert.equal(room.posts.value[0]!.text, text.content.body);

  await sync(undefined, removing(BAN));
  assert.deepEqual(queueOf(session), [room]);
  session.stop();
});

test("a blocked person's ballot counts, and no other reaction of his is kept", async () => {
  const reaction = (at: number, key: string) =>
    eventAt(at, { type: "m.reaction", content: { "m.relates_to": { event_id: "$10", key } } });
  const poll = eventAt(10, { sender: ANA, content: { body: "📊 Tea?\n1️⃣ Yes\n2️⃣ No" } });
  const { session, room } = await open([poll, reaction(11, "2️⃣"), reaction(12, "walrus 1️⃣")]);

  session.blocked.block(BEN);

  assert.deepEqual(
    room.message("$10")!.reactions!.map(({ event_id }) => event_id),
    ["$11"],
  );
  session.stop();
});

test("a direct conversation whose maker is banned from the venue is known to be unread", async () => {
  const levels = stateAt(5, "m.room.power_levels", { users: {}, events_default: 0 });
  const { session, room, sync } = await open([], undefined, {}, whole([], [...DIRECT, levels]));
  assert.equal(room.partnersRemoval.value, undefined);

  await sync(undefined, removing(BAN));

  assert.deepEqual(
    [room.state.name.value, room.partnersRemoval.value],
    ["Banned person", "banned"],
  );
  session.stop();
});

test("a room that has lost its name with its maker is called after its members", async () => {
  const state = [
    ...DIRECT,
    memberAt(5, "@u10:harbor", "join", "Di"),
    memberAt(6, "@u3:harbor", "join", "Cy"),
    stateAt(7, "m.room.name", { name: "Walruses" }),
  ];
  const { session, room, sync } = await open([], undefined, {}, whole([], state));

  await sync(undefined, removing(BAN));

  assert.equal(room.state.name.value, "Room with Cy, Di");
  session.stop();
});

for (let seed = 1; seed <= 20; seed++) {
  test(`only a host that holds an act can undo it, through splits, moves and reloads: ${seed}`, async (t) => {
    t.mock.timers.enable({ apis: ["Date"] });
    const draw = seeded(seed);
    const people = [3, 4, 5, 6].map((number) => `@u${number}:harbor`);
    const talk = people.map((sender, i) =>
      eventAt(10 + i, { sender, content: { body: `words of ${sender}` } }),
    );
    const members = [
      ...MEMBERS,
      ...people.map((user, i) => memberAt(3 + i, user, "join", `name of ${user}`)),
    ];
    // An organiser acts at each host. The second one's badge turns out to have been stolen.
    const hosts = [0, 1].map(() => ({ acts: {} as Removals, knowsOfTheft: false }));
    let host = hosts[0]!;
    const stands = (act: string) => !(host.knowsOfTheft && act.startsWith("$1"));
    const answers: Record<string, unknown> = {};
    const storage = memoryStorage();
    const load = () => open([], storage, answers, whole(talk, members));
    let page = await load();
    const expected: Removals = {};

    for (let step = 0; step < 40; step++) {
      const [choice, which] = [draw(10), draw(2)];
      const [one, other] = [hosts[which]!, hosts[1 - which]!];
      if (choice < 2) {
        const act = `$${which}-${step}`;
        one.acts[act] = { why: draw(2) ? "banned" : "erased", users: [people[draw(4)]!] };
        answers[act] = () =>
          host.acts[act] ? { stands: stands(act) } : new Refusal(404, "M_NOT_FOUND", "");
      } else if (choice < 4) {
        Object.assign(one.acts, other.acts);
        one.knowsOfTheft ||= other.knowsOfTheft;
      } else if (choice < 5) one.knowsOfTheft ||= step > 15;
      else if (choice < 8) host = one;
      else {
        page.session.stop();
        page = await load();
      }
      const listed = Object.entries(host.acts).filter(([act]) => stands(act));
      t.mock.timers.tick(31_000);
      await page.sync(undefined, removing(Object.fromEntries(listed)));

      for (const [act, removal] of Object.entries(host.acts))
        if (stands(act)) expected[act] = removal;
        else delete expected[act];
      const shown = shownIn(page.room, people);
      for (const user of people) {
        const isShown = !Object.values(expected).some(({ users }) => users.includes(user));
        for (const what of ["words", "name"])
          assert.equal(shown.includes(`${what} of ${user}`), isShown, `${user} at step ${step}`);
      }
    }
    page.session.stop();
  });
}

const unwitnessed = (event: RoomEvent, more = {}): RoomEvent => ({
  ...event,
  unsigned: { ...event.unsigned, "chat.harbor.unwitnessed": true, ...more },
});

test("a folded message is no preview, quote, poll, mention or news", async () => {
  const { session, room, sync } = await open([eventAt(10)]);
  const told: string[] = [];
  session.onMessage((_, { id }) => told.push(id));
  const body = "📊 @Ana, walrus?\n1️⃣ Yes\n2️⃣ No";

  await sync(roomSync([unwitnessed(eventAt(11, { content: { body } }))]));

  const message = room.message("$11")!;
  assert.equal(message.folded!.text, body);
  assert.doesNotMatch(shownIn(room), /walrus/);
  assert.deepEqual(
    [room.latest.value!.id, pollIn(message), room.mentionsUser(message), told],
    ["$10", undefined, false, []],
  );
  assert.equal(room.reading.unread.value, 1);
  session.stop();
});

test("a message folds in its place, reads as its last edit, and unfolds when it is restored", async () => {
  const [message, edit] = [eventAt(10), eventAt(11, editOf("$10", "edited"))];
  const { session, room, sync } = await open([message, edit]);

  await sync(
    roomSync([unwitnessed(message, { "m.relations": { "m.replace": edit } })], {
      "chat.harbor.withdrawn": { $11: "unwitnessed" },
    }),
  );
  assert.deepEqual([room.message("$10")!.text, room.message("$10")!.folded!.text], ["", "edited"]);

  await sync(roomSync([message, edit]));
  assert.deepEqual([room.message("$10")!.text, room.message("$10")!.folded], ["edited", undefined]);
  session.stop();
});

test("one sender's folded messages are one row until they are opened", async () => {
  const events = [10, 11, 12].map((place) => unwitnessed(eventAt(place)));
  const { session, room } = await open([
    ...events,
    asWithdrawn(unwitnessed(eventAt(13)), "banned"),
  ]);
  const kinds = (...opened: string[]) =>
    rowsOf(ANA, [], room.messages.value, [], new Set(opened)).map(({ kind }) => kind);

  assert.deepEqual(kinds(), ["start", "folded", "withdrawn"]);
  assert.deepEqual(kinds("$10", "$11"), ["start", "message", "message", "folded", "withdrawn"]);
  session.stop();
});
