/**
 * What the page has shown stands until a host that holds it says otherwise. A host that lacks an
 * event is behind, and its silence takes nothing back. Such an event is called absent.
 */
import { HARBOR, Refusal } from "../../common/api";
import type { RoomEvent } from "./events";
import { type Request, roomPath } from "./requests";

/** No sync tells of an event that reaches the host as withdrawn, so the page asks again. */
const ASK_EVERY_MILLIS = 30_000;

export const isAbsent = (event: RoomEvent) => event.unsigned["chat.harbor.absent"] === true;

/** No other refusal says anything of what the host holds. */
export const isNotFound = (failure: unknown) =>
  failure instanceof Refusal && failure.status === 404;

/** The host's copy of an event. Undefined if it has none, whether or not it expects to get one. */
export async function copyAtHost(request: Request, room: string, id: string) {
  try {
    return await request<RoomEvent>("GET", roomPath(room, "event", id));
  } catch (failure) {
    if (isNotFound(failure) || (failure as Refusal).errcode === "CHAT.HARBOR_CATCHING_UP")
      return undefined;
    throw failure;
  }
}

/** For an act that the user may have no right to read, such as a ban from the venue. */
export const isHeldAtHost = (request: Request, id: string) =>
  request("GET", `${HARBOR}/held/${id}`).then(
    () => true,
    (failure) => !isNotFound(failure) && Promise.reject(failure),
  );

/** A part of a room that goes on counting events which the host lacks. */
export interface Keeper {
  readonly absentIds: readonly string[];
  /** Asks the host about one, and takes its word if it holds it. */
  explain(id: string): Promise<void>;
}

/** Asks the host about a room's absent events, one at a time. */
export class Absences {
  private askedAt = new Map<string, number>();
  private isAsking = false;

  constructor(private readonly keepers: Keeper[]) {}

  async askWhatIsDue() {
    if (this.isAsking) return;
    this.isAsking = true;
    const isRecent = ([, time]: [string, number]) => Math.abs(Date.now() - time) < ASK_EVERY_MILLIS;
    this.askedAt = new Map([...this.askedAt].filter(isRecent));
    try {
      for (const keeper of this.keepers)
        for (const id of keeper.absentIds.filter((each) => !this.askedAt.has(each))) {
          this.askedAt.set(id, Date.now());
          await keeper.explain(id);
        }
    } catch {
      // They stand until the next time.
    }
    this.isAsking = false;
  }
}
