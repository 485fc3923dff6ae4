/** A chair's reaction to a question or a poll. */
interface Mark {
  id: string;
  order: string;
}

/** A host's word on the events that a screen has asked about. */
export interface Standing {
  /** Whether it was asked about the event, and has it. */
  holds(id: string): boolean;
  /** By event, the deletion, sanction or mark that has taken it off the screen. */
  undone: Record<string, string | undefined>;
  /** By question or poll, its last mark. */
  marks?: Record<string, Mark | undefined>;
}

/**
 * The events that a screen has seen undone. Only a host that holds the undoing act can bring one back,
 * except that a later mark overrules an earlier one, as it will at every host once they meet.
 */
export class Undone {
  /** By event, each act that a host has named, with its order if it is a mark. */
  private readonly acts = new Map<string, Map<string, string | undefined>>();
  private readonly overruled = new Set<string>();
  /** By event, the latest mark that has left it on the screen. */
  private readonly approvals = new Map<string, Mark>();

  take({ holds, undone, marks = {} }: Standing) {
    for (const [id, acts] of this.acts)
      for (const act of acts.keys()) {
        if (undone[id] === act || !holds(id) || !holds(act)) continue;
        acts.delete(act);
        if (!undone[id]) this.overruled.add(id + act);
      }
    for (const [id, act] of Object.entries(undone) as [string, string][]) {
      if (this.overruled.has(id + act)) continue;
      const order = marks[id]?.id === act ? marks[id].order : undefined;
      this.acts.set(id, (this.acts.get(id) ?? new Map()).set(act, order));
    }
    for (const [id, mark] of Object.entries(marks) as [string, Mark][])
      if (!undone[id] && mark.order > this.approvedAt(id)) this.approvals.set(id, mark);
  }

  has(id: string): boolean {
    const orders = [...(this.acts.get(id)?.values() ?? [])];
    return orders.some((order) => !order || order > this.approvedAt(id));
  }

  /** What to ask a host that still shows these, to learn whether it is behind or knows better. */
  doubtsOn(ids: string[]): string[] {
    return ids.flatMap((id) => {
      const acts = [...(this.acts.get(id)?.keys() ?? [])];
      return acts.length > 0 ? [id, ...acts, this.approvals.get(id)?.id ?? []].flat() : [];
    });
  }

  /** Empty if that mark has been undone itself. */
  private approvedAt(id: string): string {
    const mark = this.approvals.get(id);
    return mark && !this.acts.get(mark.id)?.size ? mark.order : "";
  }
}
