import { computed, signal } from "@preact/signals";
import { BADGE_NUMBER } from "../text/names";
import { isBlank } from "../text/scripts";
import type { Membership, StateEvent } from "./events";
import { isFinal, pause, pauseAfter, roomPath, type Request } from "./requests";

export interface Member {
  user: string;
  /** The node adds the badge's number to a name that could be taken for another's. */
  name: string;
  /** Whether the badge is an organiser's. */
  staff?: boolean;
  /** Whether the badge came by the poster. */
  visitor?: boolean;
  membership: Membership;
  /** Whether the user reads the room without having signed a join. */
  follows?: boolean;
}

/** `u17`, for `@u17:harbor`. */
export const badgeOf = (user: string) => user.slice(1).split(":")[0]!;

/** The venue's own badges make the official rooms, and so are in them, but are nobody. */
export const isVenueItself = (user = "") => /^@u(0|655\d\d):/.test(user);

const TRIES_MAX = 5;
/** A crowd's list is megabytes, so it may lack its newcomers for this long. */
const RELOAD_MILLIS = 60_000;
/** The pages that are read again after a gap name most of those on the screen by then. */
const REREADING_MILLIS = 1_000;

/**
 * A room's members, as far as they are loaded. Syncs and pages bring those whom they name, and
 * syncs bring every change but a crowd's newcomers. The rest are a megabyte in a large room, and
 * wait until they are needed.
 */
export class Roll {
  private readonly current = signal<ReadonlyMap<string, StateEvent>>(new Map());
  // From before the last whole state. Their messages may still be on the screen.
  private readonly former = signal<ReadonlyMap<string, StateEvent>>(new Map());
  private readonly named = computed(() =>
    membersIn(new Map([...this.former.value, ...this.current.value]), this.listedName),
  );
  /** Since the last whole state. */
  private readonly askedFor = new Set<string>();
  /** Counts whole states. Each voids the answers that are on their way. */
  private readonly edition = signal(0);
  private loadedEdition = -1;
  private wholeEdition = -1;
  private loadedAt = 0;
  private lacksNewcomers = false;
  private loadingAll = Promise.resolve();

  /** Those who are known to have a membership of any kind, by user. */
  readonly members = computed<ReadonlyMap<string, Member>>(
    () => new Map([...this.named.value].filter(([user]) => this.current.value.has(user))),
  );

  constructor(
    readonly room: string,
    private readonly request: Request,
    private readonly listedName = (_user: string, given: string) => given,
  ) {}

  apply(events: StateEvent[], whole: boolean) {
    const held = this.current.peek();
    if (whole) {
      this.former.value = new Map([...this.former.peek(), ...held]);
      this.askedFor.clear();
      this.edition.value++;
    } else if (events.every((event) => saysTheSame(event, held.get(event.state_key!)))) return;
    this.current.value = new Map([...(whole ? [] : held), ...byUser(events)]);
  }

  /** From an answer that a sync may have overtaken, so it replaces nothing. */
  fill(events: StateEvent[]) {
    const unknown = events.filter((event) => !this.current.peek().has(event.state_key!));
    this.apply(unknown, false);
  }

  eventsOf(users: string[]): StateEvent[] {
    return [...new Set(users)].flatMap((user) => this.current.peek().get(user) ?? []);
  }

  /**
   * Asks for an unknown one, as in a search result, and gives the badge's number meanwhile. It asks
   * too for one from before the last whole state, whose name may have changed or been withdrawn.
   */
  nameOf(user: string): string {
    const name = this.named.value.get(user)?.name;
    if (!this.current.peek().has(user) && this.edition.peek() > 0 && !this.askedFor.has(user)) {
      this.askedFor.add(user);
      void (name === undefined ? this.loadOne(user) : this.recheck(user, name));
    }
    return name ?? this.listedName(user, badgeOf(user));
  }

