import type { Shelf } from "./Shelf";

/** A browser has six connections to a host for all its tabs, and requests need the rest. */
const STREAMS_MAX = 3;

/** Only the tabs that were used last keep a stream open. The others ask now and then. */
export class StreamLease {
  private readonly tab = crypto.getRandomValues(new Uint32Array(1))[0]!;
  /** A frozen tab hears nothing, so it could not give its stream up later. */
  isFrozen = false;

  constructor(private readonly shelf: Shelf) {}

  /** Takes a lease if one is free. */
  hold(): boolean {
    if (this.isFrozen) return false;
    if (this.holders().includes(this.tab)) return true;
    if (this.holders().length >= STREAMS_MAX) return false;
    this.shelf.put("streams", [...this.holders(), this.tab]);
    return true;
  }

  /** Takes one, if need be from the tab that was used longest ago. */
  seize() {
    if (this.holders()[0] !== this.tab)
      this.shelf.put("streams", [this.tab, ...this.others()].slice(0, STREAMS_MAX));
  }

  release() {
    if (!this.holders().includes(this.tab)) return;
    if (this.others().length > 0) this.shelf.put("streams", this.others());
    else this.shelf.remove("streams");
  }

  private holders(): number[] {
    return this.shelf.get<number[]>("streams") ?? [];
  }

  private others(): number[] {
    return this.holders().filter((each) => each !== this.tab);
  }
}
