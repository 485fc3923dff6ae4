import { gcm } from "@noble/ciphers/aes.js";
import { Shelf } from "../model/Shelf";
import type { Table } from "../model/Table";
import { KEY_BYTES } from "../roaming/signing";
import { unlessDamaged } from "../sealing/Epoch";
import { type Badge, sealToBadge } from "./Badge";

type Row = Record<string, string>;

/** A user's tables that have texts, with their keys. A file is encrypted under its message's key. */
const TABLES = [
  ["/needs", "key"],
  // Before the outbox, or what is signed already could be signed again.
  ["", "name"],
  ["/outbox", "id"],
  ["/readers", "room"],
] as const;

/** Each secret is used once. */
const NONCE = new Uint8Array(12);

interface Belongings {
  items: [name: string, value: unknown][];
  tables: Row[][];
}

interface Locker {
  /** The user, and then the time. */
  id: string;
  sealedSecret: Uint8Array;
  ciphertext: Uint8Array;
}

/**
 * What someone who is not signed in has left in this browser, such as drafts and unsent messages,
 * is encrypted to her badge. It comes back when she next shows that.
 */
export class Lockers {
  private readonly everyone: Shelf;
  private readonly badges: Table<{ user: string; badge: string }>;
  private readonly lockers: Table<Locker>;

  constructor(
    storage: Storage,
    private readonly tableOf: <T>(name: string, keyPath: keyof T & string) => Table<T>,
    private readonly signedIn: () => string | undefined,
  ) {
    this.everyone = new Shelf(storage, "harbor/");
    this.badges = tableOf("harbor/@/badges", "user");
    this.lockers = tableOf("harbor/@/lockers", "id");
  }

  /** The badge stays known, since a killed browser may find on its shelf what was taken off. */
  async noteBadge(user: string, badge: string) {
    await this.badges.put([{ user, badge }]);
  }

  /** It removes only what is safely locked away. */
  async lockAbsent() {
    for (const name of this.everyone.names())
      if (/^[^/]+\/history$/.test(name) && name !== `${this.signedIn()}/history`)
        this.everyone.remove(name);
    for (const { user, badge } of await this.badges.all())
      if (user !== this.signedIn()) await this.lock(user, badge);
  }

  async unlock(badge: Pick<Badge, "user" | "open">) {
    const newestFirst = (await this.lockers.all(`${badge.user} `)).reverse();
    for (const { id, sealedSecret, ciphertext } of newestFirst) {
      const plain = unlessDamaged(() => gcm(badge.open(sealedSecret), NONCE).decrypt(ciphertext));
      if (!plain) continue;
      await this.putBack(badge.user, JSON.parse(new TextDecoder().decode(plain)));
      await this.lockers.remove(id);
    }
  }

  async discard(user: string) {
    await this.lockers.remove(...(await this.lockers.all(`${user} `)).map(({ id }) => id));
    await this.badges.remove(user);
  }

  private async lock(user: string, badge: string) {
    const [shelf, tables] = [this.everyone.within(user), this.tablesOf(user)];
    const rows = await Promise.all(tables.map(({ table }) => table.all()));
    const items = shelf.names().map((name): [string, unknown] => [name, shelf.get(name)]);
    if (items.length + rows.flat().length === 0) return;
    const secret = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
    const plain = new TextEncoder().encode(
      JSON.stringify({ items, tables: rows } satisfies Belongings),
    );
    const id = `${user} ${Date.now()} ${crypto.getRandomValues(new Uint32Array(1))}`;
    await this.lockers.put([
      {
        id,
        sealedSecret: sealToBadge(badge, secret),
        ciphertext: gcm(secret, NONCE).encrypt(plain),
      },
    ]);
    // She may have signed in again meanwhile, in another tab.
    if (user === this.signedIn()) return void (await this.lockers.remove(id));
    for (const [name] of items) shelf.remove(name);
    for (const [i, { table, keyOf }] of tables.entries())
      await table.remove(...rows[i]!.map(keyOf));
  }

  /** What is in place is newer. */
  private async putBack(user: string, { items, tables }: Belongings) {
    for (const [i, { table, keyOf }] of this.tablesOf(user).entries()) {
      const present = new Set((await table.all()).map(keyOf));
      await table.put((tables[i] ?? []).filter((row) => !present.has(keyOf(row))));
    }
    const shelf = this.everyone.within(user);
    for (const [name, value] of items)
      if (shelf.get(name) === undefined && !shelf.put(name, value))
        throw new Error("The shelf is full.");
  }

  private tablesOf(user: string) {
    return TABLES.map(([name, key]) => ({
      table: this.tableOf<Row>(`harbor/${user}${name}`, key),
      keyOf: (row: Row) => row[key]!,
    }));
  }
}
