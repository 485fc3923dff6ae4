/** A host's word on the events that a screen has asked about. */
export interface Standing {
  /** Whether it was asked about the event, and has it. */
  holds(id: string): boolean;
  /** By event, the deletion, sanction or mark that has taken it off the screen. */
  undone: Record<string, string | undefined>;
}

/** The events that a screen has seen undone. Only a host that holds the undoing act can bring one back. */
export class Undone {
  private readonly acts = new Map<string, string>();
  private readonly overruled = new Set<string>();

  take({ holds, undone }: Standing) {
    for (const [id, act] of this.acts) {
      if (undone[id] || !holds(id) || !holds(act)) continue;
      this.acts.delete(id);
      this.overruled.add(id + act);
    }
    for (const [id, act] of Object.entries(undone))
      if (!this.overruled.has(id + act)) this.acts.set(id, act!);
  }

  has(id: string): boolean {
    return this.acts.has(id);
  }

  /** What to ask a host that still shows these, to learn whether it is behind or knows better. */
  doubtsOn(ids: string[]): string[] {
    return ids.flatMap((id) => (this.has(id) ? [id, this.acts.get(id)!] : []));
  }
}
