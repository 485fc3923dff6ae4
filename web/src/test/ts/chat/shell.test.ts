import assert from "node:assert/strict";
import { test } from "node:test";
import { deedsUpon } from "../../../main/ts/chat/members/deeds";
import type { RoomEvent, Status } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Room } from "../../../main/ts/chat/model/Room";
import { Session } from "../../../main/ts/chat/model/Session";
import { Finder } from "../../../main/ts/chat/rooms/Finder";
import { listedRooms } from "../../../main/ts/chat/rooms/order";
import { isCutOff, sightsIn } from "../../../main/ts/chat/shell/sights";
import { ANA, BEN, eventAt, idAt, memberAt, memoryStorage, roomSync } from "./fakes";

const ALONE: Status = {
  role: "attendee",
  neighbours: 0,
  gateway_near: false,
  online: false,
  neighbour_online: false,
  catching_up: false,
  events_missing: 0,
  storage_full: false,
  events_held: 0,
};

const stateAt = (place: number, type: string, state_key: string, content: RoomEvent["content"]) =>
  eventAt(place, { type, state_key, content });

function anasSession(answer: (path: string, body: unknown) => unknown = () => ({})) {
  const request = (async (_, path, body) => answer(path, body)) as Request;
  return new Session(ANA, request, memoryStorage());
}

function joinedRoom(session: Session, id: string, events: RoomEvent[], official = false) {
  const room = new Room(id, session, session.shelf.within(id));
  const summary = { "m.joined_member_count": 2, "chat.harbor.official": official };
  const timeline = { events: [memberAt(1, ANA, "join"), ...events], limited: true };
  room.apply(roomSync([], { summary, timeline }));
  session.rooms.value = [...session.rooms.value, room];
  return room;
}

function deedsUponBen(session: Session, own: number, theirs: number, membership = "join") {
  const levels = {
    kick: 50,
    ban: 50,
    users_default: 0,
    events: { "m.room.power_levels": 100 },
    users: { [ANA]: own, [BEN]: theirs },
  };
  const events = [memberAt(2, BEN, membership), stateAt(3, "m.room.power_levels", "", levels)];
  const room = joinedRoom(session, "!room", events);
  return deedsUpon(room, room.state.members.value.get(BEN)!);
}

test("only the organisers' announcements are pinned", () => {
  const session = anasSession();
  const setting = stateAt(2, "chat.harbor.setting", "announcements", { value: "true" });
  joinedRoom(session, "!forged", [setting, eventAt(20)]);
  joinedRoom(session, "!busy", [eventAt(30)], true);
  joinedRoom(session, "!news", [setting, eventAt(10)], true);
  assert.deepEqual(
    listedRooms(session).present.map(({ id }) => id),
    ["!news", "!busy", "!forged"],
  );
});

test("a moderator is offered only what the level rule would accept", () => {
  const offered = (own: number, theirs: number, membership?: string) =>
    deedsUponBen(anasSession(), own, theirs, membership).map(({ label }) => label);
  assert.deepEqual(offered(10, 0), []);
  assert.deepEqual(offered(50, 50), []);
  assert.deepEqual(offered(50, 0), ["Kick", "Ban"]);
  assert.deepEqual(offered(50, 0, "ban"), ["Unban"]);
  assert.deepEqual(offered(100, 50), ["Make admin", "Demote to member", "Kick", "Ban"]);
});

test("a promotion keeps one that the app has not heard of yet", async () => {
  let put: unknown;
  const session = anasSession((_, body) => (body ? (put = body) : { users: { "@u9:harbor": 50 } }));
  await deedsUponBen(session, 100, 0)[0]!.perform();
  assert.deepEqual(put, { users: { "@u9:harbor": 50, [BEN]: 50 }, "chat.harbor.member": BEN });
});

test("a search reads on through empty pages, and after a failure goes on where it was", async () => {
  const page = (places: number[], next_batch?: string) => ({
    search_categories: {
      room_events: { results: places.map((each) => ({ result: eventAt(each) })), next_batch },
    },
  });
  const answers = [page([], "a"), page([9], "b"), undefined, page([3])];
  const asked: string[] = [];
  const { request } = anasSession((path) => {
    asked.push(path.split("=")[1] ?? "");
    return answers.shift() ?? Promise.reject(new Error("lost"));
  });
  const finder = new Finder(request, "message");
  await finder.findMore();
  assert.equal(finder.phase.value, "paused");
  await finder.findMore();
  assert.deepEqual(asked, ["", "a", "b", "b"]);
  assert.deepEqual(
    finder.hits.value.map(({ message }) => message.id),
    [idAt(9), idAt(3)],
  );
});

test("the line of reach says what the node can reach, whatever its role", () => {
  const line = (status: Partial<Status>) =>
    sightsIn({ ...ALONE, ...status })
      .map(({ brief }) => brief)
      .join(", ");
  assert.equal(line({ neighbours: 1, online: true }), "Nobody nearby, No gateway, Internet");
  assert.equal(
    line({ neighbours: 3, gateway_near: true, neighbour_online: true }),
    "3 nearby, Gateway, Internet",
  );
  assert.equal(line({ role: "gateway" }), "Nobody nearby, Gateway, No internet");
  assert.equal(line({ role: "home", online: true }), "Home server, Venue out of reach");
});

test("a gateway with no neighbour and no internet is cut off", () => {
  assert.equal(isCutOff({ ...ALONE, role: "gateway" }), true);
  assert.equal(isCutOff({ ...ALONE, role: "home", online: true }), false);
});
