import { batch, signal, untracked } from "@preact/signals";
import { copyAtHost } from "../model/Absences";
import { type Gap, orderOf, type RoomEvent } from "../model/events";
import { isReadable, loneMessage, type Message } from "../model/messages";
import type { Request } from "../model/requests";
import type { Room } from "../model/Room";
import { plain } from "../ui/SearchBox";

export interface Hit {
  room: string;
  message: Message;
}

interface Answer {
  "chat.harbor.gaps"?: Record<string, Gap>;
  search_categories: {
    room_events: { results: { result: RoomEvent & { room_id: string } }[]; next_batch?: string };
  };
}

const PAGE = 30;

/** One search. The node reads only so far for each request, so a page may take several. */
export class Finder {
  readonly hits = signal<readonly Hit[]>([]);
  readonly phase = signal<"searching" | "paused" | "done">("searching");
  readonly failure = signal<unknown>(undefined);
  /** By room, what the node lacked when it searched there. */
  readonly gaps = signal<Record<string, Gap>>({});
  private next: string | undefined;
  private isAtEnd = false;
  /** All that there are in the sealed rooms. */
  private inSealed: Hit[] | undefined;
  private stopped = false;
  /** The hits whose senders were seen to be members. */
  private readonly ofMembers = new WeakSet<Hit>();
  /** For the page's copies that the host was asked about, whether it knows better. */
  private readonly isOutdated = new Map<string, boolean>();

  constructor(
    private readonly request: Request,
    private readonly term: string,
    private readonly room?: string,
    /** The rooms that only this browser can read, and so must search itself. */
    private readonly sealed: Room[] = [],
    /** The others. The page may know of messages, edits and deletions there which its host lacks. */
    private readonly open: Room[] = [],
  ) {}

  async findMore() {
    const wanted = this.hits.value.length + PAGE;
    this.phase.value = "searching";
    this.failure.value = undefined;
    try {
      this.inSealed ??= await this.findInSealed();
      // The words that are sought in a sealed room are no business of its host.
      this.isAtEnd ||= this.sealed.some(({ id }) => id === this.room);
      while (!this.isAtEnd && this.hits.value.length < wanted && !this.stopped)
        await this.ask(wanted - this.hits.value.length);
      const own = this.isAtEnd ? this.unshown() : [];
      this.show(own.splice(0, wanted - this.hits.value.length));
      this.phase.value = this.isAtEnd && own.length === 0 ? "done" : "paused";
    } catch (failure) {
      batch(() => {
        this.failure.value = failure;
        this.phase.value = "paused";
      });
    }
  }

  restart(): Promise<void> {
    this.next = this.inSealed = undefined;
    this.isAtEnd = false;
    this.isOutdated.clear();
    this.hits.value = [];
    this.gaps.value = {};
    return this.findMore();
  }

  /** Goes on after a `stop`, without what has been deleted or edited meanwhile in an open room. */
  resume(roomOf: (id: string) => Room | undefined) {
    this.stopped = false;
    const isAsItWas = ({ room, message }: Hit) => {
      const now = roomOf(room)?.message(message.id);
      return !now || now.text === message.text;
    };
    this.hits.value = this.hits.value.filter(isAsItWas);
    this.inSealed = this.inSealed?.filter(isAsItWas);
  }

  /** In an effect, it searches again once a sender has gone, whose talk may have gone too. */
  watchSenders(roomOf: (id: string) => Room | undefined) {
    for (const hit of this.hits.value) {
      const member = roomOf(hit.room)?.state.members.value.get(hit.message.sender);
      if (member?.membership === "join") this.ofMembers.add(hit);
      else if (this.ofMembers.has(hit) && this.phase.value !== "searching")
        return void untracked(() => this.restart());
    }
  }

  stop() {
    this.stopped = true;
  }

