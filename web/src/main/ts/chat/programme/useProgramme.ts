import { useEffect, useMemo, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { isAnnouncements } from "../model/Room";
import { keepTrying, roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { venueSetting } from "../rooms/order";
import { hrefOf, openRoomId, route } from "../ui/route";
import { inOrder, type Talk } from "./talks";

interface Copy {
  version: string;
  talks: string[];
}

/** The room that holds the programme, and its latest version, as the announcements give them. */
export function announced(session: Session) {
  const [room, version] = venueSetting(session, "programme")?.split(" ") ?? [];
  return room && version ? { room, version } : undefined;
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
      const { version, talks } = await session.request<Partial<Copy> & { version: string }>(
        "GET",
        path,
      );
      seen = version;
      if (talks?.length) setCopy({ version, talks });
      if (version !== wanted.version) throw new Error("The node has another version.");
      session.shelf.put("programme", { version, talks });
    });
  }, [wanted?.version]);
  const talks = useMemo(
    () => inOrder(copy?.talks.map((each): Talk => JSON.parse(each)) ?? []),
    [copy],
  );
  return { talks, isCurrent };
}

/** Opens the app on the programme, unless a link leads elsewhere or a phone has yet to fetch it. */
export function useOpeningOnProgramme(session: Session) {
  const [hadNoLink] = useState(() => location.hash.length <= hrefOf().length);
  const news = session.rooms.value.find(isAnnouncements);
  useEffect(() => {
    const isUnmoved = route.value.length === 0 || openRoomId() === news?.id;
    if (!hadNoLink || !isUnmoved || !announced(session)) return;
    if (session.hosted.value || session.shelf.get("programme")) location.hash = hrefOf("programme");
  }, [news?.id]);
}
