import { batch, signal } from "@preact/signals";
import type { RoomEvent } from "./events";
import { isFinal, pauseAfter, roomPath, type Request } from "./requests";
import type { Shelf } from "./Shelf";

export type Deed =
  | { kind: "post"; text: string; replyTo?: string }
  | { kind: "edit"; text: string; target: string }
  | { kind: "react"; key: string; target: string }
  | { kind: "redact"; target: string };

export interface Outgoing {
  /** The transaction id. These sort in the order of writing. */
  id: string;
  room: string;
  time: number;
  deed: Deed;
  refusal?: { errcode: string; error: string; verdict?: string };
  /** Set once the node has it. It is then only waiting to be seen in a sync. */
  eventId?: string;
}

/**
 * What the user has written and the node has not yet taken.
 *
 * Each entry is stored before it is sent, under a key of its own, so tabs cannot overwrite each
 * other. Tabs need no lock either: each sends a room's oldest entry until the node answers, and the
 * node takes a transaction id only once, as does the `Signer` of a browser that has its own key. A
 * refused entry holds up those behind it, to keep the order.
 */
export class Outbox {
  readonly entries = signal<readonly Outgoing[]>([]);
  /** The rooms whose oldest entry has been tried, and will be again. */
  readonly delayed = signal<ReadonlySet<string>>(new Set());
  private readonly taken = new Map<string, Outgoing>();
  private readonly sending = new Set<string>();
  private stopped = false;

  constructor(
    private readonly shelf: Shelf,
    private readonly request: Request,
    /** The entry that an event came from, for when the node cannot say. */
    private readonly entryOf: (eventId: string) => string | undefined = () => undefined,
  ) {}

  /** False if the browser could not store it. It is then not sent either. */
  add(room: string, deed: Deed): boolean {
    const time = Date.now();
    // The clock may stand still, or be set back.
    const last = parseInt(this.shelf.all<Outgoing>().pop()?.id ?? "0");
    const turn = Math.max(time, last + 1, parseInt(this.entries.value.slice(-1)[0]?.id ?? "0") + 1);
    const id = `${String(turn).padStart(15, "0")}-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
    const stored = this.shelf.put(id, { id, room, time, deed } satisfies Outgoing);
    this.reload();
    return stored;
  }

  retry(id: string) {
    this.amend(id, undefined);
    this.reload();
  }

  /** Only what was refused can be taken back: the node may have anything else already. */
  discard(id: string) {
    if (this.shelf.get<Outgoing>(id)?.refusal) this.shelf.remove(id);
    this.reload();
  }

  /** The event is in the history, so its entry is done with, even if the node's answer was lost. */
  echoed(event: RoomEvent) {
    const id = this.entryOf(event.event_id) ?? event.unsigned.transaction_id;
    if (!id || !this.entries.value.some((entry) => entry.id === id)) return;
    this.taken.delete(id);
    this.shelf.remove(id);
    this.reload();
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
    this.entries.value = [...this.taken.values(), ...stored];
    for (const { room } of stored) if (!this.sending.has(room)) void this.drain(room);
  }

  stop() {
    this.stopped = true;
  }

  private async drain(room: string) {
    this.sending.add(room);
    for (let failures = 0; !this.stopped;) {
      const entry = this.shelf.all<Outgoing>().find((each) => each.room === room);
      if (!entry || entry.refusal) break;
      try {
        const { event_id } = await this.put(entry);
        if (this.shelf.get(entry.id)) this.taken.set(entry.id, { ...entry, eventId: event_id });
        this.shelf.remove(entry.id);
        failures = 0;
      } catch (failure) {
        const refused =
          isFinal(failure) &&
          this.amend(entry.id, {
            errcode: failure.errcode,
            error: failure.message,
            verdict: failure.verdict,
          });
        failures = refused ? 0 : failures + 1;
        this.show(room, !refused);
        if (!refused) await pauseAfter(failure, failures);
        continue;
      }
      this.show(room, false);
    }
    this.show(room, false);
    this.sending.delete(room);
  }

  private show(room: string, delayed: boolean) {
    const rooms = [...this.delayed.value].filter((each) => each !== room);
    batch(() => {
      this.delayed.value = new Set(delayed ? [...rooms, room] : rooms);
      this.reload();
    });
  }

  private amend(id: string, refusal: Outgoing["refusal"]): boolean {
    const entry = this.shelf.get<Outgoing>(id);
    return !entry || this.shelf.put(id, { ...entry, refusal });
  }

  private put({ id, room, deed }: Outgoing): Promise<{ event_id: string }> {
    if (deed.kind === "redact") {
      return this.request("PUT", roomPath(room, "redact", deed.target, id), {});
    }
    const type = deed.kind === "react" ? "m.reaction" : "m.room.message";
    return this.request("PUT", roomPath(room, "send", type, id), contentOf(deed));
  }
}

function contentOf(deed: Exclude<Deed, { kind: "redact" }>) {
  const text = (body: string) => ({ msgtype: "m.text", body });
  switch (deed.kind) {
    case "post":
      return {
        ...text(deed.text),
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
