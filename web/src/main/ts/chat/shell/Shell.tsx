import { useEffect, useLayoutEffect } from "preact/hooks";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { followPointer } from "../programme/pointer";
import { useOpeningOnProgramme } from "../programme/ProgrammeLink";
import { loadWhatCountsNeed } from "../rooms/counts";
import { Directory } from "../rooms/Directory";
import { RoomList } from "../rooms/RoomList";
import { RoomPane } from "./RoomPane";
import { Toasts } from "../ui/Toasts";
import { followKeyboard } from "./keyboard";
import { followKeys } from "./keys";
import { notify } from "./notifications";
import { Blank } from "../ui/Pane";
import { Reach } from "./Reach";
import { followRoute, hrefOf, replaceRoute, route } from "../ui/route";
import { followUse } from "./tabs";
import { UrgentBanners } from "./Urgent";
import { Notices, People, Programme, Reports, Search, Settings } from "../later/later";

interface Props {
  session: Session;
  signOut(): void;
}

/** The whole app once signed in: one pane on a phone, and the list beside it on a laptop. */
export function Shell({ session, signOut }: Props) {
  useLayoutEffect(followRoute, []);
  useLayoutEffect(followKeyboard, []);
  useEffect(() => session.urgent.follow(), [session]);
  useEffect(() => followUse(session), [session]);
  useEffect(() => followKeys(session), [session]);
  useEffect(() => notify(session), [session]);
  useEffect(() => loadWhatCountsNeed(session), [session]);
  useEffect(() => followPointer(session), [session]);
  useOpeningOnProgramme(session);
  const leave = () => {
    replaceRoute(hrefOf());
    signOut();
  };
  return (
    <div class={route.value.length === 0 ? "shell at-list" : "shell"}>
      <UrgentBanners session={session} />
      <Reach session={session} />
      <Notices session={session} />
      <RoomList session={session} />
      <main>
        <Page session={session} signOut={leave} />
      </main>
      <Toasts />
    </div>
  );
}

function Page({ session, signOut }: Props) {
  const [page, id, ...rest] = route.value;
  if (page === "settings") return <Settings session={session} signOut={signOut} />;
  if (!session.ready.value) return null;
  if (page === "browse") return <Directory session={session} />;
  if (page === "programme") return <Programme session={session} />;
  if (page === "people") return <People session={session} />;
  if (page === "reports") return <Reports session={session} />;
  if (page === "search") return <Search session={session} />;
  if (page === "room" && id) return <RoomPane key={id} session={session} id={id} rest={rest} />;
  return (
    <Blank icon="chat" title={t("Choose a room")}>
      <p>{t("Harbor keeps talking when the internet does not.")}</p>
      <a href={hrefOf("browse")}>{t("See what is on")}</a>
    </Blank>
  );
}
