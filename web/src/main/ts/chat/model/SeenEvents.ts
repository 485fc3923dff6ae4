import { firstFrom, orderOf, type RoomEvent } from "./events";
import { pause } from "./requests";
import type { Shelf } from "./Shelf";
import type { Table } from "./Table";

/** Of one sender, in one visit to a host. Each stands for those before it on its device. */
const EVENTS_MAX = 200;
/** As many as an attendee's cut usually has. */
const TIPS_MAX = 125;
/** The latest of a room, so that the outbox keeps its share of the browser's storage. */
const SAVED_TIPS_MAX = 300;
/** A busy room's tips go to the disk no more often. */
const SAVE_GAP_MILLIS = 500;

/** After the id of a tip that is talk. A cut has a list of its own for those. */
export const TALK_MARK = ".talk";

type Counts = (id: string, isAction: boolean) => boolean;

/** A tip of one page, for other tabs and for after a reload. */
type SavedTip = [
  time: number,
  id: string,
  sender: string,
  page: number,
  isAction: boolean,
  isTalk?: boolean,
];

export interface SavedTips {
  room: string;
  tips: SavedTip[];
}

/** A browser that is killed loses the last minute of its shelf, but nothing of a table. */
interface Durable {
  room: string;
  table: Table<SavedTips>;
  counts(id: string): boolean;
}

interface Seen {
  id: string;
  order: string;
  previous?: string;
  /** Whether it is done to another user, so that a ban from the venue leaves it standing. */
  isAction: boolean;
  isTalk?: boolean;
}

/**
 * What the page has shown of each sender in a room, so that a ban, kick or demotion can keep it.
 *
 * A cut keeps its tips and the events before them in their chains. The browser cannot check a
 * chain, and a hostile host could show a made-up event that seems to continue a true one. So only an
 * event from the same visit to a host may stand for another.
 */
export class SeenEvents {
  /** For each sender and visit, in order. */
  private readonly bySender = new Map<string, Map<number, Seen[]>>();
  private readonly page = crypto.getRandomValues(new Uint32Array(1))[0]!;
  /** Ends when the tips may next be saved. */
  private rest: Promise<unknown>;
  private isUnsaved = false;

  constructor(
    private readonly shelf: Shelf,
    private readonly durable?: Durable,
  ) {
    this.rest = this.restore().catch(() => {});
  }

  note(event: RoomEvent, visit: number) {
    const visits = this.bySender.get(event.sender) ?? new Map<number, Seen[]>();
    const [id, order, seen] = [event.event_id, orderOf(event), visits.get(visit) ?? []];
    const at = firstFrom(seen, order, (each) => each.order);
    const previous = event.unsigned["chat.harbor.previous"];
    if (seen[at]?.order !== order)
      seen.splice(at, 0, {
        id,
        order,
        previous,
        isAction: isAction(event),
        isTalk: event.unsigned["chat.harbor.talk"],
      });
    if (seen.length > EVENTS_MAX) seen.splice(leastNeeded(seen), 1);
    this.bySender.set(event.sender, visits.set(visit, seen));
    this.saveSoon();
  }

  /** The capped events that a cut must name so as to keep all those that count. */
  tipsOf(sender: string, counts: Counts): string[] {
    const saved = this.savedByOthers().filter(
      ([, id, each, , isAction]) => each === sender && counts(id, isAction),
    );
    const own = this.ownTipsOf(sender, counts).map(({ id, isTalk }) => marked(id, isTalk));
    return capped([...own, ...saved.reverse().map(([, id, , , , isTalk]) => marked(id, isTalk))]);
  }

  /** Replaces what this page has saved before. The tips of other pages stay. */
  save(counts: (id: string) => boolean): SavedTip[] {
    const tips = this.savedByOthers().filter(([, id]) => counts(id));
    for (const sender of this.bySender.keys()) {
      const actions = this.ownTipsOf(sender, (id, isAction) => isAction && counts(id));
      for (const { id, order, isAction, isTalk } of [...this.ownTipsOf(sender, counts), ...actions])
        tips.push([timeOf(order), id, sender, this.page, isAction, isTalk]);
    }
    return this.share(tips);
  }

  private share(tips: SavedTip[]): SavedTip[] {
    // Where two pages have one tip, the other's stays: this page drops its own for a later one.
    const distinct = [...new Map(tips.reverse().map((tip) => [tip[1], tip])).values()];
    const latest = distinct.sort(([a], [b]) => a - b).slice(-SAVED_TIPS_MAX);
    this.shelf.put("seen tips", latest);
    return latest;
  }

  private saveSoon() {
    if (!this.durable || this.isUnsaved) return;
    const { room, table, counts } = this.durable;
    this.isUnsaved = true;
    this.rest = this.rest.then(async () => {
      this.isUnsaved = false;
      await table.put([{ room, tips: this.save(counts) }]).catch(() => {});
      await pause(SAVE_GAP_MILLIS);
    });
  }

  private async restore() {
    const [kept] = (await this.durable?.table.all(this.durable.room)) ?? [];
    if (kept) this.share([...this.savedByOthers(), ...kept.tips]);
  }

  private savedByOthers(): SavedTip[] {
    const saved = this.shelf.get<SavedTip[]>("seen tips") ?? [];
    return saved.filter(([, , , page]) => page !== this.page);
  }

  private ownTipsOf(sender: string, counts: Counts): Seen[] {
    const tips: { tip: Seen; turn: number }[] = [];
    for (const seen of this.bySender.get(sender)?.values() ?? []) {
      const kept = new Set<string | undefined>();
      let turn = 0;
      for (const each of [...seen].reverse()) {
        if (!kept.has(each.id) && !counts(each.id, each.isAction)) continue;
        if (!kept.has(each.id)) tips.push({ tip: each, turn: turn++ });
        kept.add(each.previous);
      }
    }
    return tips.sort((a, b) => a.turn - b.turn).map(({ tip }) => tip);
  }
}

const marked = (id: string, isTalk?: boolean) => (isTalk ? id + TALK_MARK : id);

/** One that a later event stands for, if there is one. An action is needed while it is the last. */
function leastNeeded(seen: Seen[]): number {
  const continued = new Set(seen.map((each) => each.previous));
  const at = seen.findIndex((each) => !each.isAction && continued.has(each.id));
  return at >= 0
    ? at
    : Math.max(
        0,
        seen.findIndex((each) => !each.isAction),
      );
}

/** An order key begins with the time. */
export const timeOf = (order: string) => parseInt(order.slice(0, 16), 16);

/** As many of these tips as a cut may be asked to name. */
export const capped = (tips: string[]) => [...new Set(tips)].slice(0, TIPS_MAX);

function isAction({ type, sender, state_key, redacts, event_id }: RoomEvent): boolean {
  // An id ends in its author's number.
  if (redacts) return redacts.slice(-4) !== event_id.slice(-4);
  if (type === "m.room.member") return state_key !== sender;
  return type === "m.room.power_levels" || type === "m.room.join_rules";
}
