/** Has the browser keep a fresh copy of the app, to open when its host cannot be reached. */
export function keepAppOffline() {
  // Otherwise a browser that is short of space may delete the key and the outbox.
  if (location.protocol === "https:") navigator.storage?.persist?.().catch(() => {});
  renewCopy().catch(() => {});
}

/** The host lets the browser cache the app for days, so nothing else would renew it. */
async function renewCopy() {
  const renew = async (file: string) => (await fetch(file, { cache: "no-cache" })).blob();
  // A request to a silent host would lock the cached copy, and a captive portal's page would replace it.
  const versions = await fetch("/_matrix/client/versions", { cache: "no-store" });
  if (!(await versions.json()).unstable_features["chat.harbor"]) return;
  if (location.protocol === "https:") {
    // Under a new address, so that it is fetched anew. Chromium takes a page to be as public or as
    // local as the server that its worker came from, and lets no public one call the gateways.
    navigator.serviceWorker?.register(`/service-worker.js?${Date.now()}`).catch(() => {});
  }
  for (const file of ["/", "/chat.js", "/chat.css"]) await renew(file);
}
