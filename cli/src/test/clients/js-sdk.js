// matrix-js-sdk as a puppet. What it shows is the SDK's own live timeline, as in Element.
import "./webcrypto.js";
import { createClient, Filter } from "matrix-js-sdk";
import { PollEndEvent } from "matrix-js-sdk/lib/extensible_events_v1/PollEndEvent.js";
import { PollResponseEvent } from "matrix-js-sdk/lib/extensible_events_v1/PollResponseEvent.js";
import { PollStartEvent } from "matrix-js-sdk/lib/extensible_events_v1/PollStartEvent.js";
import { logger } from "matrix-js-sdk/lib/logger.js";
import { obey } from "./puppet.js";

logger.setLevel("error");
let client;
let roomId;
/** By the end of their path, the answers that are held up on their way to the SDK. */
const holds = new Map();

async function fetchFn(url, options) {
  const answer = await fetch(url, options);
  const hold = holds.get(new URL(url).pathname.split("/").at(-1));
  hold?.arrived.resolve();
  await hold?.released.promise;
  return answer;
}

function signal() {
  let resolve;
  const promise = new Promise((done) => (resolve = done));
  return { promise, resolve };
}

const room = () => client.getRoom(roomId);
const messages = () =>
  (room()?.getLiveTimeline().getEvents() ?? []).filter((each) => each.getType() === "m.room.message");
const find = (text) => messages().find((each) => each.getContent().body === text);

const pollAsking = (question) => [...room().polls.values()].find(({ pollEvent }) => pollEvent.question.text === question);
const sendPollEvent = ({ type, content }) => client.sendEvent(roomId, type, content).then(() => []);

/** As Element counts: each person's last response. */
async function describePoll(poll) {
  const { question, answers, kind, maxSelections } = poll.pollEvent;
  const responses = (await poll.getResponses()).getRelations().sort((a, b) => a.getTs() - b.getTs());
  const last = new Map(responses.map((each) => [each.getSender(), each.unstableExtensibleEvent.answerIds]));
  const counts = answers.map(({ id, text }) => `${text} ${[...last.values()].filter((ids) => ids.includes(id)).length}`);
  return [question.text, kind.altName, maxSelections, ...counts, poll.isEnded ? "ended" : "open"].join(", ");
}

function describe(event) {
  if (event.isRedacted()) return `(deleted: ${event.getRedactionEvent().content.reason ?? ""})`;
  const reactions = room().relations.getChildEventsForEvent(event.getId(), "m.annotation", "m.reaction");
  const keys = (reactions?.getSortedAnnotationsByKey() ?? []).filter(([, events]) => events.size > 0);
  const answered = event.replyEventId && room().findEventById(event.replyEventId);
  return (
    event.getContent().body +
    (answered ? ` (re: ${answered.getContent().body})` : "") +
    keys.map(([key]) => ` [${key}]`).join("")
  );
}

