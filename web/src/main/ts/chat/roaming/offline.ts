import { wantedLanguage } from "../../common/language";

const RELOADED_FOR = "harbor.release.";
/** How soon a page that stays open learns of an upgrade. Each look takes about 2 kB. */
const LOOK_MILLIS = 600_000;

/** Has the browser keep a fresh copy of the app, to open when its host cannot be reached. */
export function keepAppOffline() {
  // Otherwise a browser that is short of space may delete the key and the outbox.
  if (location.protocol === "https:") navigator.storage?.persist?.().catch(() => {});
  void followReleases();
}

async function followReleases() {
  let running: string | null | undefined;
  // Under a new address, so that it is fetched anew. Chromium takes a page to be as public or as
  // local as the server that its worker came from, and lets no public one call the gateways.
  const register = () =>
    navigator.serviceWorker
      ?.register(`/service-worker.js?${Date.now()}&language=${wantedLanguage()}`)
      .catch(() => {});
  const look = async (mayReload: () => boolean) => {
    // A request to a silent host would lock the cached copy, and a captive portal's page would replace it.
    const versions = await fetch("/_matrix/client/versions", { cache: "no-store" });
    if (!(await versions.json()).unstable_features["chat.harbor"]) return;
    const isFirst = running === undefined;
    running ??= await tagOf("/chat.js", "force-cache");
    const latest = await renewCopy();
    // After the page's own requests, or the last worker is kept running and the new one waits.
    if (isFirst && location.protocol === "https:") void register();
    // An old app may be unable to send. Hosts of two releases under one name must cause no loop.
    if (latest === running || sessionStorage.getItem(RELOADED_FOR + latest) || !mayReload()) return;
    sessionStorage.setItem(RELOADED_FOR + latest, "1");
    location.reload();
  };
  setInterval(() => look(isIdle).catch(() => {}), LOOK_MILLIS);
  await look(() => true).catch(() => {});
}

/** A form's words would be lost, and nobody likes a reload in the middle of a sentence. */
const isIdle = () =>
  !document.querySelector("dialog[open]") && !(document.activeElement as HTMLInputElement)?.value;

/** The host lets the browser cache the app for days, so nothing else would renew it. Gives its tag. */
async function renewCopy() {
  for (const file of ["/", "/chat.css"]) await tagOf(file, "no-cache");
  return tagOf("/chat.js", "no-cache");
}

async function tagOf(file: string, cache: RequestCache) {
  const response = await fetch(file, { cache });
  await response.blob();
  return response.headers.get("ETag");
}
