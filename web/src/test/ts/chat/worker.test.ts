import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test, type TestContext } from "node:test";
import { keepAppOffline } from "../../../main/ts/chat/roaming/offline";
import { settle } from "./fakes";

const handlers = new Map<string, (event: unknown) => void>();

const ORIGIN = "https://chat";

/** A host, and a browser's two caches. Returns what opens the app as a browser does. */
async function browser(t: TestContext) {
  const [copies, cached] = [new Map<string, Response>(), new Map<string, string>()];
  const host = { script: "one", isSilent: false, givesScript: true, asked: [] as string[] };
  const cache = {
    put: async (key: string, file: Response) => void copies.set(key, file),
    keys: async () => [...copies.keys()].map((key) => ({ url: ORIGIN + key })),
    delete: async ({ url }: Request) => copies.delete(url.slice(ORIGIN.length)),
  };
  Object.assign(globalThis, {
    addEventListener: (type: string, handle: () => void) => handlers.set(type, handle),
    location: { origin: ORIGIN },
    caches: {
      open: async () => cache,
      match: async (key: string, { cacheName }: MultiCacheQueryOptions) =>
        cacheName === "harbor" ? copies.get(key)?.clone() : new Response("in a thief's cache"),
    },
  });
  t.mock.method(globalThis, "fetch", async (asked: string | Request, { cache }: RequestInit) => {
    const path = typeof asked === "string" ? asked : new URL(asked.url).pathname;
    if (cache !== "reload" && cached.has(path)) return new Response(cached.get(path));
    if (host.isSilent) return new Promise<Response>(() => {});
    host.asked.push(path);
    if (path !== "/") return new Response(host.givesScript ? host.script : "An error");
    const digest = createHash("sha256").update(host.script).digest("base64");
    return new Response(`<meta name="harbor-files" content="/chat.js:${digest}" />`);
  });
  await import("../../../main/ts/lazy/service-worker");
  const chores: Promise<unknown>[] = [];
  const get = (path: string) =>
    new Promise<Response>((respondWith) => {
      const waitUntil = (chore: Promise<unknown>) => chores.push(chore);
      handlers.get("fetch")!({ request: { url: ORIGIN + path }, respondWith, waitUntil });
    }).then((answer) => answer.text());
  const open = async () => {
    host.asked = [];
    const page = get("/");
    await settle();
    if (host.isSilent) t.mock.timers.tick(2_000);
    await page;
    const script = await get("/chat.js");
    if (!host.isSilent) await Promise.all(chores);
    chores.length = 0;
    return script;
  };
  t.mock.timers.enable({ apis: ["setTimeout"] });
  return { host, copies, cached, get, open };
}

test("a reload fetches only the page, an upgrade each new file once, and no host nothing", async (t) => {
  const { host, copies, open } = await browser(t);
  await open();

  assert.equal(await open(), "one");
  assert.deepEqual(host.asked, ["/"]);

  host.script = "two";
  assert.equal(await open(), "two");
  assert.deepEqual(host.asked, ["/", "/chat.js"]);
  assert.equal(copies.size, 2);

  host.isSilent = true;
  assert.equal(await open(), "two");
});

test("an upgrade that does not come whole leaves the last copy whole", async (t) => {
  const { host, open } = await browser(t);
  await open();
  Object.assign(host, { script: "two", givesScript: false });
  await open();

  host.isSilent = true;

  assert.equal(await open(), "one");
});

test("what a thief left in the browser's caches never runs, whatever its tag or its age", async (t) => {
  const { host, copies, cached, get, open } = await browser(t);
  await open();
  for (const key of copies.keys()) copies.set(key, new Response("the thief's"));
  for (const path of ["/", "/chat.js", "/qr-reader.js", "/status"]) cached.set(path, "the thief's");

  assert.equal(await open(), "one");
  for (const path of ["/qr-reader.js", "/status"]) assert.equal(await get(path), "one");
  host.isSilent = true;
  assert.equal(await open(), "one");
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
  t.mock.timers.enable({ apis: ["setInterval"] });
  const registered = new Set<string>();
  const serviceWorker = { register: async (url: string) => registered.add(url) };
  Object.assign(globalThis, { location: { protocol: "https:" } });
  Object.defineProperty(globalThis, "navigator", {
    value: { serviceWorker, languages: ["en-GB"] },
    configurable: true,
  });
  t.mock.method(globalThis, "fetch", async () => new Response(VERSIONS));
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
    t.mock.timers.enable({ apis: ["setInterval"] });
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
  t.mock.timers.enable({ apis: ["setInterval"] });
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

test("a page that stays open reloads for a new release, once nothing is being typed", async (t) => {
  t.mock.timers.enable({ apis: ["setInterval"] });
  const [reload, activeElement] = [t.mock.fn(), { value: "" }];
  const document = { querySelector: () => null, activeElement };
  Object.assign(globalThis, { location: { protocol: "http:", reload }, document });
  let release = "first";
  t.mock.method(
    globalThis,
    "fetch",
    async () => new Response(VERSIONS, { headers: { ETag: release } }),
  );
  const reloadsAfterTenMinutes = async () => {
    t.mock.timers.tick(600_000);
    await settle();
    return reload.mock.callCount();
  };
  keepAppOffline();
  await settle();

  assert.equal(await reloadsAfterTenMinutes(), 0);
  [release, activeElement.value] = ["second", "Half a sen"];
  assert.equal(await reloadsAfterTenMinutes(), 0);
  activeElement.value = "";
  assert.equal(await reloadsAfterTenMinutes(), 1);
});
