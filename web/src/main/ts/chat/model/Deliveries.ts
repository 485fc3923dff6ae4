import { signal } from "@preact/signals";
import type { Delivery, RoomEvent } from "./events";

const STEPS: Delivery[] = ["only_on_this_device", "left_this_device", "reached_home"];

/** How far the user's events have come. Answers overtake each other, so the furthest one holds. */
export class Deliveries {
  private readonly steps = new Map<string, number>();
  private readonly changes = signal(0);

  constructor(private readonly onAdvance: (id: string) => unknown = () => {}) {}

  note(id: string, delivery: Delivery) {
    const step = STEPS.indexOf(delivery);
    if (step <= (this.steps.get(id) ?? -1)) return;
    this.steps.set(id, step);
    this.changes.value++;
    if (step > 0) this.onAdvance(id);
  }

  /**
   * A node gives no state for an event that was made elsewhere, and never will. So another node's
   * word that it alone has the event is forgotten, or it would stand for good.
   *
   * @param isSignedHere if so, this browser asks each host for the state by uploading the event
   */
  noteIn({ event_id: id, unsigned }: RoomEvent, isSignedHere: boolean) {
    const delivery = unsigned["chat.harbor.delivery"];
    if (delivery) return this.note(id, delivery);
    if (isSignedHere || this.steps.get(id) !== STEPS.indexOf("only_on_this_device")) return;
    this.steps.delete(id);
    this.changes.value++;
  }

  /** The least advanced of some events. Nothing is known of those made on another node. */
  of(...ids: string[]): Delivery | undefined {
    void this.changes.value;
    return STEPS[Math.min(...ids.map((id) => this.steps.get(id) ?? Infinity))];
  }
}
