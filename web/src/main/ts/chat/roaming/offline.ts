/** Has the browser keep a fresh copy of the app, to open when its host cannot be reached. */
export function keepAppOffline() {
  if (location.protocol === "https:") {
    navigator.serviceWorker?.register("/service-worker.js").catch(() => {});
    // Otherwise a browser that is short of space may delete the key and the outbox.
    navigator.storage?.persist?.().catch(() => {});
  }
  // The host lets the browser cache these for days, so nothing else would renew them.
  for (const file of ["/", "/chat.js", "/chat.css"]) {
    fetch(file, { cache: "no-cache" })
      .then((response) => response.blob())
      .catch(() => {});
  }
}
