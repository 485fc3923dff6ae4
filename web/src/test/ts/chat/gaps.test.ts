import assert from "node:assert/strict";
import { test } from "node:test";
import { orderOf, type Gap, type Page } from "../../../main/ts/chat/model/events";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Timeline } from "../../../main/ts/chat/model/Timeline";
import { eventAt, roomSync, seeded } from "./fakes";

// Messages have even places, so that a token can lie between two.
const range = (from: number, to: number) =>
  Array.from({ length: (to - from) / 2 }, (_, i) => from + 2 * i);
const tokenBefore = (place: number) => `t${orderOf(eventAt(place - 1))}`;

/** A node that has the places from 2 to 100, and those from `wholeFrom` to 2,000. */
function nightOff() {
  const node = { wholeFrom: 1_900, news: 0 };
  const gap = (): Gap | undefined =>
    node.wholeFrom > 100
      ? { end: tokenBefore(node.wholeFrom), events_missing: 1, events_missing_at_first: 2 }
      : undefined;
  const request = async (_: string, path: string): Promise<Page> => {
    const query = new URLSearchParams(path.split("?")[1]);
    const stops = gap() && query.get("chat.harbor.gap") === "stop";
    const held = [...(stops ? [] : range(2, 100)), ...range(node.wholeFrom, 2_000)];
    const before = held.filter((place) => place < parseInt(query.get("from")!.slice(1), 16));
    const places = before.slice(-Number(query.get("limit")));
    const end = places.length < before.length ? tokenBefore(places[0]!) : undefined;
    return {
      chunk: places.reverse().map((place) => eventAt(place)),
      end: end ?? (stops ? gap()!.end : undefined),
      "chat.harbor.gap": gap(),
    };
  };
  const listener = { given() {}, named() {}, arrived: () => node.news++, changed() {} };
  const timeline = new Timeline("!room", request as Request, listener);
  const syncEnd = (from: number, to: number, missing?: Gap) => {
    const events = range(from, to).map((place) => eventAt(place));
    const end = { events, limited: true, prev_batch: tokenBefore(from) };
    timeline.apply(roomSync([], { timeline: end, "chat.harbor.gap": missing }));
  };
  return {
    node,
    timeline,
    shown: () => timeline.events.value.map((event) => event.origin_server_ts),
    evening: () => syncEnd(60, 100),
    morning: () => syncEnd(1_900, 2_000, gap()),
    fetch(places: number) {
      node.wholeFrom = Math.max(100, node.wholeFrom - places);
      timeline.apply(roomSync([], { "chat.harbor.gap": gap() ?? null }));
    },
  };
}

test("a reader waits at the node's gap, and goes on as it is filled", async () => {
  const { node, timeline, shown, morning, fetch } = nightOff();
  morning();
  await timeline.loadAll();
  assert.deepEqual(shown(), range(1_900, 2_000));
  assert.ok(timeline.waitsForNode.value && !timeline.complete.value);
  fetch(100);
  assert.equal(timeline.hole.value, undefined);
  await timeline.loadEarlier();
  assert.deepEqual(shown(), range(1_800, 2_000));
  fetch(2_000);
  await timeline.loadAll();
  assert.deepEqual(shown(), range(2, 2_000));
  assert.equal(node.news, 0);
});

test("last night's talk stays on show, and the night is not loaded unasked", async () => {
  const { timeline, shown, evening, morning, fetch } = nightOff();
  evening();
  morning();
  fetch(2_000);
  await timeline.refresh();
  assert.deepEqual(shown(), [...range(60, 100), ...range(1_900, 2_000)]);
  assert.equal(`t${timeline.hole.value}`, tokenBefore(1_900));
  assert.ok(!timeline.stale.value && !timeline.waitsForNode.value);
});

test("whatever the reader does, nothing is left out after the hole", async () => {
  for (let seed = 0; seed < 200; seed++) {
    const draw = seeded(seed);
    const { timeline, shown, evening, morning, fetch } = nightOff();
    if (draw(2)) evening();
    morning();
    const steps = [
      () => fetch(2 * draw(300)),
      () => timeline.loadEarlier(1 + draw(200)),
      () => timeline.hole.value && timeline.loadBeyondHole(1 + draw(40)),
      () => timeline.reach(orderOf(eventAt(2 + 2 * draw(49)))),
      () => (morning(), timeline.refresh()),
    ];
    for (let step = 0; step < 20; step++) {
      await steps[draw(steps.length)]!();
      const hole = timeline.hole.value;
      const from = hole ? parseInt(hole, 16) + 1 : shown()[0]!;
      const after = shown().filter((place) => place >= from);
      assert.deepEqual(after, range(from, 2_000), `seed ${seed}`);
    }
    fetch(2_000);
    await timeline.loadAll();
    assert.deepEqual(shown(), range(2, 2_000));
    assert.equal(timeline.hole.value, undefined);
  }
});
