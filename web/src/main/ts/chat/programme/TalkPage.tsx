import { useSignal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { dotted, locale, t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { isSafeToLink } from "../text/links";
import { Prose } from "../text/Prose";
import { ActionButton } from "../ui/ActionButton";
import { enter, Star } from "./TalkRow";
import { clockOf, dayOf, type Talk } from "./talks";
import { type Details, useDetails } from "./useDetails";

interface Props {
  session: Session;
  talk: Talk;
  detailsRoom?: string;
}

/** A schedule has a tag such as `de` or `de-formal`, or just a word. */
function nameOfLanguage(given: string) {
  const tag = /^[a-z]{2,3}(?=$|[-_])/i.exec(given)?.[0];
  return tag ? new Intl.DisplayNames(locale, { type: "language" }).of(tag) : given;
}

export function TalkPage({ session, talk, detailsRoom }: Props) {
  const { details, isLacking } = useDetails(session, detailsRoom, talk);
  const { title, was, isCancelled, language } = talk;
  return (
    <article class="talk-page">
      <header>
        <h2 dir="auto">{isCancelled ? <s>{title}</s> : title}</h2>
        <Star session={session} talk={talk} />
      </header>
      <p dir="auto">{details?.people ?? talk.people}</p>
      <p>
        <strong>
          {dotted(dayOf(talk), `${clockOf(talk.start)}–${clockOf(talk.end)}`, talk.hall)}
        </strong>
      </p>
      {(isCancelled || was) && (
        <p class="talk-change" role="status">
          {isCancelled
            ? t("This talk is cancelled.")
            : `${t("This talk has moved. It was planned for:")} ${dotted(dayOf(was!), clockOf(was!.start), was!.hall)}`}
        </p>
      )}
      <p class="quiet">{dotted(talk.track, language && nameOfLanguage(language))}</p>
      {!isCancelled && (
        <div class="programme-choices">
          <ActionButton class="pill primary" act={() => enter(session, talk)}>
            {t("Go to its room")}
          </ActionButton>
          <ActionButton class="pill" act={() => enter(session, talk, "stage", talk.id)}>
            {t("Questions and polls")}
          </ActionButton>
        </div>
      )}
      {isLacking && detailsRoom && <Lacking session={session} room={detailsRoom} />}
      {details?.abstract && <Prose text={details.abstract} />}
      <Links links={details?.links} />
    </article>
  );
}

/** A phone's own node fetches the abstracts only when asked, since Bluetooth is needed for talk. */
function Lacking({ session, room }: { session: Session; room: string }) {
  const asked = useSignal(session.shelf.get<string>("abstracts-asked"));
  const ask = async () => {
    await session.request("POST", HARBOR + roomPath(room, "follow"), {});
    session.shelf.put("abstracts-asked", (asked.value = room));
  };
  return session.hosted.value || asked.value === room ? (
    <p class="quiet" role="status">
      {t("Its abstract has not come yet.")}
    </p>
  ) : (
    <>
      <p class="quiet">
        {t("The abstracts are not on this phone. Over Bluetooth they can take some minutes.")}
      </p>
      <ActionButton class="pill" act={ask}>
        {t("Get the abstracts")}
      </ActionButton>
    </>
  );
}

/** Each shows where it leads, since speakers choose the titles. */
function Links({ links = [] }: Pick<Details, "links">) {
  return (
    <>
      {links
        .filter(({ url }) => /^https?:/.test(url) && isSafeToLink(url))
        .map(({ url, title }) => (
          <p key={url} class="prose">
            <a href={url} target="_blank" rel="noopener noreferrer">
              <bdi>{title || t("The talk’s own web page")}</bdi>
            </a>{" "}
            <bdi class="quiet">{new URL(url).host}</bdi>
          </p>
        ))}
    </>
  );
}
