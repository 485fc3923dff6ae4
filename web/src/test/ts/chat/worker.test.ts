import assert from "node:assert/strict";
import { test } from "node:test";
import { keepAppOffline } from "../../../main/ts/chat/roaming/offline";
import { settle } from "./fakes";

const handlers = new Map<string, (event: unknown) => void>();

test("the service worker serves the host's script, and its copy only if the host is silent", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  Object.assign(globalThis, {
    addEventListener: (type: string, handle: () => void) => handlers.set(type, handle),
    location: { origin: "https://chat" },
    caches: {
      match: async (_: string, { cacheName }: MultiCacheQueryOptions = {}) =>
        new Response(
          cacheName === "harbor" ? "the copy" : "one that a thief left in another cache",
        ),
    },
  });
  await import("../../../main/ts/lazy/service-worker");
  const script = () =>
    new Promise<Response>((respondWith) =>
      handlers.get("fetch")!({ request: { url: "https://chat/chat.js" }, respondWith }),
    ).then((answer) => answer.text());

  const host = t.mock.method(globalThis, "fetch", async () => new Response("the host's"));
  assert.equal(await script(), "the host's");

  host.mock.mockImplementation(() => new Promise<Response>(() => {}));
  const offline = script();
  await settle();
  t.mock.timers.tick(2_000);
  assert.equal(await offline, "the copy");
});

test("what a thief left in the browser's cache is replaced, whatever its tag or its age", async (t) => {
  const reloaded: string[] = [];
  const note = (url: string, { cache }: RequestInit) => cache === "reload" && reloaded.push(url);
  const open = async () => ({ addAll: async () => {} });
  Object.assign(globalThis, { caches: { open, match: async () => new Response("the copy") } });
  function Request(url: string, options: RequestInit) {
    note(url, options);
  }
  Object.defineProperty(globalThis, "Request", { value: Request, configurable: true });
  t.mock.method(globalThis, "fetch", async (asked: Request, options: RequestInit) => {
    note(asked.url, options);
    return new Response();
  });

  for (const path of ["/", "/qr-reader.js", "/status", "/_matrix/client/v3/sync"]) {
    const request = { url: `https://chat${path}` };
    handlers.get("fetch")!({ request, respondWith() {}, waitUntil() {} });
  }
  await settle();

  for (const url of ["/", "/chat.js", "https://chat/qr-reader.js", "https://chat/status"])
    assert.ok(reloaded.includes(url), url);
  assert.ok(!reloaded.some((url) => url?.includes("sync")));
});

test("a push that a restored server repeats alerts nobody, and each change of an alarm does", async () => {
  const kept = new Map<string, Response>();
  const shown: NotificationOptions[] = [];
  Object.assign(globalThis, {
    caches: {
      match: async (key: string) => kept.get(key)?.clone(),
      open: async () => ({ put: kept.set.bind(kept), keys: () => [...kept.keys()] }),
    },
    registration: {
      showNotification: (_: string, options: NotificationOptions) => shown.push(options),
      getNotifications: ({ tag }: NotificationOptions = {}) =>
        shown.filter((each) => each.tag === tag).map(() => ({ close: () => shown.pop() })),
    },
  });
  const push = (id: string, edition: string) =>
    new Promise((waitUntil) => {
      const json = () => ({ id, edition, body: `${id} ${edition}`, tag: "room" });
      handlers.get("push")!({ data: { json }, waitUntil });
    });

  for (const id of ["one", "two", "one", "two"]) await push(id, "plain");
  for (const edition of ["north", "south", "north", "north"]) await push("alarm", edition);
  caches.match = () => Promise.reject(new Error("no storage"));
  await push("three", "plain");

  assert.deepEqual(
    shown.map(({ body }) => body),
    ["one plain", "two plain", "alarm north", "alarm south", "alarm north", "three plain"],
  );
});

