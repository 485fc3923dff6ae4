// What matrix-js-sdk gets wrong with any server. No node takes part: each story is a few answers
// that the specification allows, with none of Harbor's extensions. With "control", the one step
// that brings out the fault is left out.
import { createClient } from "matrix-js-sdk";
import { logger } from "matrix-js-sdk/lib/logger.js";
import { obey } from "./puppet.js";

logger.setLevel("silent");
const ROOM = "!hall:example.org";
const ANA = "@ana:example.org";

let clock = 0;
const event = (id, type, content, more) => ({
  event_id: `$${id}`,
  room_id: ROOM,
  sender: ANA,
  origin_server_ts: ++clock,
  type,
  content,
  ...more,
});
const message = (body) => event(body, "m.room.message", { msgtype: "m.text", body });

/** Starts the SDK against a server that answers only when the story says so. */
async function start(options, events) {
  const waiting = { sync: [], messages: [] };
  const fixed = { versions: { versions: ["v1.11"] }, filter: { filter_id: "1" }, "": { global: {} } };
  const fetchFn = async (url) => {
    const name = new URL(url).pathname.split("/").at(-1);
    const body = name in waiting ? await new Promise((give) => waiting[name].push(give)) : fixed[name];
    return new Response(JSON.stringify(body ?? {}), { headers: { "Content-Type": "application/json" } });
  };
  const asked = async (name) => {
    while (waiting[name].length === 0) await new Promise((done) => setTimeout(done, 1));
  };
  const answer = async (name, body) => {
    await asked(name);
    waiting[name].shift()(body);
  };
  const sync = async (timeline) => {
    await answer("sync", { next_batch: `s${++clock}`, rooms: { join: { [ROOM]: { timeline } } } });
    await asked("sync");
  };
  const client = createClient({ baseUrl: "https://example.org", userId: ANA, accessToken: "t", fetchFn, ...options });
  await client.startClient();
  await sync({ events, limited: true, prev_batch: "first" });
  const room = client.getRoom(ROOM);
  const page = (history) => answer("messages", { start: "from", chunk: structuredClone(history).reverse() });
  return {
    client,
    room,
    asked,
    sync,
    page,
    gap: (events) => sync({ events, limited: true, prev_batch: "gap" }),
    scroll: (history) =>
      Promise.all([client.paginateEventTimeline(room.getLiveTimeline(), { backwards: true }), page(history)]),
    shown: () =>
      room
        .getTimelineSets()[0]
        .getTimelines()
        .flatMap((timeline) => timeline.getEvents().map((each) => each.getContent().body)),
  };
}

await obey({
  /** A reaction is counted, a gap empties the timeline, and the reaction is then redacted. */
  async reactionsLeft(control) {
    const relation = { rel_type: "m.annotation", event_id: "$poll", key: "+" };
    const history = [message("poll"), event("vote", "m.reaction", { "m.relates_to": relation })];
    const { room, sync, gap, scroll } = await start({}, history);
    if (!control) {
      await gap([message("after")]);
      await scroll([...history, message("missed")]);
    }
    await sync({ events: [event("undo", "m.room.redaction", { redacts: "$vote" }, { redacts: "$vote" })] });
    return room.relations
      .getChildEventsForEvent("$poll", "m.annotation", "m.reaction")
      .getRelations()
      .map((each) => each.getId());
  },

  /** A message that federation delayed comes last in a sync, but second in /messages. */
  async orderAfterAGap(control) {
    const [first, late, known] = ["first", "late", "known"].map(message);
    const { sync, gap, scroll, shown } = await start({ timelineSupport: !control }, [first, known]);
    await sync({ events: [late] });
    await gap([message("after")]);
    await scroll([first, late, known]);
    return shown();
  },

  /** A gap's sync overtakes the page that scrollback has asked for. */
  async shownAfterARace(control) {
    const [old, known, missed] = ["old", "known", "missed"].map(message);
    const { client, room, asked, page, gap, scroll, shown } = await start({}, [known]);
    const scrolled = client.scrollback(room);
    await asked("messages");
    if (!control) await gap([message("after")]);
    await Promise.all([page([old]), scrolled]);
    if (control) await gap([message("after")]);
    if (room.oldState.paginationToken !== null) await scroll([old, known, missed]);
    return shown();
  },
});
process.exit(0);
