/** The badge of someone who is at the name step, kept for this tab alone so that it outlasts a reload. */
const KEY = "harbor.pending";

export function pendingBadge(): string | undefined {
  try {
    return sessionStorage.getItem(KEY) ?? undefined;
  } catch {
    return undefined;
  }
}

export function keepPendingBadge(code: string | undefined) {
  try {
    if (code) sessionStorage.setItem(KEY, code);
    else sessionStorage.removeItem(KEY);
  } catch {
    // A browser that blocks all site data has the badge scanned again.
  }
}
