/** Opens the app with no network. It serves its copy at once, and renews it for the next time. */
interface WorkerEvent extends Event {
  request: Request;
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const CACHE = "harbor";
const FILES = ["/", "/chat.js", "/chat.css", "/app.webmanifest", "/icon.png"];

const on = (type: string, handle: (event: WorkerEvent) => void) =>
  addEventListener(type, handle as EventListener);

/** All the files or none, so that the copy is never of two versions. */
async function renew() {
  const cache = await caches.open(CACHE);
  await cache.addAll(FILES.map((file) => new Request(file, { cache: "no-cache" })));
}

on("install", (event) => event.waitUntil(renew()));

on("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.origin !== location.origin || !FILES.includes(url.pathname)) return;
  event.respondWith(caches.match(url.pathname).then((copy) => copy ?? fetch(event.request)));
  // The app asks for its files again once it runs. Renewing any sooner could mix two versions.
  if (url.pathname === "/" && event.request.mode !== "navigate") {
    event.waitUntil(renew().catch(() => {}));
  }
});

export {};
