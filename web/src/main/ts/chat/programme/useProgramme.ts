import { useEffect, useMemo, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { keepTrying, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { announced } from "./pointer";
import { inOrder, type Talk } from "./talks";

/** As the node gives it. See docs/client-api.md. */
interface Copy {
  version: string;
  talks?: string[];
  /** One for each talk. An earlier release kept none. */
  keys?: string[];
  cancelled?: Record<string, string>;
  /** The room of the abstracts. */
  details?: string;
}

const talkOf = (json: string, key = ""): Talk => ({ ...JSON.parse(json), id: key.slice(-12) });

/** The browser's copy of the programme, which is renewed only while it is on the screen. */
export function useProgramme(session: Session) {
  const [copy, setCopy] = useState(() => session.shelf.get<Copy>("programme"));
  const wanted = announced(session);
  const isCurrent = copy?.version === wanted?.version && (!copy || !!copy.keys);
  useEffect(() => {
    if (!wanted || isCurrent) return undefined;
    let seen = copy?.keys ? copy.version : "";
    return keepTrying(async () => {
      const path = `${HARBOR}${roomPath(wanted.room, "programme")}?unless=${seen}`;
      const told = await session.request<Copy>("GET", path);
      seen = told.version;
      if (told.version !== wanted.version) {
        // It may be older than the page's own, and is better only than none.
        if (told.talks?.length && !session.shelf.get("programme")) setCopy(told);
        throw new Error("The node has another version.");
      }
      setCopy(told);
      session.shelf.put("programme", told);
    });
  }, [wanted?.version]);
  const talks = useMemo(
    () =>
      inOrder([
        ...(copy?.talks ?? []).map((each, i) => talkOf(each, copy?.keys?.[i])),
        ...Object.entries(copy?.cancelled ?? {}).map(([key, each]) => ({
          ...talkOf(each, key),
          isCancelled: true,
        })),
      ]),
    [copy],
  );
  return { talks, isCurrent, detailsRoom: copy?.details };
}
