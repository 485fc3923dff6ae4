const RELOADED_FOR = "harbor.release.";

/** Has the browser keep a fresh copy of the app, to open when its host cannot be reached. */
export function keepAppOffline() {
  // Otherwise a browser that is short of space may delete the key and the outbox.
  if (location.protocol === "https:") navigator.storage?.persist?.().catch(() => {});
  renewCopy().catch(() => {});
}

/** The host lets the browser cache the app for days, so nothing else would renew it. */
async function renewCopy() {
  // A request to a silent host would lock the cached copy, and a captive portal's page would replace it.
  const versions = await fetch("/_matrix/client/versions", { cache: "no-store" });
  if (!(await versions.json()).unstable_features["chat.harbor"]) return;
  if (location.protocol === "https:") {
    // Under a new address, so that it is fetched anew. Chromium takes a page to be as public or as
    // local as the server that its worker came from, and lets no public one call the gateways.
    navigator.serviceWorker?.register(`/service-worker.js?${Date.now()}`).catch(() => {});
  }
  const running = await tagOf("/chat.js", "force-cache");
  for (const file of ["/", "/chat.css"]) await tagOf(file, "no-cache");
  const latest = await tagOf("/chat.js", "no-cache");
  // An old app may be unable to send. Hosts of two releases under one name must cause no loop.
  if (latest === running || sessionStorage.getItem(RELOADED_FOR + latest)) return;
  sessionStorage.setItem(RELOADED_FOR + latest, "1");
  location.reload();
}

async function tagOf(file: string, cache: RequestCache) {
  const response = await fetch(file, { cache });
  await response.blob();
  return response.headers.get("ETag");
}