test("an alarm takes the place of the plain notification that came before its pin", async () => {
  const shown = new Set<NotificationOptions>();
  Object.assign(globalThis, {
    caches: { match: async () => undefined, open: async () => ({ put() {}, keys: () => [] }) },
    registration: {
      showNotification: (_: string, options: NotificationOptions) => shown.add(options),
      getNotifications: () => [...shown].map((it) => ({ ...it, close: () => shown.delete(it) })),
    },
  });
  const push = (id: string, tag: string) =>
    new Promise((waitUntil) => {
      const json = () => ({ id, tag, route: "#/room/news" });
      handlers.get("push")!({ data: { json }, waitUntil });
    });

  await push("other", "lobby");
  await push("fire", "news");
  await push("fire", "alarm");

  assert.deepEqual(
    [...shown].map(({ tag, data }) => tag + new URL(data, "https://chat").hash),
    ["lobby#/room/news", "alarm#/room/news"],
  );
});

const VERSIONS = JSON.stringify({ unstable_features: { "chat.harbor": true } });

test("each start has the worker fetched anew, so that it is as local as the host that gave it", async (t) => {
  const registered = new Set<string>();
  const serviceWorker = { register: async (url: string) => registered.add(url) };
  Object.assign(globalThis, { location: { protocol: "https:" } });
  Object.defineProperty(globalThis, "navigator", { value: { serviceWorker }, configurable: true });
  t.mock.method(
    globalThis,
    "fetch",
    async () =>
      ({ json: async () => JSON.parse(VERSIONS), blob: async () => {} }) as unknown as Response,
  );
  for (const now of [1, 2]) {
    t.mock.method(Date, "now", () => now);
    keepAppOffline();
    await settle();
  }

  assert.equal(registered.size, 2);
});

for (const [who, answer, requests] of [
  ["a host", VERSIONS, 5],
  ["a captive portal", "<h1>Accept our terms</h1>", 1],
  ["another Matrix server", '{"unstable_features": {}}', 1],
] as const) {
  test(`only a host's answer has the cached app renewed: ${who}`, async (t) => {
    Object.assign(globalThis, { location: { protocol: "http:" } });
    const response = {
      json: async () => JSON.parse(answer),
      blob: async () => {},
      headers: new Headers(),
    };
    const fetched = t.mock.method(globalThis, "fetch", async () => response as unknown as Response);
    keepAppOffline();
    await settle();

    assert.equal(fetched.mock.callCount(), requests);
  });
}

test("a page that was opened from an older release's copy reloads, and only once", async (t) => {
  const [reload, kept] = [t.mock.fn(), new Map<string, string>()];
  Object.assign(globalThis, { location: { protocol: "http:", reload } });
  Object.defineProperty(globalThis, "sessionStorage", {
    value: { getItem: kept.get.bind(kept), setItem: kept.set.bind(kept) },
    configurable: true,
  });
  const reloadsAfterOpening = async (cached: string) => {
    t.mock.method(globalThis, "fetch", async (_: string, { cache }: RequestInit) => ({
      json: async () => JSON.parse(VERSIONS),
      blob: async () => {},
      headers: new Headers({ ETag: cache === "force-cache" ? cached : "new" }),
    }));
    keepAppOffline();
    await settle();
    return reload.mock.callCount();
  };

  assert.equal(await reloadsAfterOpening("new"), 0);
  assert.equal(await reloadsAfterOpening("old"), 1);
  assert.equal(await reloadsAfterOpening("old"), 1);
});

test("expected to fail: a page that stays open learns of a new release", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const fetched = t.mock.method(globalThis, "fetch", async () => new Response(VERSIONS));
  keepAppOffline();
  await settle();
  const asked = () =>
    fetched.mock.calls.filter((call) => String(call.arguments[0]).endsWith("versions"));

  t.mock.timers.tick(3_600_000);

  assert.throws(() => assert.ok(asked().length > 1, "KB13"), assert.AssertionError);
});
