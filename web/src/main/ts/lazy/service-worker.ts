/** Shows pushes, and opens the app with no network. The copy is only for that: it may be a thief's, or a broken one. */
interface WorkerEvent extends Event {
  request: Request;
  data: { json(): Push };
  notification: Notification;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

interface Push {
  title: string;
  body: string;
  tag: string;
  route: string;
  urgent: boolean;
  /** Of the event. */
  id: string;
  /** Differs whenever that event is news again. */
  edition: string;
}

const CACHE = "harbor";
/** The edition that was last shown of each event. A restored server pushes them again. */
const SHOWN = "harbor pushes";
const SHOWN_MAX = 500;
const FILES = ["/", "/chat.js", "/screens-HASH.js", "/chat.css", "/app.webmanifest", "/icon.png"];
/** The host's other pages and scripts. */
const OTHER_FILE = /^\/[a-z0-9-]+(\.[a-z]+)?$/;
/** A host that has lost power refuses nothing, so silence must be given up on. */
const PATIENCE_MILLIS = 2_000;
/** For so long after a failure the copy is served at once, so that a page is of one version. */
const OFFLINE_MILLIS = 10_000;

declare const registration: ServiceWorkerRegistration;
declare const clients: { openWindow(url: string): Promise<unknown> };
declare function skipWaiting(): Promise<void>;

let failedAt = -Infinity;

const on = (type: string, handle: (event: WorkerEvent) => void) =>
  addEventListener(type, handle as EventListener);

/** All the files or none, so that the copy is never of two versions. */
async function renew(mode: RequestCache) {
  const cache = await caches.open(CACHE);
  await cache.addAll(FILES.map((file) => new Request(file, { cache: mode })));
  for (const kept of await cache.keys())
    if (!FILES.includes(new URL(kept.url).pathname)) await cache.delete(kept);
}

async function fromHostOrCopy(path: string): Promise<Response> {
  const ask = () => fetch(path, { cache: "no-cache" });
  const copy = await caches.match(path, { cacheName: CACHE });
  if (!copy) return ask();
  if (performance.now() - failedAt < OFFLINE_MILLIS) return copy;
  const fresh = await Promise.race([
    // Read to its end, since the host may also fail halfway.
    ask()
      .then(async (answer) => (await answer.clone().blob(), answer))
      .catch(() => undefined),
    new Promise<undefined>((late) => setTimeout(late, PATIENCE_MILLIS)),
  ]);
  if (fresh?.ok) return fresh;
  failedAt = performance.now();
  return copy;
}

on("install", (event) => event.waitUntil(renew("no-cache").then(() => skipWaiting())));

on("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin !== location.origin) return;
  // To revalidate is not enough: a thief's file in the browser's cache can bear the true ETag.
  if (url.pathname === "/") event.waitUntil(renew("reload").catch(() => {}));
  if (FILES.includes(url.pathname)) event.respondWith(fromHostOrCopy(url.pathname));
  else if (OTHER_FILE.test(url.pathname))
    event.respondWith(fetch(event.request, { cache: "reload" }));
});

async function show({ title, body, tag, route, urgent, id, edition }: Push) {
  const last = await caches
    .match(`/${id}`, { cacheName: SHOWN })
    .then((kept) => kept?.text())
    .catch(() => undefined);
  if (last && last === edition) return showNothing(title);
  const data = `?${id}${route}`;
  const options = { body, tag, data, renotify: true, requireInteraction: urgent };
  await registration.showNotification(title, { ...options, icon: "/icon.png" });
  // An announcement is pushed as a plain message until its pin has come.
  for (const each of await registration.getNotifications())
    if (each.data === data && each.tag !== tag) each.close();
  const shown = await caches.open(SHOWN);
  await shown.put(`/${id}`, new Response(edition));
  for (const old of (await shown.keys()).slice(0, -SHOWN_MAX)) await shown.delete(old);
}

/** A browser ends the subscription of a worker that takes a push and shows no notification. */
async function showNothing(title: string) {
  await registration.showNotification(title, { tag: "repeat", silent: true });
  for (const each of await registration.getNotifications({ tag: "repeat" })) each.close();
}

on("push", (event) => event.waitUntil(show(event.data.json())));

on("notificationclick", (event) => {
  event.notification.close();
  event.waitUntil(clients.openWindow(`/${new URL(event.notification.data, origin).hash}`));
});

export {};
