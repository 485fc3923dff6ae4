import type { Signal } from "@preact/signals";
import { isHeldAtHost, type Keeper } from "./Absences";
import type { RoomEvent } from "./events";
import type { Request } from "./requests";
import type { Room } from "./Room";

/** The rooms of which a new host says nothing, perhaps only since it lacks the user's join. */
export class AbsentRooms implements Keeper {
  private readonly byMembership = new Map<string, Room>();

  constructor(
    private readonly rooms: Signal<readonly Room[]>,
    private readonly request: Request,
  ) {}

  get absentIds(): string[] {
    return [...this.byMembership.keys()];
  }

  /** False if there is nothing to ask the host about. */
  keep(room: Room): boolean {
    const [own] = room.state.roll.eventsOf([room.session.user]) as RoomEvent[];
    if (!own?.event_id || !["join", "invite"].includes(room.membership.peek())) return false;
    room.remember();
    this.byMembership.set(own.event_id, room);
    return true;
  }

  noteTold(id: string) {
    for (const [event, room] of this.byMembership)
      if (room.id === id) this.byMembership.delete(event);
  }

  async explain(id: string) {
    if (!(await isHeldAtHost(this.request, id))) return;
    const gone = this.byMembership.get(id);
    if (this.byMembership.delete(id))
      this.rooms.value = this.rooms.peek().filter((room) => room !== gone);
  }
}
