import { batch, signal } from "@preact/signals";
import { t } from "../../common/i18n";
import { type Attachment, contentWith } from "../files/attachment";
import { Refusal } from "../../common/api";
import { isDecision } from "../stage/chairs";
import type { Named } from "../text/names";
import { type RoomEvent, SEALED } from "./events";
import {
  BEHIND,
  isFinal,
  notStored,
  pauseAfter,
  Rejected,
  roomPath,
  SEEN,
  type Request,
} from "./requests";
import type { Shelf } from "./Shelf";
import { isUnavailable, type Table } from "./Table";

// What a reply answers may be lost for good, and no node can tell that from a split. So in the end
// the text goes without it, unless its writer has said otherwise.
/** For a reply that holds up all that is written later. */
export const TARGET_PATIENCE_MILLIS = 60_000;
/** For one that holds up nothing. */
export const ASIDE_PATIENCE_MILLIS = 15 * 60_000;

/** A request ends sooner than this, so the tab that began such a try is gone. */
const TRY_MILLIS_MAX = 60_000;
const ASKED_WAIT_MILLIS_MAX = 4_000;

export type Deed =
  | {
      kind: "post";
      text: string;
      replyTo?: string;
      file?: Attachment;
      /** Those who were chosen from the list of names. */
      picked?: Named[];
      /** All whom it mentions. They are looked up as it is sent, when a host can name the members. */
      mentioned?: string[];
    }
  | { kind: "edit"; text: string; target: string }
  | { kind: "react"; key: string; target: string }
  | { kind: "redact"; target: string };

export interface Objection {
  errcode: string;
  error: string;
  verdict?: string;
}

const cancelled = (): Objection => ({ errcode: "M_FORBIDDEN", error: t("It was stopped.") });

export interface Outgoing {
  /** The transaction id. These sort in the order of writing. */
  id: string;
  room: string;
  time: number;
  deed: Deed;
  /** The state events that let the user write it. A host that lacks one cannot refuse for good. */
  seen?: string[];
  /** Whether this browser is to encrypt it. It is settled as it is written, so no host has a say. */
  isSealed?: true;
  /** The time in the order of the last event that the user had seen. */
  after?: number;
  /** For a reply or a decision whose place is kept while later entries go ahead: since when. */
  asideSince?: number;
  /** What the writer of a reply wants done if no node has its target. */
  quote?: "keep" | "drop";
  /** Set once the user has asked to stop, until no tab's try can send it any more. */
  isStopping?: boolean;
  /** Until it is known to be on the disk. It is neither shown nor sent before. */
  tentative?: boolean;
  refusal?: Objection;
  /** Set if it was refused only after it was signed. Hosts pass it on, and the verdict can change. */
  isSigned?: boolean;
  /** Set once the user has asked to try again. */
  isRetried?: boolean;
  /** Set once the node has it. It is then only waiting to be seen in a sync. */
  eventId?: string;
}

/** An entry that was refused leaves its id, since a killed browser may find it on the shelf again. */
export type Kept = Outgoing | { id: string; discarded: true };

/** On the shelf while a tab has a request under way for an entry. */
interface Try {
  key: string;
  entry: string;
  began: number;
}

/** Whatever signs entries in this browser: see `Signer`. */
export interface EntrySigner {
  noteSeen(room: string, time: number): void;
  keepPlace(id: string, room: string): Promise<void>;
  log: {
    nameOf(eventId: string): string | undefined;
    bar(id: string): Promise<boolean>;
    unbar(id: string): Promise<void>;
  };
}

interface Options {
  signer?: EntrySigner;
  /** The shelf is what tabs share and work from, but only this is sure to be on the disk. */
  durable?: Table<Kept>;
  /** Whether another node may take what this one has no room for. */
  roams?: boolean;
  sealsIn?(room: string): boolean;
  /** The entry stays until this has succeeded. */
  onFileSent?(file: Attachment, eventId: string): Promise<void>;
  mentionedIn?(room: string, text: string, picked?: Named[]): Promise<string[]>;
}

