import { batch, signal } from "@preact/signals";
import type { Gap, RoomEvent } from "../model/events";
import { loneMessage, type Message } from "../model/messages";
import type { Request } from "../model/requests";
import type { Room } from "../model/Room";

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
  private stopped = false;

  constructor(
    private readonly request: Request,
    private readonly term: string,
    private readonly room?: string,
  ) {}

  async findMore() {
    const wanted = this.hits.value.length + PAGE;
    this.phase.value = "searching";
    this.failure.value = undefined;
    try {
      do await this.ask(wanted - this.hits.value.length);
      while (this.next && this.hits.value.length < wanted && !this.stopped);
      this.phase.value = this.next ? "paused" : "done";
    } catch (failure) {
      batch(() => {
        this.failure.value = failure;
        this.phase.value = "paused";
      });
    }
  }

  restart(): Promise<void> {
    this.next = undefined;
    this.hits.value = [];
    this.gaps.value = {};
    return this.findMore();
  }

  /** Goes on after a `stop`, without what has been deleted or edited meanwhile in an open room. */
  resume(roomOf: (id: string) => Room | undefined) {
    this.stopped = false;
    this.hits.value = this.hits.value.filter(({ room, message }) => {
      const now = roomOf(room)?.message(message.id);
      return !now || now.text === message.text;
    });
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
    this.hits.value = [...this.hits.value, ...hits];
    this.gaps.value = { ...answer["chat.harbor.gaps"], ...this.gaps.value };
    this.next = next_batch;
  }
}
