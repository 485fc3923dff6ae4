import { signal } from "@preact/signals";
import type { RoomEvent } from "./events";
import { correctPin, setPin } from "./pins";
import { roomPath, Unconfirmed } from "./requests";
import type { Room } from "./Room";

/** A message and then its urgent pin. However often it is sent, it is one message, as last worded. */
export class UrgentAnnouncement {
  /** Whether a try has failed with some wording on its way, which cannot be taken back. */
  readonly isHalfSent = signal(false);
  private readonly transaction = crypto.getRandomValues(new Uint32Array(3)).join("-");
  private readonly wordings = new Set<string>();
  private edits = 0;
  private isSigned = false;

  /** @param first the first message of the announcement that this one corrects */
  constructor(
    private readonly room: Room,
    private readonly first?: string,
  ) {}

  async send(body: string) {
    try {
      await this.postAndPin(body);
    } catch (failure) {
      this.isHalfSent.value = this.isSigned;
      throw failure;
    }
  }

  private async postAndPin(body: string) {
    const content = { msgtype: "m.text", body };
    this.wordings.add(body);
    const id = await this.post(this.transaction, content);
    if (await this.mayReadOtherwise(id, body)) {
      await this.post(`${this.transaction}-${++this.edits}`, {
        ...content,
        "m.new_content": content,
        "m.relates_to": { rel_type: "m.replace", event_id: id },
      });
    }
    await (this.first ? correctPin(this.room, this.first, id) : setPin(this.room, id, "urgent"));
  }

  /** A transaction keeps the first wording that got through, and a failed try may have. */
  private async mayReadOtherwise(id: string, body: string): Promise<boolean> {
    if (this.wordings.size === 1) return false;
    if (this.edits > 0) return true;
    const path = roomPath(this.room.id, "event", id);
    return (await this.room.session.request<RoomEvent>("GET", path)).content.body !== body;
  }

  private async post(transaction: string, content: object): Promise<string> {
    const { id, session } = this.room;
    const path = roomPath(id, "send", "m.room.message", transaction);
    try {
      const { event_id } = await session.request<{ event_id: string }>("PUT", path, content);
      this.isSigned = true;
      return event_id;
    } catch (failure) {
      if (!(failure instanceof Unconfirmed)) throw failure;
      this.isSigned = true;
      // Without its pin it is not what was asked for, so the form must stay.
      throw new Error("The host is gone.");
    }
  }
}