/**
 * What the user has written and the node has not yet taken.
 *
 * Each entry is stored before it is sent, under a key of its own, so tabs cannot overwrite each
 * other. Tabs need no lock either: each sends a room's oldest entry until the node answers, and the
 * node takes a transaction id only once, as does the `Signer` of a browser that has its own key. A
 * refused entry holds up those behind it, to keep the order. What a node refuses only because it
 * lacks something is not refused: it is tried again, there and at the next.
 */
export class Outbox {
  readonly entries = signal<readonly Outgoing[]>([]);
  /** The queues whose oldest entry has been tried, and will be again. */
  readonly delayed = signal<ReadonlySet<string>>(new Set());
  /** For the entries that are still being tried, why the node did not take each the last time. */
  readonly obstacles = signal<ReadonlyMap<string, Objection>>(new Map());
  private readonly taken = new Map<string, Outgoing>();
  /** Those that the history shows already. */
  private readonly leaving = new Set<string>();
  private readonly sending = new Set<string>();
  private readonly tab = crypto.getRandomValues(new Uint32Array(2)).join("-");
  /** The targets that a node was found to lack. */
  private readonly missed = new Set<string>();
  /** For each room whose oldest entry is slowed, the kind of that entry. */
  private readonly slowed = new Map<string, Deed["kind"]>();
  /** For the targets of replies, since when no node has taken an answer to each. */
  private readonly missingSince = new Map<string, number>();
  /** The last write to the durable table. They take turns, so that they land in order. */
  private writing: Promise<unknown>;
  private isRestored = false;
  private stopped = false;

  constructor(
    private readonly shelf: Shelf,
    private readonly request: Request,
    private readonly options: Options = {},
  ) {
    this.writing = this.restore();
  }

