/** The ways to the programme, whose own screens are fetched later. */
import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { isAnnouncements } from "../model/Room";
import type { Session } from "../model/Session";
import { Icon } from "../ui/Icon";
import { hrefOf, openRoomId, route } from "../ui/route";
import { announced } from "./pointer";

/** The way to the programme from the list of rooms. */
export function ProgrammeLink({ session }: { session: Session }) {
  if (!announced(session)) return null;
  return (
    <a
      class="row browse"
      href={hrefOf("programme")}
      aria-current={route.value[0] === "programme" ? "page" : undefined}
    >
      <span class="avatar square">
        <Icon name="clock" />
      </span>
      {t("Now and next")}
    </a>
  );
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
