import { batch, signal } from "@preact/signals";
import { Refusal } from "../../common/api";
import type { RoomEvent } from "./events";
import {
  BEHIND,
  browserIsFull,
  isFinal,
  pauseAfter,
  roomPath,
  SEEN,
  type Request,
} from "./requests";
import type { Shelf } from "./Shelf";
import { isUnavailable, type Table } from "./Table";

/** What a reply answers may be lost for good, and all that is written later waits behind it. */
const TARGET_PATIENCE_MILLIS = 60_000;

export type Deed =
  | { kind: "post"; text: string; replyTo?: string }
  | { kind: "edit"; text: string; target: string }
  | { kind: "react"; key: string; target: string }
  | { kind: "redact"; target: string };

export interface Objection {
  errcode: string;
  error: string;
  verdict?: string;
}

export interface Outgoing {
  /** The transaction id. These sort in the order of writing. */
  id: string;
  room: string;
  time: number;
  deed: Deed;
  /** The state events that let the user write it. A host that lacks one cannot refuse for good. */
  seen?: string[];
  /** Until it is known to be on the disk. It is neither shown nor sent before. */
  tentative?: boolean;
  refusal?: Objection;
  /** Set once the node has it. It is then only waiting to be seen in a sync. */
  eventId?: string;
}

/** A discarded entry leaves its id, since a killed browser may find it on the shelf again. */
export type Kept = Outgoing | { id: string; discarded: true };

interface Options {
  /** The shelf is what tabs share and work from, but only this is sure to be on the disk. */
  durable?: Table<Kept>;
  /** The entry that an event came from, for when the node cannot say. */
  entryOf?: (eventId: string) => string | undefined;
  /** Whether another node may take what this one has no room for. */
  roams?: boolean;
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
  private readonly sending = new Set<string>();
  /** For the entries that a request is under way for, whether the user has given each up since. */
  private readonly underway = new Map<string, boolean>();
  /** The targets that a node was found to lack. */
  private readonly missed = new Set<string>();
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
  async add(room: string, deed: Deed, seen?: string[]): Promise<boolean> {
    const time = Date.now();
    // The clock may stand still, or be set back.
    const last = [this.shelf.all<Outgoing>().pop(), this.entries.value.slice(-1)[0]];
    const turn = Math.max(time, ...last.map((entry) => parseInt(entry?.id ?? "0") + 1));
    const id = `${String(turn).padStart(15, "0")}-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
    const entry: Outgoing = { id, room, time, deed, seen, tentative: true };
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
    this.amend(id, undefined);
    this.reload();
  }

  /** Takes the obstacle that an entry keeps meeting for a refusal, once no try of this tab may send it. */
  giveUp(id: string) {
    const obstacle = this.obstacles.value.get(id);
    if (this.underway.has(id)) this.underway.set(id, true);
    else if (obstacle) this.amend(id, obstacle);
    this.reload();
  }

  /** Only what was refused can be taken back: the node may have anything else already. */
  discard(id: string) {
    if (this.shelf.get<Outgoing>(id)?.refusal) {
      this.shelf.remove(id);
      void this.inTurn(async () => (await this.keep({ id, discarded: true })) || this.forget(id));
    }
    this.reload();
  }

  /** The event is in the history, so its entry is done with, even if the node's answer was lost. */
  echoed(event: RoomEvent) {
    const id = this.options.entryOf?.(event.event_id) ?? event.unsigned.transaction_id;
    if (!id || !this.entries.value.some((entry) => entry.id === id)) return;
    this.taken.delete(id);
    this.remove(id);
    this.reload();
  }

  /**
   * Entries of one queue are sent in order. Each room has one. A reaction, an edit or a deletion
   * whose target a node lacks waits in that target's, so that it holds up no message.
   */
  queueOf({ room, deed }: Outgoing): string {
    return deed.kind !== "post" && this.missed.has(deed.target) ? deed.target : room;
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
    const stored = this.shelf.all<Outgoing>().filter(({ id }) => !this.taken.has(id));
    this.entries.value = [
      ...this.taken.values(),
      ...stored.filter((entry) => !entry.tentative || entry.refusal),
    ];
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

  private async drain(queue: string) {
    this.sending.add(queue);
    for (let failures = 0; !this.stopped;) {
      const entry = this.shelf.all<Outgoing>().find((each) => this.queueOf(each) === queue);
      if (!entry || entry.refusal) break;
      try {
        if (entry.tentative) {
          // Whichever tab wrote it may be gone, or may take it back in its turn.
          if (await this.inTurn(() => this.confirm(entry))) continue;
          throw browserIsFull();
        }
        this.underway.set(entry.id, false);
        const { event_id } = await this.put(entry);
        this.underway.delete(entry.id);
        if (this.shelf.get(entry.id)) this.taken.set(entry.id, { ...entry, eventId: event_id });
        this.remove(entry.id);
        failures = 0;
      } catch (failure) {
        const obstacle = this.mayPass(failure) ? failure : undefined;
        const isOver = !obstacle || this.underway.get(entry.id);
        this.underway.delete(entry.id);
        const refused = isOver && isFinal(failure) && this.amend(entry.id, objectionIn(failure));
        this.note(entry, obstacle);
        if (mayLackTarget(failure)) this.noteMissing(entry.deed);
        failures = refused || this.queueOf(entry) !== queue ? 0 : failures + 1;
        this.show(queue, failures > 0);
        if (failures > 0) await pauseAfter(failure, failures);
        continue;
      }
      this.note(entry, undefined);
      this.show(queue, false);
    }
    this.show(queue, false);
    this.sending.delete(queue);
  }

  /** Whether a refusal tells only of this node, as it is now. */
  private mayPass(failure: unknown): failure is Refusal {
    if (!(failure instanceof Refusal)) return false;
    if (failure.errcode === "CHAT.HARBOR_STORAGE_FULL") return this.options.roams === true;
    return failure.status === 404 || failure.errcode === BEHIND;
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

  private amend(id: string, refusal: Objection | undefined): boolean {
    const entry = this.shelf.get<Outgoing>(id);
    if (!entry) return true;
    if (!this.shelf.put(id, { ...entry, refusal })) return false;
    void this.inTurn(() => this.keep({ ...entry, refusal }));
    return true;
  }

  /** If it comes back after a kill, it is sent again under its id, which makes no second event. */
  private remove(id: string) {
    this.shelf.remove(id);
    void this.inTurn(() => this.forget(id));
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

  private async put({ id, room, deed, seen }: Outgoing): Promise<{ event_id: string }> {
    const send = (path: string, body: object) =>
      this.request<{ event_id: string }>("PUT", path, { ...body, [SEEN]: seen });
    if (deed.kind === "redact") return send(roomPath(room, "redact", deed.target, id), {});
    const type = deed.kind === "react" ? "m.reaction" : "m.room.message";
    const path = roomPath(room, "send", type, id);
    try {
      const receipt = await send(path, contentOf(deed));
      if (deed.kind === "post" && deed.replyTo) this.missingSince.delete(deed.replyTo);
      return receipt;
    } catch (failure) {
      if (deed.kind !== "post" || !mayLackTarget(failure)) throw failure;
      const since = this.missingSince.get(deed.replyTo ?? "") ?? Infinity;
      if (Date.now() - since < TARGET_PATIENCE_MILLIS) throw failure;
      return send(path, contentOf({ ...deed, replyTo: undefined }));
    }
  }
}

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
        "m.relates_to": deed.replyTo && { "m.in_reply_to": { event_id: deed.replyTo } },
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
