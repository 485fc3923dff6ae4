/** The talk that a node has yet to fetch: all of a room's before some place may be missing. */
import { HARBOR } from "../../common/api";
import type { Gap } from "./events";
import { roomPath, type Request } from "./requests";

/** The node forgets after a minute. */
const REPEAT_MILLIS = 20_000;

/** From 0 to 99, or undefined if the node cannot tell. */
export function percentFetched(gap: Gap): number | undefined {
  const { events_missing: missing, events_missing_at_first: all } = gap;
  return all > 0 ? Math.min(99, Math.floor((100 * (all - missing)) / all)) : undefined;
}

/** Has the node fetch this room before others, until the function that it returns is called. */
export function keepViewing(request: Request, room: string, atGap: boolean): () => void {
  const tell = () =>
    request("POST", HARBOR + roomPath(room, "viewing"), { at_gap: atGap }).catch(() => {});
  void tell();
  const timer = setInterval(tell, REPEAT_MILLIS);
  return () => clearInterval(timer);
}
