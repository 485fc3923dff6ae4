import { useEffect, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { keepTrying, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import type { Talk } from "./talks";

export interface Details {
  abstract?: string;
  /** If the list has had to shorten them. */
  people?: string;
  /** One without a title is the talk's page on the event's own site. */
  links?: { url: string; title: string }[];
}

/** Of the talks that were opened last, so that they can be read again with no host. */
const KEPT = "programme-details";
const KEPT_MAX = 40;

type Kept = [id: string, details: Details][];

/** What only a talk's own page shows. It is asked for at each opening, since no version covers it. */
export function useDetails(session: Session, room: string | undefined, { id, detailed }: Talk) {
  const kept = () => session.shelf.get<Kept>(KEPT) ?? [];
  const [details, setDetails] = useState(() => new Map(kept()).get(id));
  const [isLacking, setLacking] = useState(false);
  useEffect(() => {
    if (!room || !detailed) return undefined;
    const ask = async () => {
      const path = HARBOR + roomPath(room, "programme", id);
      const told = JSON.parse((await session.request<{ details: string }>("GET", path)).details);
      setDetails(told);
      const others = kept().filter(([other]) => other !== id);
      session.shelf.put(KEPT, [[id, told], ...others].slice(0, KEPT_MAX));
    };
    return keepTrying(ask, () => setLacking(true));
  }, [room, detailed]);
  return detailed ? { details, isLacking: isLacking && !details } : {};
}
