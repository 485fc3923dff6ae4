/**
 * Shows pushes, and keeps a copy of the app. That may be a thief's, so the page is fetched anew
 * while a host answers, and a file is taken from the copy only if it has the digest that the page gives.
 */
interface WorkerEvent extends Event {
  request: Request;
  data: { json(): Push };
  notification: Notification;
  /** Only Chromium has it. */
  addRoutes?(rule: object): Promise<void>;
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
/** The host's pages and scripts. */
const FILE = /^\/[\w-]+(\.[a-z]+)?$/;
/** In the page, by build.js. */
const LIST = /name="harbor-files" content="([^"]*)"/;
/** A host that has lost power refuses nothing, so silence must be given up on. */
const PATIENCE_MILLIS = 2_000;

declare const registration: ServiceWorkerRegistration;
declare const clients: { openWindow(url: string): Promise<unknown> };
declare function skipWaiting(): Promise<void>;

/** The digest of each file, by its path. */
type Release = Map<string, string>;

/** Of the page that was served last. */
let served: Release | undefined;

const on = (type: string, handle: (event: WorkerEvent) => void) =>
  addEventListener(type, handle as EventListener);

const copyOf = (key: string) => caches.match(key, { cacheName: CACHE });
/** Two releases lie side by side until the later is whole. */
const keyOf = (path: string, digest: string) => `${path}?${encodeURIComponent(digest)}`;

async function releaseOf(page: Response | undefined): Promise<Release> {
  const list = LIST.exec((await page?.clone().text()) ?? "")?.[1];
  return new Map(list?.split(" ").map((each) => each.split(":") as [string, string]));
}

async function fits(file: Response, digest: string): Promise<boolean> {
  const actual = await crypto.subtle.digest("SHA-256", await file.clone().arrayBuffer());
  return btoa(String.fromCharCode(...new Uint8Array(actual))) === digest;
}

/** To revalidate is not enough: a thief's file in the browser's cache can bear the true ETag. */
async function fromHost(path: string): Promise<Response> {
  const answer = await fetch(path, { cache: "reload" });
  // Read to its end, since the host may also fail halfway.
  await answer.clone().blob();
  return answer;
}

async function fileOf(path: string, digest: string): Promise<Response> {
  const key = keyOf(path, digest);
  const copy = await copyOf(key);
  if (copy && (await fits(copy, digest))) return copy;
  // At the first visit, the page has just fetched it.
  let file = await fetch(path, { cache: "force-cache" });
  if (!(await fits(file, digest))) file = await fromHost(path);
  if (await fits(file, digest))
    await (await caches.open(CACHE)).put(key, file.clone()).catch(() => {});
  return file;
}

const underWay = new Map<string, Promise<Response>>();

/** The page and `keep` ask for the same files at the same time. */
async function sharedFileOf(path: string, digest: string): Promise<Response> {
  const key = keyOf(path, digest);
  if (!underWay.has(key))
    underWay.set(
      key,
      fileOf(path, digest).finally(() => underWay.delete(key)),
    );
  return (await underWay.get(key)!).clone();
}

/** The page goes in last, so that the copy is never of two releases. It has the user's language alone. */
async function keep(page: Response) {
  const words = `/words-${new URLSearchParams(location.search).get("language")}-`;
  const files = [...(await releaseOf(page))].filter(
    ([path]) => !path.startsWith("/words-") || path.startsWith(words),
  );
  await Promise.all(files.map((file) => sharedFileOf(...file)));
  const keys = files.map((file) => keyOf(...file));
  if (keys.length === 0 || (await Promise.all(keys.map(copyOf))).includes(undefined))
    throw new Error("The host did not give the whole app.");
  const cache = await caches.open(CACHE);
  await cache.put("/", page);
  for (const kept of await cache.keys())
    if (!["/", ...keys].includes(kept.url.slice(location.origin.length))) await cache.delete(kept);
}

async function pageFor(event: WorkerEvent): Promise<Response> {
  const asked = fromHost("/");
  event.waitUntil(asked.then((page) => keep(page.clone())).catch(() => {}));
  const copy = await copyOf("/");
  const late = new Promise<undefined>((done) => setTimeout(done, PATIENCE_MILLIS));
  const fresh = copy ? await Promise.race([asked.catch(() => undefined), late]) : await asked;
  const page = fresh?.ok || !copy ? fresh! : copy;
  served = await releaseOf(page);
  return page;
}

async function fileFor(request: Request, path: string): Promise<Response> {
  const digest = (served ?? (await releaseOf(await copyOf("/")))).get(path);
  return digest ? sharedFileOf(path, digest) : fetch(request, { cache: "reload" });
}

// Otherwise each call of the API wakes the last worker, which can keep its successor waiting.
on("install", (event) => {
  const condition = { urlPattern: "*://*:*/_matrix/*" };
  event.addRoutes?.({ condition, source: "network" }).catch(() => {});
});

on("install", (event) =>
  event.waitUntil(
    fromHost("/")
      .then(keep)
      .then(() => skipWaiting()),
  ),
);

on("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin !== location.origin) return;
  if (url.pathname === "/") event.respondWith(pageFor(event));
  else if (FILE.test(url.pathname)) event.respondWith(fileFor(event.request, url.pathname));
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
