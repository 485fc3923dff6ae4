import { signal } from "@preact/signals";
import { allAt, type Choices, choose, laterIn, merged } from "./choices";
import type { Sync } from "./events";
import type { Request } from "./requests";
import type { Shelf } from "./Shelf";

const TYPE = "m.ignored_user_list";

/** The content of Matrix's ignore list. A stock client writes only `ignored_users`. */
interface Content {
  ignored_users?: Record<string, { name?: string } | null>;
  "chat.harbor.changed_at"?: number;
  "chat.harbor.times"?: Choices["times"];
}

const usersIn = (content: Content) => Object.keys(content.ignored_users ?? {});
const timeOf = (content: Content) => content["chat.harbor.changed_at"] ?? 0;

/** @param others those whom a list without a time for each person has left out on purpose */
const choicesIn = (content: Content, others: readonly string[] = []): Choices => ({
  chosen: usersIn(content),
  times: content["chat.harbor.times"] ?? allAt([...usersIn(content), ...others], timeOf(content)),
});

/**
 * The people whom the user has blocked. The list is kept in this browser, so that a block holds at
 * once and on any host, and is copied to the host, which then sends nothing of theirs. For each
 * person the latest choice wins. It never goes into the mesh.
 */
export class BlockList {
  private readonly own = signal<Content>({});
  private hosts: Content = {};

  constructor(
    private readonly user: string,
    private readonly request: Request,
    private readonly shelf: Shelf,
  ) {
    this.reload();
  }

  has(user: string): boolean {
    return this.own.value.ignored_users?.[user] !== undefined;
  }

  /** Each with the name that they had when they were blocked. */
  all(): [user: string, name: string][] {
    const listed = Object.entries(this.own.value.ignored_users ?? {});
    return listed.map(([user, entry]) => [user, String(entry?.name ?? user)]);
  }

  block(user: string, name: string) {
    this.change({ ...this.own.value.ignored_users, [user]: { name } });
  }

  unblock(user: string) {
    const { [user]: _, ...others } = this.own.value.ignored_users ?? {};
    this.change(others);
  }

  reload() {
    this.own.value = this.shelf.get("blocked") ?? {};
  }

  /** Returns whether the host has stopped hiding someone, whose messages must then be fetched. */
  apply(sync: Sync): boolean {
    const afresh = sync["chat.harbor.afresh"];
    const before = usersIn(this.hosts);
    const told = sync.account_data?.events.find(({ type }) => type === TYPE)?.content as
      Content | undefined;
    if (told || afresh) this.hosts = told ?? {};
    if (told && !timeOf(told)) {
      // A stock client's list has no time. Unless it has just been written, it may be the older.
      this.change({ ...told.ignored_users, ...(afresh && this.own.value.ignored_users) });
    } else this.merge();
    return !afresh && before.some((user) => !usersIn(this.hosts).includes(user));
  }

  private merge() {
    const own = choicesIn(this.own.value, usersIn(this.hosts));
    const hosts = choicesIn(this.hosts, own.chosen);
    if (laterIn(hosts, own).length > 0) {
      const names = { ...this.hosts.ignored_users, ...this.own.value.ignored_users };
      this.keep(merged(own, hosts), names, Math.max(timeOf(this.hosts), timeOf(this.own.value)));
    }
    if (laterIn(own, hosts).length > 0) this.upload();
  }

  private change(users: Content["ignored_users"] = {}) {
    const time = Math.max(Date.now(), timeOf(this.own.value) + 1);
    this.keep(choose(choicesIn(this.own.value), Object.keys(users), time), users, time);
    this.upload();
  }

  private keep({ chosen, times }: Choices, names: Content["ignored_users"], time: number) {
    const content: Content = {
      ignored_users: Object.fromEntries(chosen.map((user) => [user, names?.[user] ?? {}])),
      "chat.harbor.changed_at": time,
      "chat.harbor.times": times,
    };
    this.own.value = content;
    this.shelf.put("blocked", content);
  }

  /** If it fails, the next sync finds the host behind, and it is tried again. */
  private upload() {
    const path = `/user/${encodeURIComponent(this.user)}/account_data/${TYPE}`;
    this.request("PUT", path, this.own.value).catch(() => {});
  }
}
