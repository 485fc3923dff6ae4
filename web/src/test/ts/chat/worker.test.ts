import assert from "node:assert/strict";
import { test } from "node:test";
import { keepAppOffline } from "../../../main/ts/chat/roaming/offline";
import { settle } from "./fakes";

test("the service worker serves the host's script, and its copy only if the host is silent", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const handlers = new Map<string, (event: unknown) => void>();
  Object.assign(globalThis, {
    addEventListener: (type: string, handle: () => void) => handlers.set(type, handle),
    location: { origin: "https://chat" },
    caches: { match: async () => new Response("the copy") },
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

test("each start has the worker fetched anew, so that it is as local as the host that gave it", async (t) => {
  const registered = new Set<string>();
  const serviceWorker = { register: async (url: string) => registered.add(url) };
  Object.assign(globalThis, { location: { protocol: "https:" } });
  Object.defineProperty(globalThis, "navigator", { value: { serviceWorker }, configurable: true });
  t.mock.method(globalThis, "fetch", async () => ({ blob: async () => {} }) as unknown as Response);
  for (const now of [1, 2]) {
    t.mock.method(Date, "now", () => now);
    keepAppOffline();
    await settle();
  }

  assert.equal(registered.size, 2);
});
