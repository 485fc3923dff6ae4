import { signal } from "@preact/signals";

/**
 * Records that survive a killed browser or a flat battery. `localStorage` does not promise that:
 * Chromium writes it to the disk about once a minute, and says nothing if the disk is full.
 */
export interface Table<T> {
  /** Those whose keys begin so. */
  all(prefix?: string): Promise<T[]>;
  /** Keeps the first record of each key, and returns that one. */
  addIfAbsent(record: T): Promise<T>;
  put(records: T[]): Promise<unknown>;
  remove(...keys: string[]): Promise<unknown>;
}

const STORE = "events";

/** Safari can lose its database process while a tab sleeps. Nothing opens then, until a reload. */
export const isDatabaseLost = signal(false);

/** The uses of a table that have taken too long. A tab that is suspended in a write holds up all. */
export const stalledUses = signal(0);
const STALL_MILLIS = 5_000;

function watched<T>(use: Promise<T>): Promise<T> {
  let isStalled = false;
  const timer = setTimeout(() => ((isStalled = true), stalledUses.value++), STALL_MILLIS);
  return use.finally(() => {
    clearTimeout(timer);
    if (isStalled) stalledUses.value--;
  });
}

/** An IndexedDB database. Its transactions are the only lock among tabs that plain HTTP has too. */
export function tableOf<T>(name: string, keyPath: keyof T & string): Table<T> {
  // Opened for each use, since a browser may close a connection while the page sleeps.
  async function openAndRun<R>(
    mode: IDBTransactionMode,
    work: (store: IDBObjectStore) => () => R,
  ): Promise<R> {
    const database = await new Promise<IDBDatabase>((opened, failed) => {
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => opening.result.createObjectStore(STORE, { keyPath });
      opening.onsuccess = () => opened(opening.result);
      opening.onerror = () => failed(opening.error);
    }).catch((failure) => {
      isDatabaseLost.value = failure?.name === "UnknownError";
      throw failure;
    });
    isDatabaseLost.value = false;
    return new Promise<R>((done, failed) => {
      const transaction = database.transaction(STORE, mode, { durability: "strict" });
      const result = work(transaction.objectStore(STORE));
      transaction.oncomplete = () => done(result());
      transaction.onabort = () => failed(transaction.error);
    }).finally(() => database.close());
  }

  const transact: typeof openAndRun = (mode, work) => watched(openAndRun(mode, work));

  return {
    all: (prefix = "") =>
      transact("readonly", (store) => {
        const reading = store.getAll(IDBKeyRange.bound(prefix, `${prefix}\uffff`));
        return () => reading.result;
      }),
    addIfAbsent: (record) =>
      transact("readwrite", (store) => {
        const reading = store.get(record[keyPath] as string);
        reading.onsuccess = () => reading.result ?? store.add(record);
        return () => reading.result ?? record;
      }),
    put: (records) =>
      transact("readwrite", (store) => {
        for (const record of records) store.put(record);
        return () => undefined;
      }),
    remove: (...keys) =>
      transact("readwrite", (store) => {
        for (const key of keys) store.delete(key);
        return () => undefined;
      }),
  };
}

/** Those whose names begin so. */
export async function dropTables(prefix: string) {
  for (const { name } of await indexedDB.databases())
    if (name?.startsWith(prefix)) indexedDB.deleteDatabase(name);
}

/** Whether a table failed since this browser has or allows none, and not for want of room. */
export const isUnavailable = (failure: unknown) =>
  ["ReferenceError", "TypeError", "SecurityError", "InvalidStateError"].includes(
    (failure as Error | undefined)?.name ?? "",
  );