await obey({
  async logIn(baseUrl, user, password, crypto) {
    const login = await createClient({ baseUrl }).loginRequest({
      type: "m.login.password",
      identifier: { type: "m.id.user", user },
      password,
    });
    const { user_id: userId, device_id: deviceId, access_token: accessToken } = login;
    const asElement = (url, options) => fetch(url, { ...options, headers: { ...options.headers, "User-Agent": "Element" } });
    client = createClient({ baseUrl, userId, deviceId, accessToken, fetchFn: crypto && asElement });
    // Element always starts with encryption, and shows nothing until its keys have been asked for.
    if (crypto) await client.initRustCrypto({ useIndexedDB: false });
    await client.startClient(crypto ? { threadSupport: true, lazyLoadMembers: true } : {});
    if (crypto) await client.getCrypto().userHasCrossSigningKeys(userId, true);
    if (!client.isInitialSyncComplete()) await new Promise((resolve) => client.once("sync", resolve));
  },
  /** @param timelines "kept" or "resettable" for timelineSupport, "short" for ten events a sync, or "threads" */
  async useToken(baseUrl, userId, accessToken, timelines) {
    const timelineSupport = timelines === "kept" || timelines === "resettable";
    client = createClient({ baseUrl, userId, deviceId: "OWNER", accessToken, timelineSupport, fetchFn });
    if (timelines === "resettable") client.setCanResetTimelineCallback(() => true);
    const short = Filter.fromJson(userId, undefined, { room: { timeline: { limit: 10 } } });
    await client.startClient(timelines === "short" ? { filter: short } : { threadSupport: timelines === "threads" });
    if (!client.isInitialSyncComplete()) await new Promise((resolve) => client.once("sync", resolve));
  },
  hold: (what) => void holds.set(what, { arrived: signal(), released: signal() }),
  awaitHeld: (what) => holds.get(what).arrived.promise,
  release(what) {
    holds.get(what).released.resolve();
    holds.delete(what);
  },
  startScrolling: () => void client.scrollback(room(), 10),
  directory: async () => (await client.publicRooms()).chunk.map((each) => each.name),
  rooms: () => client.getRooms().filter((each) => each.getMyMembership() === "join").map((each) => each.name),
  async join(id) {
    roomId = (await client.joinRoom(id)).roomId;
  },
  send: (text) => client.sendTextMessage(roomId, text),
  reply: (to, body) =>
    client.sendMessage(roomId, {
      msgtype: "m.text",
      body,
      "m.relates_to": { "m.in_reply_to": { event_id: find(to).getId() } },
    }),
  shown: () => messages().map(describe),
  async scrollBack() {
    while (room().oldState.paginationToken !== null) await client.scrollback(room(), 10);
    return messages().map(describe);
  },
  /** Scrolls to the top, through any older timelines that the live one has been joined to. */
  async everything() {
    const first = (at = room().getLiveTimeline()) => (at.getNeighbouringTimeline("b") ? first(at.getNeighbouringTimeline("b")) : at);
    while (first().getPaginationToken("b")) await client.paginateEventTimeline(first(), { backwards: true });
    const events = [];
    for (let at = first(); at; at = at.getNeighbouringTimeline("f")) events.push(...at.getEvents());
    return events.filter((each) => each.getType() === "m.room.message").map(describe);
  },
  async markRead() {
    const last = messages().at(-1);
    await client.setRoomReadMarkers(roomId, last.getId(), last);
    // This waits until a sync has brought it back.
    await client.setAccountData("org.example.theme", { dark: true });
  },
  remove: (text) => client.redactEvent(roomId, find(text).getId()),
  kick: (user, reason) => client.kick(roomId, user, reason),
  ban: (user) => client.ban(roomId, user),
  unban: (user) => client.unban(roomId, user),
  /** Asks for what Element's "New room" does. */
  async createRoom(name, encrypted) {
    const state = [{ type: "m.room.guest_access", state_key: "", content: { guest_access: "can_join" } }];
    if (encrypted) state.push({ type: "m.room.encryption", state_key: "", content: { algorithm: "m.megolm.v1.aes-sha2" } });
    const events = { "m.room.name": 50, "m.room.power_levels": 100, "m.room.tombstone": 100, "org.matrix.msc3401.call.member": 0 };
    const request = { name, preset: "private_chat", visibility: "private", initial_state: state, power_level_content_override: { events } };
    return client.createRoom(request).then(
      () => [],
      (failure) => [failure.data.error],
    );
  },
  unread: () => ["total", "highlight"].map((kind) => room().getUnreadNotificationCount(kind)),
  highlighted: () => messages().filter((each) => client.getPushActionsForEvent(each, true)?.tweaks.highlight).map(describe),
  mute: () => client.setRoomMutePushRule("global", roomId, true).then(() => []),
  ignore: (user) => client.setIgnoredUsers([user]),
  /** What Element words its line for each change of membership from. */
  memberships: (user) =>
    room()
      .getLiveTimeline()
      .getEvents()
      .filter((each) => each.getStateKey() === user)
      .map((each) => [each.getPrevContent().membership, each.getContent().membership, each.getContent().reason].join("/")),
  sendInThread: (root, text) => client.sendTextMessage(roomId, find(root).getId(), text),
  threads: () =>
    room()
      .getThreads()
      .flatMap((thread) => thread.events.filter((each) => each.getType() === "m.room.message"))
      .map((each) => each.getContent().body),
  startPoll: (question, ...answers) => sendPollEvent(PollStartEvent.from(question, answers, "org.matrix.msc3381.poll.disclosed").serialize()),
  vote(question, ...texts) {
    const { pollEvent, pollId } = pollAsking(question);
    const ids = pollEvent.answers.filter(({ text }) => texts.includes(text)).map(({ id }) => id);
    return sendPollEvent(PollResponseEvent.from(ids, pollId).serialize());
  },
  endPoll: (question) => sendPollEvent(PollEndEvent.from(pollAsking(question).pollId, "Ended").serialize()),
  polls: () => Promise.all([...room().polls.values()].map(describePoll)),
  // Matrix takes an empty topic for none.
  topic: () => [room().currentState.getStateEvents("m.room.topic", "")?.getContent().topic || "(none)"],
  removeTopic: () => client.redactEvent(roomId, room().currentState.getStateEvents("m.room.topic", "").getId()),
});
process.exit(0);
