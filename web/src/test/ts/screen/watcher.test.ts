import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { View } from "../../../main/ts/screen/view";
import { Watcher } from "../../../main/ts/screen/Watcher";
import { seeded, settle } from "../chat/fakes";

const HOSTS = ["http://east", "http://north", "http://west"];
const TICK_MILLIS = 500;

/** Its id is its order too. `of` is the announcement or the question, which is its own first event. */
interface Event {
  id: string;
  kind: "raise" | "edit" | "end" | "approve" | "aside" | "up" | "delete";
  of: string;
}

const lastOf = (held: Event[], of: string, ...kinds: Event["kind"][]) =>
  held.filter((each) => each.of === of && kinds.includes(each.kind)).at(-1);

/** As `ScreenApi` answers. */
function answerOf(events: Iterable<Event>, seen: string[] = [], fitness = 4): View {
  const held = [...events].sort((a, b) => (a.id < b.id ? -1 : 1));
  const lacks = seen.filter((id) => !held.some((each) => each.id === id));
  const view: View = {
    fitness,
    lacks,
    questions: [],
    urgent: [],
    ended: [],
    undone: {},
    marks: {},
    rests_on: [],
  };
  for (const { id, kind } of held.filter((each) => each.id === each.of)) {
    const deletion = lastOf(held, id, "delete");
    if (kind === "raise") {
      const [write, edit] = [lastOf(held, id, "raise", "end")!, lastOf(held, id, "edit")?.id];
      const alarm = { wordings: [id], pin: write.id, order: write.id };
      if (deletion) view.undone[id] = deletion.id;
      if (deletion || write.kind === "end") view.ended.push(alarm);
      else view.urgent.push({ ...alarm, wording: id, body: edit ?? id, edit, edit_order: edit });
      continue;
    }
    const lastMark = lastOf(held, id, "aside", "up");
    const act = deletion ?? (lastMark?.kind === "aside" ? lastMark : undefined);
    if (!act) view.questions!.push({ event_id: id, text: id, status: "approved", votes: 0 });
    else if (seen.includes(id)) view.undone[id] = act.id;
    const mark = lastMark?.id ?? id;
    if (!deletion && seen.includes(id)) view.marks![id] = { id: mark, order: mark };
    if (!deletion && mark > (view.decided ?? "")) [view.decided, view.rests_on] = [mark, [mark]];
  }
  return { ...view, questions: view.questions!.slice(0, 5) };
}

const bodiesOf = (view?: View) => (view?.urgent ?? []).map(({ body }) => body).sort();

/** Hosts that hear of each other's events only when a test says so, and a screen among them. */
function venue(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  Object.assign(globalThis, { location: { origin: HOSTS[0] } });
  const hosts = HOSTS.map(() => ({ held: new Set<Event>(), fitness: 4, isInReach: true }));
  /** All that lies behind the answers which the screen was given, and the questions that those took off it. */
  const [heard, dropped] = [new Set<Event>(), new Set<string>()];
  let [count, isWithdrawn] = [0, false];
  context.mock.method(globalThis, "fetch", async (url: string, { body }: { body: string }) => {
    const reply = (json: object, status = 200) => ({
      ok: status === 200,
      status,
      headers: new Map(),
      arrayBuffer: async () => new TextEncoder().encode(JSON.stringify(json)).buffer,
    });
    if (url.endsWith("/others")) return reply({ hosts: HOSTS });
    if (isWithdrawn) return reply({ errcode: "M_FORBIDDEN" }, 403);
    const host = hosts[HOSTS.findIndex((each) => url.startsWith(each))]!;
    if (!host.isInReach) throw new TypeError("no answer");
    const view = answerOf(host.held, JSON.parse(body).seen, host.fitness);
    for (const each of host.held)
      if (each.kind !== "edit" || view.urgent.some(({ edit }) => edit === each.id)) heard.add(each);
    for (const id in view.undone) dropped.add(id);
    return reply(view);
  });
  const watcher = new Watcher("link");
  const running = Promise.resolve().then(() => watcher.run());
  const pass = async (millis: number, check = () => {}) => {
    for (; millis > 0; millis -= TICK_MILLIS) {
      context.mock.timers.tick(TICK_MILLIS);
      await settle();
      check();
    }
  };
  const write = (host: number, kind: Event["kind"], of?: string) => {
    const id = `$${String(++count).padStart(4, "0")}`;
    hosts[host]!.held.add({ id, kind, of: of ?? id });
    return id;
  };
  const close = async () => {
    isWithdrawn = true;
    await Promise.all([running, pass(5_000)]);
    assert.equal(watcher.state.value, "withdrawn");
  };
  return { hosts, heard, dropped, watcher, pass, write, close };
}

