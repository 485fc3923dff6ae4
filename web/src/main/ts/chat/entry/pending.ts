/** What someone at the name step has shown or been given, kept for this tab alone so that it outlasts a reload. */
const KEYS = { code: "harbor.pending", application: "harbor.application" };

/** For a browser that blocks all site data. It has the code scanned again after a reload. */
const inMemory = new Map<string, string>();

export function pending(what: keyof typeof KEYS): string | undefined {
  try {
    return sessionStorage.getItem(KEYS[what]) ?? undefined;
  } catch {
    return inMemory.get(what);
  }
}

export function keepPending(what: keyof typeof KEYS, text: string) {
  try {
    sessionStorage.setItem(KEYS[what], text);
  } catch {
    inMemory.set(what, text);
  }
}

export function dropPending() {
  inMemory.clear();
  try {
    for (const key of Object.values(KEYS)) sessionStorage.removeItem(key);
  } catch {
    // Nothing was put there.
  }
}
