import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Outbox } from "../../../main/ts/chat/model/Outbox";
import { Shelf } from "../../../main/ts/chat/model/Shelf";
import { Hosts } from "../../../main/ts/chat/roaming/Hosts";
import type { Signed, SignedLog } from "../../../main/ts/chat/roaming/SignedLog";
import { Signer } from "../../../main/ts/chat/roaming/Signer";
import { drawKey, toBase64 } from "../../../main/ts/chat/roaming/signing";
import { memoryStorage, settle } from "./fakes";

const DEVICE = { venue: "", badge: "", enrolment: "", seed: drawKey().seed };
const WEST = "http://west";

/** As much of a gateway as the page talks to. No two of its drafts are alike. */
class Gateway {
  power: "on" | "off" = "on";
  isFull = false;
  /** The text of each distinct event that it has stored. */
  readonly events = new Map<string, string>();
  private drafts = 0;

  constructor(private readonly name: string) {}

  answer(path: string, hasToken: boolean, body: any): [status: number, json: unknown] {
    if (path.endsWith("/device/challenge")) return [200, { challenge: "" }];
    if (path.endsWith("/device/login")) return [200, { access_token: this.name }];
    if (!hasToken) return [401, {}];
    if (path.endsWith("/host")) return [200, { name: this.name, users: 1, hosts: [WEST] }];
    if (path.includes("/send/")) {
      const content = toBase64(new TextEncoder().encode(`${this.name} ${this.drafts++}`));
      const time = new URL(path, WEST).searchParams.get("chat.harbor.not_before");
      return [428, { draft: body.body, signed_content: content, room_id: "!room", time }];
    }
    if (this.isFull) return [507, {}];
    const events = body.events.map(({ draft, signature }: Record<string, string>) => {
      this.events.set(signature!, draft!);
      return { event_id: signature, delivery: "only_on_this_device", verdict: "accepted" };
    });
    return [200, { events }];
  }
}

function memoryLog(): SignedLog {
  const events = new Map<string, Signed>();
  return {
    all: async () => structuredClone([...events.values()]),
    addIfAbsent: async (event) =>
      events.set(event.name, events.get(event.name) ?? event).get(event.name)!,
    replace: async (changed) => changed.forEach((event) => events.set(event.name, event)),
  };
}

/** Two gateways and one browser, in virtual time. */
function venue(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [east, west] = [new Gateway("East"), new Gateway("West")];
  context.mock.method(globalThis, "fetch", async (url: string, request: any) => {
    const gateway = url.startsWith(WEST) ? west : east;
    if (gateway.power === "off") {
      return new Promise((_, fail) => request.signal.addEventListener("abort", fail));
    }
    const hasToken = "Authorization" in request.headers;
    const [status, json] = gateway.answer(url, hasToken, JSON.parse(request.body ?? "{}"));
    return { ok: status === 200, status, json: async () => json };
  });
  const [shelf, log] = [new Shelf(memoryStorage(), ""), memoryLog()];
  let token: string | undefined;
  const openTab = () => {
    const hosts = new Hosts({
      device: DEVICE,
      signer: new Signer(DEVICE, log),
      shelf,
      originToken: { get: () => token, set: (next) => (token = next) },
      isVisible: () => true,
    });
    const outbox = new Outbox(shelf.within("outbox"), hosts.request);
    return { hosts, outbox, say: (text: string) => outbox.add("!room", { kind: "post", text }) };
  };
  const pass = async (millis: number) => {
    for (let passed = 0; passed < millis; passed += 50) {
      await settle();
      context.mock.timers.tick(50);
    }
    await settle();
  };
  return { east, west, openTab, pass };
}

for (const phase of [50, 1_500, 2_950]) {
  test(`a gateway that loses power ${phase} ms after a probe is left within 8 s`, async (context) => {
    const { east, west, openTab, pass } = venue(context);
    const tab = openTab();
    tab.say("one");
    await pass(3_000 + phase);
    assert.deepEqual([...east.events.values()], ["one"]);

    east.power = "off";
    tab.say("two");
    await pass(8_000);

    assert.equal(tab.hosts.current.value?.name, "West");
    assert.deepEqual([...west.events.values()], ["one", "two"]);
  });
}

test("two tabs that get different drafts of one message sign only one", async (context) => {
  const { east, openTab, pass } = venue(context);
  const [first, second] = [openTab(), openTab()];
  first.say("one");
  first.say("two");
  second.outbox.reload();
  await pass(1_000);

  assert.deepEqual([...east.events.values()], ["one", "two"]);
});

test("with every host down the page keeps trying, and takes the first that is back", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  const tab = openTab();
  tab.say("one");
  await pass(100);
  east.power = west.power = "off";
  tab.say("two");
  await pass(60_000);

  west.power = "on";
  await pass(20_000);

  assert.deepEqual([...west.events.values()], ["one", "two"]);
});

test("a gateway whose disk has filled up is left for one that has room", async (context) => {
  const { east, west, openTab, pass } = venue(context);
  east.isFull = true;
  openTab().say("one");
  await pass(2_000);

  assert.deepEqual([...west.events.values()], ["one"]);
});