  /** False if the browser could not store it. It is then not sent either. */
  async add(room: string, deed: Deed, seen?: string[], after?: number): Promise<boolean> {
    const waiting = [...this.taken.values(), ...this.stored()].filter((it) => it.room === room);
    // Of ballots and marks the last counts, so a reaction adds nothing only right after its twin.
    const rivals = deed.kind === "react" ? waiting.slice(-1) : waiting;
    if (rivals.some((each) => repeats(deed, each))) return true;
    const time = Date.now();
    // The clock may stand still, or be set back.
    const last = [this.stored().pop(), this.entries.value.slice(-1)[0]];
    const turn = Math.max(time, ...last.map((entry) => parseInt(entry?.id ?? "0") + 1));
    const id = `${String(turn).padStart(15, "0")}-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
    const entry: Outgoing = { id, room, time, deed, seen, after, tentative: true };
    if (deed.kind !== "redact" && this.options.sealsIn?.(room)) entry.isSealed = true;
    // At once, since a page that is closed now would not see the durable write through.
    if (!this.shelf.put(id, entry)) return false;
    return this.inTurn(async () => {
      const stored = await this.confirm(entry);
      if (!stored) this.shelf.remove(id);
      this.reload();
      return stored;
    });
  }

  retry(id: string) {
    // The bar goes first, or the next try could meet it.
    const resume = () => {
      // The wait for a reply's target begins anew.
      const { deed, asideSince: before } = this.shelf.get<Outgoing>(id) ?? {};
      if (deed?.kind === "post") this.missingSince.delete(deed.replyTo ?? "");
      const asideSince = before === undefined ? undefined : Date.now();
      this.amend(id, { refusal: undefined, isStopping: undefined, isRetried: true, asideSince });
      this.reload();
    };
    if (this.options.signer) void this.options.signer.log.unbar(id).then(resume, resume);
    else resume();
  }

  /** Takes the obstacle that an entry keeps meeting for a refusal, once no try may send it. */
  giveUp(id: string) {
    const obstacle = this.obstacles.value.get(id);
    this.amend(id, { isStopping: true });
    this.reload();
    if (obstacle && !this.isBeingTried(id))
      void this.refuse(id, obstacle).then(() => this.reload());
  }

  /** True also while it has yet to read the disk. */
  mayHold(test: (deed: Deed) => boolean): boolean {
    return !this.isRestored || this.stored().some(({ deed }) => test(deed));
  }

  /** Whether `cancel` may succeed. Without a signer, a try that got no answer may have sent it. */
  mayCancel(entry: Outgoing): boolean {
    const first = this.stored().find((each) => this.queueOf(each) === this.queueOf(entry));
    const isUntried = first !== undefined && first.id < entry.id && !this.isBeingTried(entry.id);
    return !entry.eventId && (this.options.signer !== undefined || isUntried);
  }

  /** Takes back what is still on its way. False if it is too late, since a node may have it. */
  async cancel(id: string): Promise<boolean> {
    const entry = this.shelf.get<Outgoing>(id);
    if (!entry || !this.mayCancel(entry) || !(await this.refuse(id, cancelled()))) return false;
    this.discard(id);
    return true;
  }

  /** Says whether a reply is to wait for its target however long that takes, or not at all. */
  decideQuote(id: string, quote: "keep" | "drop") {
    this.amend(id, { quote });
    this.reload();
  }

  /** Only what was refused can be dropped. That takes it back, unless it is signed. */
  discard(id: string) {
    const entry = this.shelf.get<Outgoing>(id);
    if (entry?.refusal) this.remove(entry);
    this.reload();
  }

  /** The event is in the history, so its entry is done with, even if the node's answer was lost. */
  echoed(event: RoomEvent) {
    const { signer } = this.options;
    // A hostile host could name an entry that was never signed, and so have it forgotten.
    const id = signer ? signer.log.nameOf(event.event_id) : event.unsigned.transaction_id;
    const entry = this.entries.value.find((each) => each.id === id);
    if (!entry) return;
    this.taken.delete(entry.id);
    if (fileOf(entry.deed)) void this.removeOnceFileKnows(entry, event.event_id);
    else this.remove(entry);
    this.reload();
  }

  /** Until then the entry is all that ties the file to its message. If this fails, it is sent again. */
  private async removeOnceFileKnows(entry: Outgoing, eventId: string) {
    this.leaving.add(entry.id);
    await this.tellFile(entry, eventId).then(
      () => this.remove(entry),
      () => {},
    );
    this.leaving.delete(entry.id);
    this.taken.delete(entry.id);
    this.reload();
  }

  private async tellFile({ deed }: Outgoing, eventId: string) {
    const file = fileOf(deed);
    if (file) await this.options.onFileSent?.(file, eventId);
  }

  /**
   * Entries of one queue are sent in order. Each room has one. A reaction, an edit or a deletion
   * whose target a node lacks waits in that target's, so that it holds up no message. An entry whose
   * place is kept waits alone. Reactions and deletions pass a slowed entry of another kind, in a queue
   * for their own.
   */
  queueOf({ id, room, deed, asideSince }: Outgoing): string {
    if (asideSince !== undefined) return id;
    if (deed.kind === "post") return room;
    if (this.missed.has(deed.target) && !this.keepsPlace(deed)) return deed.target;
    const passes = deed.kind !== "edit" && (this.slowed.get(room) ?? deed.kind) !== deed.kind;
    return passes ? `${room} ${deed.kind}` : room;
  }

  /** Whether it means something else once it is ordered after what was written later. */
  private keepsPlace(deed: Deed): boolean {
    if (!this.options.signer) return false;
    return deed.kind === "post" ? !!deed.replyTo : deed.kind === "react" && isDecision(deed.key);
  }

  /** What the node has taken so far. A sync that is asked for after this call accounts for it. */
  accounted(): () => void {
    const ids = [...this.taken.keys()];
    return () => {
      if (ids.filter((id) => this.taken.delete(id)).length > 0) this.reload();
    };
  }

  /** Reads the storage, which another tab may have changed, and sends what is there. */
  reload() {
    const stored = this.stored().filter(({ id }) => !this.taken.has(id));
    this.entries.value = [
      ...this.taken.values(),
      ...stored.filter((entry) => !entry.tentative || entry.refusal),
    ].filter(({ id }) => !this.leaving.has(id));
    if (!this.isRestored) return;
    for (const queue of stored.map((entry) => this.queueOf(entry)))
      if (!this.sending.has(queue)) void this.drain(queue);
  }

  stop() {
    this.stopped = true;
  }

  /** A browser that was killed finds its shelf as it was a minute or more before. */
  private async restore() {
    const kept = await this.options.durable?.all().catch(() => undefined);
    for (const entry of kept ?? []) {
      if ("discarded" in entry) this.shelf.remove(entry.id);
      else this.shelf.put(entry.id, entry);
    }
    this.isRestored = true;
    this.reload();
  }

  private stored(): Outgoing[] {
    return this.shelf.all<Outgoing | Try>().filter((each) => "deed" in each);
  }

  private triesOf(id: string): Try[] {
    return this.shelf.all<Try>().filter(({ entry }) => entry === id);
  }

  private isBeingTried(id: string): boolean {
    return this.triesOf(id).some(({ began }) => Math.abs(Date.now() - began) < TRY_MILLIS_MAX);
  }

  private async drain(queue: string) {
    this.sending.add(queue);
    for (let failures = 0; !this.stopped;) {
      const entry = this.stored().find((each) => this.queueOf(each) === queue);
      if (!entry || entry.refusal) break;
      if (entry.isStopping && this.isBeingTried(entry.id)) {
        await pauseAfter(undefined, failures++);
        continue;
      }
      try {
        if (entry.tentative) {
          // Whichever tab wrote it may be gone, or may take it back in its turn.
          if (await this.inTurn(() => this.confirm(entry))) continue;
          throw notStored();
        }
        const { event_id } = await this.try(entry);
        await this.tellFile(entry, event_id);
        if (this.shelf.get(entry.id)) this.taken.set(entry.id, { ...entry, eventId: event_id });
        this.remove(entry);
        failures = 0;
      } catch (failure) {
        const hasLeftQueue = await this.meet(failure, entry, queue);
        failures = hasLeftQueue ? 0 : failures + 1;
        this.show(queue, failures > 0);
        // Slow mode or a limit may be lifted long before its wait is over.
        const isLong = isSlowed(failure) && failure.retryAfterMillis! > ASKED_WAIT_MILLIS_MAX;
        if (failures > 0) await pauseAfter(isLong ? undefined : failure, failures);
        continue;
      }
      this.slowed.delete(queue);
      this.note(entry, undefined);
      this.show(queue, false);
    }
    this.slowed.delete(queue);
    this.show(queue, false);
    this.sending.delete(queue);
  }

  private async try(entry: Outgoing) {
    const key = `${entry.id}/${this.tab}`;
    this.shelf.put(key, { key, entry: entry.id, began: Date.now() } satisfies Try);
    try {
      return await this.put(entry);
    } finally {
      this.shelf.remove(key);
    }
  }

  /** Deals with a try that failed. Returns whether the entry is refused, or waits elsewhere now. */
  private async meet(failure: unknown, entry: Outgoing, queue: string): Promise<boolean> {
    const { id, room, deed } = entry;
    const isReply = deed.kind === "post" && deed.replyTo !== undefined;
    const lacksTarget = mayLackTarget(failure);
    const mayPass = this.mayPass(failure) || (isReply && lacksTarget);
    const obstacle = mayPass ? (failure as Refusal) : undefined;
    this.note(entry, obstacle);
    const isOver = obstacle
      ? this.shelf.get<Outgoing>(id)?.isStopping && !this.isBeingTried(id)
      : isFinal(failure);
    if (isOver) {
      const objection = objectionIn(failure as Refusal);
      if (failure instanceof Rejected)
        return this.amend(id, { refusal: objection, isSigned: true });
      return this.refuse(id, objection);
    }
    if (queue === room && isSlowed(failure)) this.slowed.set(room, deed.kind);
    if (!lacksTarget) return false;
    this.noteMissing(deed);
    const { signer } = this.options;
    if (!signer || !this.keepsPlace(deed) || queue === id) return this.queueOf(entry) !== queue;
    return signer.keepPlace(id, room).then(
      () => this.amend(id, { asideSince: Date.now() }),
      () => false,
    );
  }

  /** False if another tab has signed it meanwhile, so that it goes after all. */
  private async refuse(id: string, refusal: Objection): Promise<boolean> {
    const { signer } = this.options;
    return (!signer || (await signer.log.bar(id))) && this.amend(id, { refusal });
  }

  /** Whether a refusal tells only of this node, as it is now. */
  private mayPass(failure: unknown): boolean {
    if (!(failure instanceof Refusal)) return false;
    if (failure.errcode === "CHAT.HARBOR_STORAGE_FULL") return this.options.roams === true;
    return failure.status === 404 || failure.errcode === BEHIND || isSlowed(failure);
  }

  private noteMissing(deed: Deed) {
    if (deed.kind !== "post") this.missed.add(deed.target);
    else if (deed.replyTo && !this.missingSince.has(deed.replyTo))
      this.missingSince.set(deed.replyTo, Date.now());
  }

  private note({ id }: Outgoing, obstacle: Refusal | undefined) {
    const obstacles = new Map(this.obstacles.value);
    if (obstacle) obstacles.set(id, objectionIn(obstacle));
    else if (!obstacles.delete(id)) return;
    this.obstacles.value = obstacles;
  }

  private show(queue: string, delayed: boolean) {
    const queues = [...this.delayed.value].filter((each) => each !== queue);
    batch(() => {
      this.delayed.value = new Set(delayed ? [...queues, queue] : queues);
      this.reload();
    });
  }

  private amend(id: string, change: Partial<Outgoing>): boolean {
    const entry = this.shelf.get<Outgoing>(id);
    if (!entry) return true;
    if (!this.shelf.put(id, { ...entry, ...change })) return false;
    void this.inTurn(() => this.keep({ ...entry, ...change }));
    return true;
  }

  /**
   * If it comes back after a kill, it is sent again under its id, which makes no second event. One
   * that was ever refused could come back with its refusal, and so must not come back at all.
   */
  private remove({ id, refusal, isRetried }: Outgoing) {
    for (const { key } of this.triesOf(id)) this.shelf.remove(key);
    this.shelf.remove(id);
    const wasRefused = refusal || isRetried;
    void this.inTurn(
      async () => (wasRefused && (await this.keep({ id, discarded: true }))) || this.forget(id),
    );
  }

  private inTurn<T>(write: () => Promise<T>): Promise<T> {
    const result = this.writing.then(write);
    this.writing = result;
    return result;
  }

  /** Puts a tentative entry on the disk. False if there is no room. */
  private async confirm(entry: Outgoing): Promise<boolean> {
    const isTentative = () => this.shelf.get<Outgoing>(entry.id)?.tentative;
    const confirmed = { ...entry, tentative: undefined };
    if (isTentative() && !(await this.keep(confirmed))) return !isTentative();
    if (isTentative()) return this.shelf.put(entry.id, confirmed);
    if (!this.shelf.get(entry.id)) await this.forget(entry.id);
    return true;
  }

  /** A browser that has no IndexedDB must make do with the shelf. */
  private async keep(entry: Kept): Promise<boolean> {
    return this.options.durable?.put([entry]).then(() => true, isUnavailable) ?? true;
  }

  private async forget(id: string) {
    await this.options.durable?.remove(id).catch(() => {});
  }

  private async put(entry: Outgoing): Promise<{ event_id: string }> {
    const { id, room, seen, after = 0 } = entry;
    let { deed } = entry;
    if (deed.kind === "post" && this.options.mentionedIn)
      deed = { ...deed, mentioned: await this.options.mentionedIn(room, deed.text, deed.picked) };
    // Another tab may have written it, or this page before it was closed.
    this.options.signer?.noteSeen(room, after);
    const send = (deed: Deed) => {
      const { path, body } = requestOf(room, id, deed);
      return this.request<{ event_id: string }>("PUT", path, {
        ...body,
        [SEEN]: seen,
        ...(entry.isSealed && { [SEALED]: true }),
      });
    };
    try {
      const receipt = await send(deed);
      if (deed.kind === "post" && deed.replyTo) this.missingSince.delete(deed.replyTo);
      return receipt;
    } catch (failure) {
      if (deed.kind !== "post" || !deed.replyTo || !mayLackTarget(failure)) throw failure;
      if (!this.mayDropQuote(id, deed.replyTo)) throw failure;
      return send({ ...deed, replyTo: undefined });
    }
  }

  private mayDropQuote(id: string, target: string): boolean {
    const entry = this.shelf.get<Outgoing>(id);
    if (!entry || entry.isStopping) return false;
    if (entry.quote) return entry.quote === "drop";
    return (
      Date.now() - (this.missingSince.get(target) ?? Infinity) >= TARGET_PATIENCE_MILLIS &&
      Date.now() - (entry.asideSince ?? -Infinity) >= ASIDE_PATIENCE_MILLIS
    );
  }
}

/** What to PUT for a deed, with this transaction id. */
export function requestOf(room: string, id: string, deed: Deed): { path: string; body: object } {
  if (deed.kind === "redact") return { path: roomPath(room, "redact", deed.target, id), body: {} };
  const type = deed.kind === "react" ? "m.reaction" : "m.room.message";
  return { path: roomPath(room, "send", type, id), body: contentOf(deed) };
}

export const fileOf = (deed: Deed) => (deed.kind === "post" ? deed.file : undefined);

/** By a room's slow mode, or by the node's limit on each user. */
const isSlowed = (failure: unknown): failure is Refusal =>
  failure instanceof Refusal &&
  [403, 429].includes(failure.status) &&
  failure.retryAfterMillis !== undefined;

const repeats = (deed: Deed, queued: Outgoing) =>
  (deed.kind === "react" || deed.kind === "redact") &&
  !queued.refusal &&
  JSON.stringify(deed) === JSON.stringify(queued.deed);

/** A node that has lost its disk says that it is catching up, for as long as it is alone. */
const mayLackTarget = (failure: unknown) =>
  failure instanceof Refusal &&
  (failure.status === 404 || failure.errcode === "CHAT.HARBOR_CATCHING_UP");

const objectionIn = ({ errcode, message, verdict }: Refusal): Objection => ({
  errcode,
  error: message,
  verdict,
});

function contentOf(deed: Exclude<Deed, { kind: "redact" }>) {
  const text = (body: string) => ({ msgtype: "m.text", body });
  switch (deed.kind) {
    case "post":
      return {
        // A node takes what begins so for a copy of what is answered, and drops one such copy.
        ...text(deed.replyTo && /^> (\* )?<@/.test(deed.text) ? `> <@\n\n${deed.text}` : deed.text),
        ...(deed.file && contentWith(deed.file)),
        "m.relates_to": deed.replyTo && { "m.in_reply_to": { event_id: deed.replyTo } },
        ...(deed.mentioned?.length && { "m.mentions": { user_ids: deed.mentioned } }),
      };
    case "edit":
      return {
        ...text(""),
        "m.new_content": text(deed.text),
        "m.relates_to": { rel_type: "m.replace", event_id: deed.target },
      };
    case "react":
      return { "m.relates_to": { rel_type: "m.annotation", event_id: deed.target, key: deed.key } };
  }
}