  private async ask(limit: number) {
    const filter = { limit, rooms: this.room && [this.room] };
    const answer = await this.request<Answer>(
      "POST",
      this.next ? `/search?next_batch=${this.next}` : "/search",
      {
        search_categories: { room_events: { search_term: this.term, order_by: "recent", filter } },
      },
    );
    const { results, next_batch } = answer.search_categories.room_events;
    const hits = results.map(({ result }) => ({
      room: result.room_id,
      message: loneMessage(result),
    }));
    this.gaps.value = { ...answer["chat.harbor.gaps"], ...this.gaps.value };
    for (const hit of [...hits, ...this.unshown()]) await this.checkCopyOf(hit);
    const reached = hits[hits.length - 1]?.message.order ?? "~";
    const passed = this.unshown().filter(({ message }) => message.order >= reached);
    const plainHits = hits.filter(
      ({ room, message }) =>
        !this.sealed.some(({ id }) => id === room) &&
        !this.overrulesHost(this.openRoom(room)?.message(message.id)),
    );
    this.show([...plainHits, ...passed]);
    [this.next, this.isAtEnd] = [next_batch, !next_batch];
  }

  private openRoom(id: string): Room | undefined {
    return this.open.find((room) => room.id === id);
  }

  private overrulesHost(copy?: Message): boolean {
    return (
      !!(copy?.edit || copy?.deletion || copy?.withdrawn || copy?.isAbsent) &&
      !this.isOutdated.get(copy.id)
    );
  }

  /** What the page read before a gap in its syncs may have been edited or deleted since. */
  private async checkCopyOf({ room, message: { id } }: Hit) {
    const open = this.openRoom(room);
    const own = open?.message(id);
    if (!own || !isReadable(own) || !this.overrulesHost(own)) return;
    if (open!.timeline.covers(own.order) || this.isOutdated.has(id)) return;
    const event = await copyAtHost(this.request, room, id);
    const hosts = event && loneMessage(event);
    const isBehind =
      !hosts ||
      (own.edit &&
        isReadable(hosts) &&
        (!hosts.edit || orderOf(hosts.edit) < orderOf(own.edit)) &&
        !(await copyAtHost(this.request, room, own.edit.event_id)));
    this.isOutdated.set(id, !isBehind);
  }

  private show(hits: Hit[]) {
    this.hits.value = [...this.hits.value, ...hits].sort(latestFirst);
  }

  /**
   * The page's own hits that are yet to be shown, the latest first. Those of the open rooms are
   * sought each time, since the page may have loaded more of them meanwhile.
   */
  private unshown(): Hit[] {
    const shown = new Set(this.hits.value.map(({ message }) => message.id));
    const amended = this.open.flatMap((room) =>
      this.find(
        room,
        room.messages.value.filter((each) => this.overrulesHost(each)),
      ),
    );
    return [...this.inSealed!, ...amended]
      .filter(({ message }) => !shown.has(message.id))
      .sort(latestFirst);
  }

  private async findInSealed(): Promise<Hit[]> {
    for (const room of this.sealed) {
      await room.timeline.loadAll();
      const gap = room.timeline.missing.value;
      if (gap) this.gaps.value = { ...this.gaps.value, [room.id]: gap };
    }
    return this.sealed.flatMap((room) => this.find(room, room.messages.value));
  }

  private find(room: Room, messages: readonly Message[]): Hit[] {
    const words = wordsOf(this.term);
    return messages.flatMap((message) => {
      const text = spaced(searchedTextOf(message));
      const isHit = !message.isLocked && text && words.every((word) => text.includes(word));
      return isHit ? { room: room.id, message } : [];
    });
  }
}

const latestFirst = (a: Hit, b: Hit) => (a.message.order < b.message.order ? 1 : -1);

/** A file with a caption is found by its name too. */
export const searchedTextOf = ({ text, file }: Message) =>
  file?.name && file.name !== text ? `${text} ${file.name}` : text;

const spaced = (text: string) => plain(text).replace(/\s+/g, " ");

/** As the node's `SearchTerms`: a phrase in quotes is one word. */
const wordsOf = (term: string) =>
  [...spaced(term).matchAll(/["“”„«»]([^"“”„«»]+)["“”„«»]?|[^ ]+/g)].map(([word, phrase]) =>
    (phrase ?? word).trim(),
  );
