import { signal } from "@preact/signals";
import { allAt, type Choices, choose, laterIn, merged } from "./choices";
import type { Sync } from "./events";
import type { Request } from "./requests";
import type { Shelf } from "./Shelf";

const TYPE = "m.ignored_user_list";

/** The content of Matrix's ignore list. A stock client writes only `ignored_users`. */
interface Content {
  /** An earlier release kept names here, where no erasure finds them. */
  ignored_users?: Record<string, { name?: string } | null>;
  "chat.harbor.changed_at"?: number;
  "chat.harbor.times"?: Choices["times"];
}

const listOf = (users: readonly string[]) => Object.fromEntries(users.map((user) => [user, {}]));
const usersIn = (content: Content) => Object.keys(content.ignored_users ?? {});
const hasNames = (content: Content) =>
  Object.values(content.ignored_users ?? {}).some((entry) => entry?.name);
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

  all(): string[] {
    return usersIn(this.own.value);
  }

  block(user: string) {
    this.change([...this.all(), user]);
  }

  unblock(user: string) {
    this.change(this.all().filter((each) => each !== user));
  }

  reload() {
    const kept = (this.own.value = this.shelf.get("blocked") ?? {});
    if (hasNames(kept)) this.shelve({ ...kept, ignored_users: listOf(usersIn(kept)) });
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
      this.change([...usersIn(told), ...(afresh ? this.all() : [])]);
    } else this.merge();
    return !afresh && before.some((user) => !usersIn(this.hosts).includes(user));
  }

  private merge() {
    const own = choicesIn(this.own.value, usersIn(this.hosts));
    const hosts = choicesIn(this.hosts, own.chosen);
    if (laterIn(hosts, own).length > 0) {
      this.keep(merged(own, hosts), Math.max(timeOf(this.hosts), timeOf(this.own.value)));
    }
    if (laterIn(own, hosts).length > 0 || hasNames(this.hosts)) this.upload();
  }

  private change(users: string[]) {
    const time = Math.max(Date.now(), timeOf(this.own.value) + 1);
    this.keep(choose(choicesIn(this.own.value), [...new Set(users)], time), time);
    this.upload();
  }

  private keep({ chosen, times }: Choices, time: number) {
    this.shelve({
      ignored_users: listOf(chosen),
      "chat.harbor.changed_at": time,
      "chat.harbor.times": times,
    });
  }

  private shelve(content: Content) {
    this.own.value = content;
    this.shelf.put("blocked", content);
  }

  /** If it fails, the next sync finds the host behind, and it is tried again. */
  private upload() {
    const path = `/user/${encodeURIComponent(this.user)}/account_data/${TYPE}`;
    this.request("PUT", path, this.own.value).catch(() => {});
  }
}