test("a screen leaves a gateway that has neighbours but no way home", async (context) => {
  const { hosts, watcher, pass, close } = venue(context);
  await pass(10_000);
  hosts[0]!.fitness = hosts[1]!.fitness = 3;
  await pass(5_000);

  assert.equal(watcher.host.value, HOSTS[2]);
  await close();
});

test(
  "a question that is put up shows, though a host that has another way home had set it aside",
  { todo: "xf2: a screen moves to that host, and never leaves one that has a way home" },
  async (context) => {
    const { hosts, watcher, pass, write, close } = venue(context);
    const question = write(0, "approve");
    hosts[2]!.held = new Set(hosts[0]!.held);
    await pass(10_000);
    write(2, "aside", question);
    await pass(35_000);
    write(0, "up", question);
    await pass(40_000);

    const shown = watcher.view.value?.questions?.map(({ event_id }) => event_id);
    await close();
    assert.deepEqual(shown, [question]);
  },
);

for (const [story, deeds, isShown] of [
  ["shows, though a host that is cut off had set it aside", ["2 aside", "0 up"], true],
  ["goes, if a host that is cut off sets it aside later", ["0 up", "2 aside"], false],
  ["goes by the latest of three hosts' marks", ["1 aside", "0 up", "2 aside"], false],
  ["stays off, if a host that is cut off had deleted it", ["2 delete", "0 up"], false],
  ["stays off after a deletion and a mark", ["1 delete", "2 aside", "0 up"], false],
] as const)
  test(`a question that is put up ${story}`, async (context) => {
    const { hosts, watcher, pass, write, close } = venue(context);
    const question = write(0, "approve");
    for (const each of hosts) each.held = new Set(hosts[0]!.held);
    hosts[1]!.fitness = hosts[2]!.fitness = 3;
    await pass(10_000);
    for (const deed of deeds) {
      const [host, kind] = deed.split(" ");
      write(Number(host), kind as Event["kind"], question);
      await pass(35_000);
      // What it has said must outlast it.
      if (kind === "delete") hosts[Number(host)]!.isInReach = false;
    }

    const seen = new Set<boolean>();
    await pass(20_000, () => seen.add(watcher.view.value!.questions!.length > 0));
    await close();
    assert.deepEqual([...seen], [isShown]);
  });

for (let seed = 1; seed <= 20; seed++)
  test(`among hosts that are behind it shows each alarm, and nothing that it saw end (${seed})`, async (context) => {
    const { hosts, heard, dropped, watcher, pass, write, close } = venue(context);
    const random = seeded(seed);
    const any = <T>(all: T[]): T | undefined => all[random(all.length || 1)];
    const check = () => {
      assert.deepEqual(bodiesOf(watcher.view.value), bodiesOf(answerOf(heard)));
      for (const { event_id } of watcher.view.value?.questions ?? [])
        assert.ok(!dropped.has(event_id), `${event_id} is back`);
    };
    await pass(TICK_MILLIS);
    for (let step = 0; step < 120; step++) {
      const at = random(hosts.length);
      const host = hosts[at]!;
      const { urgent, ended, questions } = answerOf(host.held);
      const [alarm, question] = [any(urgent)?.wording, any(questions!)?.event_id];
      const move = random(12);
      if (move === 0) for (const each of any(hosts)!.held) host.held.add(each);
      else if (move === 1) for (const each of hosts) for (const it of host.held) each.held.add(it);
      else if (move < 4) host.isInReach = !host.isInReach;
      else if (move === 4) host.fitness = 2 + random(3);
      else if (move === 5) write(at, "raise", random(3) ? undefined : any(ended)?.wordings[0]);
      else if (move === 6) write(at, "approve");
      else if (move < 10 && alarm)
        write(at, (["edit", "end", "delete"] as const)[move - 7]!, alarm);
      else if (question) write(at, move === 10 ? "aside" : "delete", question);

      const millis = any([TICK_MILLIS, 2_000, 10_000, 35_000])!;
      await pass(millis, check);
      if (millis < 10_000) continue;
      for (const { held } of hosts.filter(({ isInReach }) => isInReach))
        for (const { pin, edit = pin } of answerOf(held).urgent)
          assert.ok([pin, edit].every((id) => [...heard].some((each) => each.id === id)));
    }
    await close();
  });
