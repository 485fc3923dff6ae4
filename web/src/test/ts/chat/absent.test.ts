import assert from "node:assert/strict";
import { test } from "node:test";
import type { RoomEvent } from "../../../main/ts/chat/model/events";
import { isMessage, messagesIn } from "../../../main/ts/chat/model/messages";
import type { Request } from "../../../main/ts/chat/model/requests";
import { Timeline } from "../../../main/ts/chat/model/Timeline";
import { Refusal } from "../../../main/ts/common/api";
import { editOf, eventAt, idAt, redactionOf, roomSync } from "./fakes";

/** Reads these events, and goes on to a host that has none of them. */
async function move(events: RoomEvent[], isNewVisit: boolean) {
  const host = { held: undefined as RoomEvent | undefined };
  const request = (async () =>
    host.held ?? Promise.reject(new Refusal(404, "M_NOT_FOUND", ""))) as Request;
  const deaf = () => {};
  const listener = { given: deaf, arrived: deaf, named: deaf, changed: deaf };
  const timeline = new Timeline("!room", request, { ...listener, outlivesHost: isMessage });
  if (isNewVisit) timeline.remember(events);
  else timeline.apply(roomSync(events, { timeline: { events, limited: true } }));
  timeline.apply(roomSync([], { timeline: { events: [], limited: true } }));
  await timeline.explain(idAt(1));
  return { host, timeline, message: () => messagesIn(timeline.events.value)[0]! };
}

for (const isNewVisit of [false, true]) {
  const when = isNewVisit ? "after a reload" : "after a move";

  test(`a message that the host lacks stays as it last read, ${when}`, async () => {
    const { message } = await move([eventAt(1), eventAt(2, editOf(idAt(1), "South"))], isNewVisit);
    assert.deepEqual([message().text, message().isAbsent], ["South", true]);
  });

  test(`one that was deleted stays deleted, ${when}`, async () => {
    const { message } = await move([eventAt(1), eventAt(2, redactionOf(idAt(1)))], isNewVisit);
    assert.deepEqual([message().text, message().deletion?.event_id], ["", idAt(2)]);
  });
}

test("one that reaches the host as withdrawn goes", async () => {
  const { host, timeline, message } = await move([eventAt(1)], false);
  host.held = eventAt(1, { unsigned: { "chat.harbor.withdrawn": "banned" } as never });
  await timeline.explain(idAt(1));
  assert.deepEqual([message().text, message().withdrawn], ["", "banned"]);
});
