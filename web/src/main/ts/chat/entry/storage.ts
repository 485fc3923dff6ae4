/** Undefined in a browser that blocks site data, where even naming `localStorage` throws. */
function allowedStorage(): Storage | undefined {
  try {
    return localStorage ?? undefined;
  } catch {
    return undefined;
  }
}

function inMemory(): Storage {
  const items = new Map<string, string>();
  return {
    get length() {
      return items.size;
    },
    key: (index) => [...items.keys()][index] ?? null,
    getItem: (key) => items.get(key) ?? null,
    setItem: (key, value) => void items.set(key, value),
    removeItem: (key) => void items.delete(key),
    clear: () => items.clear(),
  };
}

/** Whether all is lost when the page is closed. */
export const keepsNothing = allowedStorage() === undefined;

export const storage = allowedStorage() ?? inMemory();
