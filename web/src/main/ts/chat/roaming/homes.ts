/** Which of a venue's active home servers a page uses, and which it keeps ready. */

/** Between looks at the other home servers. Each page waits up to as long again. */
const LOOK_GAP_MILLIS = 120_000;
/** A crowd that has just moved is not to sign in elsewhere all at once. */
const FIRST_LOOK_MILLIS_PER_USER = 5;
/** A page at another origin pays a preflight for each send, so it leaves only a server this full. */
const CROWD = 500;

/** Those who share a first choice are spread over the second, and so on. */
export function inOrderFor<T>(badge: number, homes: readonly T[]): T[] {
  const [left, ordered] = [[...homes], [] as T[]];
  for (let rest = badge; left.length > 0; rest = Math.floor(rest / (left.length + 1)))
    ordered.push(...left.splice(rest % left.length, 1));
  return ordered;
}

export interface Condition {
  name?: string;
  fitness?: number;
}

interface Home extends Condition {
  users: number;
  homes?: string[];
}

export interface Spare {
  address: string;
  /** Whether the page belongs there, and is to move now. */
  isDue: boolean;
}

export class Homes {
  private order: string[] = [];
  private found: string | undefined;
  private wait = { since: 0, millis: 0 };

  constructor(
    private readonly badge: number,
    private readonly conditionAt: (address: string) => Promise<Condition>,
  ) {}

  /** Where the page goes first if its host fails. Undefined unless that is one of several homes. */
  get spare(): string | undefined {
    return this.found;
  }

  has(address: string): boolean {
    return this.order.includes(address);
  }

  /** @param usable the addresses that the page may call */
  arrive(address: string, host: Home, usable: string[]) {
    this.order = inOrderFor(this.badge, host.homes ?? []).filter((each) => usable.includes(each));
    this.found = this.order.find((each) => each !== address);
    const millis = Math.min(LOOK_GAP_MILLIS, host.users * FIRST_LOOK_MILLIS_PER_USER);
    this.wait = { since: Date.now(), millis: millis * Math.random() };
  }

  /** When it is time, finds the first other home server that is as fit as the one in use. */
  async look(host: Home): Promise<Spare | undefined> {
    if (Math.abs(Date.now() - this.wait.since) < this.wait.millis) return undefined;
    this.wait = { since: Date.now(), millis: LOOK_GAP_MILLIS * (1 + Math.random()) };

    // The page's origin may be a name for all of them, so its host is known only by its answer.
    let isDue = host.users > CROWD;
    for (const address of this.order) {
      const { name, fitness = 0 } = await this.conditionAt(address);
      if (name === host.name) isDue = false;
      else if (name !== undefined && fitness >= (host.fitness ?? 0)) {
        this.found = address;
        return { address, isDue };
      }
    }
    return undefined;
  }
}
