import { gcm } from "@noble/ciphers/aes.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { signal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import type { Delivery } from "../model/events";
import { isFinal, notStored, pause, pauseAfter, type Request } from "../model/requests";
import { isUnavailable, type Table } from "../model/Table";
import { hashOf } from "../roaming/drafts";
import { type Attachment, blobName } from "./attachment";

/** The quota is asked for first, but a host that is away must not keep the user from writing. */
const QUOTA_PATIENCE_MILLIS = 2_000;
/** A file whose message is unknown is kept so long. One that was signed may yet be accepted. */
const ORPHAN_MILLIS = 24 * 3_600_000;
/** A full disk may be cleared, and the next host may have room. */
const REFUSAL_LASTS_MILLIS = 15_000;

export interface Progress {
  received: number;
  /** Whether it is coming that way. */
  bluetooth?: boolean;
}

export interface Unsent {
  hash: string;
  encrypted: Uint8Array;
  keptAt: number;
  /** Set once a node has its message. */
  eventId?: string;
}

/** Where a file is that this browser still answers for. A text is why its host will not take it. */
export type Whereabouts = Delivery | "only_in_this_browser" | { refusal: string };

/** A message's mark must be true of its file too. There is none while no node is known to have that. */
export function deliveryWith(
  message: Delivery | undefined,
  file: Whereabouts | undefined,
): Delivery | undefined {
  if (!message || !file || typeof file === "object" || file === "only_in_this_browser")
    return undefined;
  return file === "reached_home" || message === "only_on_this_device" ? message : file;
}

/**
 * The user's way to files. One that is sent stays on this browser's disk, and is given to whichever
 * host lacks it, until a second node has it.
 */
export class Files {
  /** By hash. */
  readonly unsent = signal<ReadonlyMap<string, Whereabouts>>(new Map());
  private readonly refusedAt = new Map<string, number>();
  private readonly uploads = new Map<string, Promise<Delivery>>();
  private round = 0;

  /** @param isOutgoing whether the outbox has a message with this file */
  constructor(
    private readonly request: Request,
    private readonly table: Table<Unsent>,
    private readonly isOutgoing: (hash: string) => boolean,
  ) {}

  /** To be done before its message is written. Fails if it can be neither kept nor taken. */
  async keep({ hash, size }: Attachment, encrypted: Uint8Array) {
    const quota = this.askForRoom(size);
    await Promise.race([quota, pause(QUOTA_PATIENCE_MILLIS)]).catch((failure) => {
      if (isFinal(failure)) throw failure;
    });
    await this.table.put([{ hash, encrypted, keptAt: Date.now() }]).catch(() => {
      throw notStored();
    });
    this.note(hash, "only_in_this_browser");
  }

  async sentIn({ hash }: Attachment, eventId: string) {
    for (const each of await this.table.all(hash)) await this.table.put([{ ...each, eventId }]);
    void this.deliver();
  }

  /** The history shows the user's message with this file, whatever became of its entry in the outbox. */
  async seenIn(file: Attachment, eventId: string) {
    const [kept] = await this.table.all(file.hash);
    if (kept && !kept.eventId) await this.sentIn(file, eventId);
  }

  /** For a file whose message is deleted. */
  async forget(eventId: string) {
    for (const each of await this.table.all()) if (each.eventId === eventId) await this.drop(each);
    void this.deliver();
  }

  /** Goes on until all have left, or it is begun anew. */
  async deliver() {
    const round = ++this.round;
    let left: Unsent[] = [];
    for (let failures = 0; round === this.round; failures++) {
      try {
        left = await this.table.all();
        break;
      } catch (failure) {
        if (isUnavailable(failure)) return;
        await pauseAfter(failure, failures);
      }
    }
    for (const { hash } of left)
      this.note(hash, this.unsent.value.get(hash) ?? "only_in_this_browser");
    for (let tries = 0; left.length > 0 && round === this.round; tries++) {
      for (const each of left)
        if (await this.advance(each).catch(() => false)) left = left.filter((one) => one !== each);
      await pauseAfter(undefined, tries);
    }
  }

  stop() {
    this.round++;
  }

  async deliveryOf(eventId: string): Promise<Delivery | undefined> {
    return (await this.request<{ delivery?: Delivery }>("GET", pathOf(eventId))).delivery;
  }

  /** Has the node fetch it. Gives the file, or else how far the node has come. */
  async fetch(file: Attachment, bluetooth: boolean): Promise<Uint8Array<ArrayBuffer> | Progress> {
    const path = `${HARBOR}/blobs/${blobName(file)}`;
    const own = this.unsent.value.has(file.hash) ? (await this.table.all(file.hash))[0] : undefined;
    if (!own) {
      const progress = await this.request<Progress>("POST", path, { bluetooth });
      if (progress.received < file.size) return progress;
    }
    const encrypted = own?.encrypted ?? (await this.request<Uint8Array>("GET", path));
    // Whoever has the key could make another file that it opens.
    if (!hashOf(encrypted).startsWith(file.hash)) throw new Error("The host gave another file.");
    try {
      return new Uint8Array(gcm(hexToBytes(file.key), new Uint8Array(12)).decrypt(encrypted));
    } catch {
      throw new Damaged();
    }
  }

  /** Returns whether nothing more can be done for it in this round. */
  private async advance(file: Unsent): Promise<boolean> {
    const { hash, eventId, keptAt } = file;
    if (!eventId) {
      if (!this.isOutgoing(hash) && Date.now() - keptAt > ORPHAN_MILLIS)
        await this.dropOrphan(hash);
      return true;
    }
    if (Math.abs(Date.now() - (this.refusedAt.get(hash) ?? Infinity)) < REFUSAL_LASTS_MILLIS)
      return false;
    try {
      const delivery = (await this.deliveryOf(eventId)) ?? (await this.upload(file, eventId));
      if (delivery === "only_on_this_device") this.note(hash, delivery);
      else if (delivery) await this.drop(file);
      return !this.unsent.value.has(hash);
    } catch (failure) {
      // A host that lacks the message will be given it.
      if (!isFinal(failure) || failure.status === 404) return false;
      this.note(hash, { refusal: failure.message });
      this.refusedAt.set(hash, Date.now());
      return false;
    }
  }

  /** Rounds may overlap, and share an upload that is under way. */
  private upload({ hash, encrypted }: Unsent, eventId: string): Promise<Delivery> {
    const begin = async () => {
      if (this.refusedAt.has(hash)) await this.askForRoom(encrypted.length);
      return (await this.request<{ delivery: Delivery }>("PUT", pathOf(eventId), encrypted))
        .delivery;
    };
    if (!this.uploads.has(hash))
      this.uploads.set(
        hash,
        begin().finally(() => this.uploads.delete(hash)),
      );
    return this.uploads.get(hash)!;
  }

  private askForRoom(size: number) {
    return this.request("POST", `${HARBOR}/files/quota`, { size });
  }

  /** Its message may have left the outbox since the table was read. */
  private async dropOrphan(hash: string) {
    for (const each of await this.table.all(hash)) if (!each.eventId) await this.drop(each);
  }

  /** For a file that has left, or is not to be sent after all. */
  async drop({ hash }: { hash: string }) {
    await this.table.remove(hash);
    this.note(hash, undefined);
  }

  private note(hash: string, where: Whereabouts | undefined) {
    const all = new Map(this.unsent.value);
    if (where) all.set(hash, where);
    else all.delete(hash);
    this.unsent.value = all;
  }
}

/** Its sender's key does not open it. */
export class Damaged extends Error {}

const pathOf = (eventId: string) => `${HARBOR}/files/${encodeURIComponent(eventId)}`;
