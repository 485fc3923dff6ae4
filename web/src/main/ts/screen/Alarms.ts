import { type Standing, Undone } from "./Undone";

/** One host's word on an urgent announcement. See docs/stage.md. */
export interface Alarm {
  /** Its messages. Two words that share one are of the same announcement. */
  wordings: string[];
  /** The last write to its register. */
  pin: string;
  order: string;
  /** The rest is there only while it runs. */
  wording?: string;
  body?: string;
  edit?: string;
  edit_order?: string;
}

const idsOf = ({ pin, wording, edit }: Alarm) => [pin, wording ?? [], edit ?? []].flat();
const editOf = ({ edit_order = "" }: Alarm) => edit_order;
const latestOf = (alarm: Alarm) => [alarm.order, editOf(alarm)].sort()[1]!;
const isSame = (one: Alarm, other: Alarm) => one.wordings.some((id) => other.wordings.includes(id));

/** What a host would say that held the events behind both. */
function merged(kept: Alarm, told: Alarm): Alarm {
  const last =
    told.order > kept.order || (told.order === kept.order && !told.wording) ? told : kept;
  if (!kept.wording || !told.wording) return last;
  const words = kept.wording === told.wording || latestOf(told) > latestOf(kept) ? told : kept;
  return { ...words, pin: last.pin, order: last.order };
}

/**
 * The urgent announcements, by all that any host has said. Those that have ended are kept, so that a
 * host which is behind can neither end one, nor bring it or its earlier words back.
 */
export class Alarms {
  private kept: Alarm[] = [];
  /** By wording, the word with its latest edit. It outlasts an end, since that wording can be raised again. */
  private readonly edits = new Map<string, Alarm>();
  private readonly undone = new Undone();
  /** By host, so that one which is asked rarely gets its turn. */
  private readonly doubts = new Map<string, string[]>();

  get running(): Alarm[] {
    return this.kept.filter((each) => each.wording && !this.isVoid(each));
  }

  /** The events to ask that host about, the most needed first. */
  idsFor(host: string): string[] {
    const grounds = [...this.running, ...this.kept.slice().reverse()].flatMap(idsOf);
    return [...(this.doubts.get(host) ?? []), ...grounds];
  }

  take(host: string, told: Alarm[], standing: Standing) {
    this.undone.take(standing);
    this.doubts.set(host, this.undone.doubtsOn(told.flatMap(idsOf)));
    for (const each of told.map((it) => this.withLatestEdit(it))) {
      if (this.isVoid(each)) continue;
      const same = this.kept.filter((kept) => isSame(kept, each));
      const hasDeletedEdit = this.undone.has(each.edit ?? "");
      if (hasDeletedEdit && same.some(({ order }) => each.order <= order)) continue;
      const knowsBetter = (kept: Alarm) =>
        idsOf(kept).every(standing.holds) &&
        (each.order >= kept.order || this.undone.has(kept.pin));
      const word = same.reduce((all, kept) => (knowsBetter(kept) ? all : merged(kept, all)), each);
      const wordings = [...new Set([each, ...same].flatMap((it) => it.wordings))];
      this.kept = [...this.kept.filter((kept) => !same.includes(kept)), { ...word, wordings }];
    }
    this.kept.sort((a, b) => (a.order < b.order ? -1 : 1));
  }

  /** Those of which a host holds all, and says nothing: their room is the announcements no more. */
  dropUntold(told: Alarm[], { holds }: Standing) {
    this.kept = this.kept.filter(
      (kept) =>
        !kept.wording || !idsOf(kept).every(holds) || told.some((each) => isSame(each, kept)),
    );
  }

  private withLatestEdit(told: Alarm): Alarm {
    if (!told.wording) return told;
    const known = this.edits.get(told.wording);
    if (known && editOf(known) > editOf(told) && !this.undone.has(known.edit!))
      return { ...told, body: known.body, edit: known.edit, edit_order: known.edit_order };
    if (!this.undone.has(told.edit ?? "")) this.edits.set(told.wording, told);
    return told;
  }

  private isVoid({ pin, wording = pin }: Alarm) {
    return this.undone.has(pin) || this.undone.has(wording);
  }
}
