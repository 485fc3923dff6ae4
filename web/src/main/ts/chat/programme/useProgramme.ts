import { useEffect, useMemo, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { keepTrying, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { announced } from "./pointer";
import { inOrder, type Talk } from "./talks";

interface Copy {
  version: string;
  talks: string[];
  /** One for each talk. An earlier release kept none. */
  keys?: string[];
  /** By key, the talks that an earlier copy had and this one lacks. */
  cancelled?: Record<string, string>;
}

const talkOf = (json: string, key = ""): Talk => ({ ...JSON.parse(json), id: key.slice(-12) });

function withCancelled(next: Copy, before: Copy | undefined): Copy {
  const keys = new Set(next.keys);
  const had = (before?.keys ?? []).map((key, i) => [key, before!.talks[i]!] as const);
  const gone = [...Object.entries(before?.cancelled ?? {}), ...had].filter(
    ([key]) => !keys.has(key),
  );
  return { ...next, cancelled: Object.fromEntries(gone) };
}

/** The browser's copy of the programme, which is renewed only while it is on the screen. */
export function useProgramme(session: Session) {
  const [copy, setCopy] = useState(() => session.shelf.get<Copy>("programme"));
  const wanted = announced(session);
  const isCurrent = copy?.version === wanted?.version;
  useEffect(() => {
    if (!wanted || isCurrent) return undefined;
    let seen = copy?.version ?? "";
    return keepTrying(async () => {
      const path = `${HARBOR}${roomPath(wanted.room, "programme")}?unless=${seen}`;
      const {
        version,
        talks = [],
        keys,
      } = await session.request<Partial<Copy> & { version: string }>("GET", path);
      seen = version;
      const whole = session.shelf.get<Copy>("programme");
      if (version !== wanted.version) {
        // It may be older than the page's own, and is better only than none.
        if (talks.length > 0 && !whole) setCopy({ version, talks, keys });
        throw new Error("The node has another version.");
      }
      const next = withCancelled({ version, talks, keys }, whole);
      setCopy(next);
      session.shelf.put("programme", next);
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
  return { talks, isCurrent };
}
