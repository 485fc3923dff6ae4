/** An event that this browser has signed. */
export interface Signed {
  /** The outbox entry's id, or for any other event its draft's. */
  name: string;
  /** Noted when `upload` is dropped. */
  eventId?: string;
  room: string;
  /** Its time in the room's order. */
  time: number;
  /** What a host needs to store it. This is dropped once the event is safe elsewhere. */
  upload?: { draft: string; signature: string };
}

/** What this browser has signed, shared by its tabs. */
export interface SignedLog {
  all(): Promise<Signed[]>;
  /** Keeps the first event of each name, durably, and returns that one. */
  addIfAbsent(event: Signed): Promise<Signed>;
  replace(events: Signed[]): Promise<unknown>;
}

const STORE = "events";

/**
 * Two tabs must not both sign one message. IndexedDB's transactions are the only lock among tabs
 * that exists over plain HTTP too.
 */
export function signedLogOf(user: string): SignedLog {
  // Opened for each use, since a browser may close a connection while the page sleeps.
  async function transact<T>(
    mode: IDBTransactionMode,
    work: (store: IDBObjectStore) => () => T,
  ): Promise<T> {
    const database = await new Promise<IDBDatabase>((opened, failed) => {
      const opening = indexedDB.open(`harbor/${user}`);
      opening.onupgradeneeded = () => opening.result.createObjectStore(STORE, { keyPath: "name" });
      opening.onsuccess = () => opened(opening.result);
      opening.onerror = () => failed(opening.error);
    });
    return new Promise<T>((done, failed) => {
      const transaction = database.transaction(STORE, mode, { durability: "strict" });
      const result = work(transaction.objectStore(STORE));
      transaction.oncomplete = () => done(result());
      transaction.onabort = () => failed(transaction.error);
    }).finally(() => database.close());
  }

  return {
    all: () =>
      transact("readonly", (store) => {
        const reading = store.getAll();
        return () => reading.result;
      }),
    addIfAbsent: (event) =>
      transact("readwrite", (store) => {
        const reading = store.get(event.name);
        reading.onsuccess = () => reading.result ?? store.add(event);
        return () => reading.result ?? event;
      }),
    replace: (events) =>
      transact("readwrite", (store) => {
        for (const event of events) store.put(event);
        return () => undefined;
      }),
  };
}