  /** Whoever is not known to be in the room is taken to have left it. */
  memberOf(user: string): Member {
    const name = this.nameOf(user);
    return (
      this.members.value.get(user) ?? {
        user,
        name,
        staff: this.isStaff(user),
        ...(this.isVisitor(user) && { visitor: true }),
        membership: "leave",
      }
    );
  }

  isStaff(user: string): boolean {
    return this.named.value.get(user)?.staff === true;
  }

  isVisitor(user: string): boolean {
    return this.named.value.get(user)?.visitor === true;
  }

  noteNewcomers() {
    this.lacksNewcomers = true;
  }

  /** Whether it has everyone whom the node does. */
  get isWhole(): boolean {
    return this.wholeEdition === this.edition.peek() && !this.lacksNewcomers;
  }

  /** In an effect, this keeps everyone loaded. */
  loadAll(): Promise<void> {
    const edition = this.edition.value;
    const isOld = this.lacksNewcomers && Math.abs(Date.now() - this.loadedAt) > RELOAD_MILLIS;
    if (this.loadedEdition === edition && !isOld) return this.loadingAll;
    [this.loadedEdition, this.loadedAt, this.lacksNewcomers] = [edition, Date.now(), false];
    this.wholeEdition = -1;
    return (this.loadingAll = this.load("").then((loaded) => {
      if (loaded) this.wholeEdition = edition;
      else if (this.loadedEdition === edition) this.loadedEdition = -1;
    }));
  }

  private loadOne(user: string): Promise<boolean> {
    return this.load(`?chat.harbor.user=${encodeURIComponent(user)}`);
  }

  /** A host may only lack the user's join. But a revocation can take the join and the name. */
  private async recheck(user: string, name: string) {
    const isKnown = () => this.current.peek().has(user);
    await pause(REREADING_MILLIS);
    if (isKnown() || !(await this.loadOne(user)) || isKnown()) return;
    const path = `/profile/${encodeURIComponent(user)}`;
    const profile = await this.request<{ displayname: string }>("GET", path).catch(() => {});
    if (!profile || [name, name.replace(BADGE_NUMBER, "")].includes(profile.displayname)) return;
    this.former.value = new Map([...this.former.peek()].filter(([each]) => each !== user));
  }

  private async load(query: string): Promise<boolean> {
    for (let failures = 0; failures < TRIES_MAX; failures++) {
      const edition = this.edition.peek();
      try {
        const path = roomPath(this.room, "members") + query;
        const { chunk } = await this.request<{ chunk: StateEvent[] }>("GET", path);
        if (edition === this.edition.peek()) {
          this.fill(chunk);
          return true;
        }
        // Whoever still wants everyone has asked again.
        if (!query) return false;
      } catch (failure) {
        if (isFinal(failure)) return false;
        await pauseAfter(failure, failures);
      }
    }
    return false;
  }
}

const byUser = (events: StateEvent[]) => events.map((event) => [event.state_key!, event] as const);

const saysTheSame = ({ content }: StateEvent, held: StateEvent | undefined) =>
  content.membership === held?.content.membership &&
  content.displayname === held?.content.displayname &&
  content["chat.harbor.follows"] === held?.content["chat.harbor.follows"] &&
  content["chat.harbor.visitor"] === held?.content["chat.harbor.visitor"] &&
  content["chat.harbor.staff"] === held?.content["chat.harbor.staff"];

function membersIn(
  events: Map<string, StateEvent>,
  listedName: (user: string, given: string) => string,
): ReadonlyMap<string, Member> {
  const members = [...events].map(([user, { content }]) => ({
    user,
    name: listedName(
      user,
      isBlank(String(content.displayname ?? "")) ? badgeOf(user) : String(content.displayname),
    ),
    staff: content["chat.harbor.staff"] === true,
    membership: content.membership as Membership,
    ...(content["chat.harbor.visitor"] === true && { visitor: true }),
    ...(content["chat.harbor.follows"] === true && { follows: true }),
  }));
  return new Map(members.map((member) => [member.user, member]));
}
