import { signal } from "@preact/signals";

/** The address after `#/`, in parts: `room/ID/members` or `settings`, say. */
export const route = signal(partsOf(location.hash));

function partsOf(hash: string): string[] {
  try {
    return hash.split("/").slice(1).filter(Boolean).map(decodeURIComponent);
  } catch {
    return [];
  }
}

export const hrefOf = (...parts: string[]) => `#/${parts.join("/")}`;

/** The room in the address, if any. */
export const openRoomId = () => (route.value[0] === "room" ? route.value[1] : undefined);

/** Goes somewhere without leaving the present page in the history. */
export function replaceRoute(href: string) {
  history.replaceState(history.state, "", href);
  route.value = partsOf(href);
}

/** As the browser's button, but it never leaves the app: from the first page it goes up instead. */
export function goBack(up: string) {
  // The step of a picture is left behind if a reload or its deletion closed it.
  if (history.state?.hasEarlier) history.go(history.state.isOverlay ? -2 : -1);
  else replaceRoute(up);
}

/** Unlike a reload, a visit from another address may use the cached app if its host is down. */
export function loadAnew() {
  const { href } = location;
  history.replaceState(null, "", "?");
  location.replace(href);
}

/** Follows the address. Returns the way to stop that. */
export function followRoute(): () => void {
  const follow = (hasEarlier: boolean) => {
    if (!history.state) history.replaceState({ hasEarlier }, "");
    route.value = partsOf(location.hash);
  };
  const changed = () => follow(true);
  follow(false);
  addEventListener("hashchange", changed);
  return () => removeEventListener("hashchange", changed);
}
