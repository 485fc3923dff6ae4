import { type Signal, useSignal } from "@preact/signals";
import { useLayoutEffect, useRef } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf, route } from "../ui/route";
import { SearchBox } from "../ui/SearchBox";
import { alphabetically, byDay, matching, nowAndNext, offsetMinutesAt, type Talk } from "./talks";
import { AgendaNote } from "./Agenda";
import { announced } from "./pointer";
import { TalkPage } from "./TalkPage";
import { TalkRow } from "./TalkRow";
import { useNow } from "./useNow";
import { useProgramme } from "./useProgramme";

const PAGE = 60;

/** The list, or the page of the talk in the address. The list stays as it was meanwhile. */
export function Programme({ session }: { session: Session }) {
  const { talks, isCurrent, detailsRoom } = useProgramme(session);
  const id = route.value[1];
  const talk = id && talks.find((each) => each.id === id);
  const scroller = useRef<HTMLDivElement>(null);
  const listTop = useRef(0);
  useLayoutEffect(() => scroller.current?.scrollTo(0, id ? 0 : listTop.current), [id]);
  return (
    <section class="pane programme">
      <Bar key={id} up={id && hrefOf("programme")}>
        <h1>{t("Programme")}</h1>
        <a class="pill" href={hrefOf("browse")}>
          {t("All rooms")}
        </a>
      </Bar>
      <div
        class="scroll"
        ref={scroller}
        onScroll={(event) => id || (listTop.current = event.currentTarget.scrollTop)}
      >
        <div class="column">
          {!isCurrent && <Fetching session={session} hasSome={talks.length > 0} />}
          {talk && <TalkPage key={id} session={session} talk={talk} detailsRoom={detailsRoom} />}
          {id && !talk && isCurrent && (
            <Blank icon="clock" title={t("That talk is not in the programme")} />
          )}
          {talks.length > 0 && <Talks session={session} talks={talks} isHidden={!!id} />}
          {!id && isCurrent && talks.length === 0 && (
            <Blank icon="clock" title={t("There is no programme yet")} />
          )}
        </div>
      </div>
    </section>
  );
}

/** A phone's own node fetches the programme only when asked, since Bluetooth is needed for talk. */
function Fetching({ session, hasSome }: { session: Session; hasSome: boolean }) {
  const room = announced(session)?.room;
  const asked = useSignal(session.shelf.get<string>("programme-asked"));
  if (!room) return null;
  if (session.hosted.value || asked.value === room) {
    return (
      <p class="footnote" role="status">
        {hasSome
          ? t("The latest programme is on its way. This one may be incomplete.")
          : t("Fetching the programme…")}
      </p>
    );
  }
  const ask = async () => {
    await session.request("POST", HARBOR + roomPath(room, "follow"), {});
    session.shelf.put("programme-asked", (asked.value = room));
  };
  return (
    <Blank
      icon="clock"
      title={
        hasSome
          ? t("This phone lacks the latest programme")
          : t("The programme is not on this phone yet")
      }
    >
      <p>{t("Over Bluetooth, a large one takes some minutes.")}</p>
      <ActionButton class="primary" act={ask}>
        {t("Get the programme")}
      </ActionButton>
    </Blank>
  );
}

interface TalksProps {
  session: Session;
  talks: Talk[];
  isHidden: boolean;
}

function Talks({ session, talks, isHidden }: TalksProps) {
  const [term, hall, track] = [useSignal(""), useSignal(""), useSignal("")];
  const [showsAll, shownMax] = [useSignal(false), useSignal(PAGE)];
  const now = useNow();
  const isAgenda = useSignal(false);
  if (isHidden) return null;
  const listed = isAgenda.value ? talks.filter(({ id }) => session.choices.isStarred(id)) : talks;
  const found = matching(listed, term.value).filter(
    (each) => [each.hall, ""].includes(hall.value) && [each.track, ""].includes(track.value),
  );
  const current =
    showsAll.value || isAgenda.value || term.value.trim() ? [] : nowAndNext(found, now);
  const isWhole = current.length === 0;
  const groups = isWhole ? byDay(found.slice(0, shownMax.value)) : current;
  const first = groups[0]?.talks[0];
  return (
    <>
      <SearchBox label={t("Find a talk or a speaker")} term={term} />
      <div class="programme-choices">
        <Choice
          label={t("Hall")}
          any={t("All halls")}
          chosen={hall}
          among={talks.map((each) => each.hall)}
        />
        <Choice
          label={t("Track")}
          any={t("All tracks")}
          chosen={track}
          among={talks.map((each) => each.track)}
        />
        <Switch label={t("All days")} isOn={showsAll} />
        <Switch label={t("My agenda")} isOn={isAgenda} />
      </div>
      {groups.map((group) => (
        <section key={group.heading} aria-label={group.heading}>
          <h2>{group.heading}</h2>
          <ul class="rows">
            {group.talks.map((talk) => (
              <TalkRow key={talk.id || talk.start + talk.title} session={session} talk={talk} />
            ))}
          </ul>
        </section>
      ))}
      {isWhole && found.length > shownMax.value && (
        <p class="footnote">
          <button type="button" class="pill" onClick={() => (shownMax.value *= 2)}>
            {t("Show more talks")}
          </button>
        </p>
      )}
      {isAgenda.value && <AgendaNote session={session} talks={listed} />}
      <p class="footnote" role="status">
        {isWhole &&
          `${t("{count, plural, one {# talk} other {# talks}}.", { count: found.filter((each) => !each.isCancelled).length })} `}
        {first &&
          offsetMinutesAt(first) !== -new Date(first.start).getTimezoneOffset() &&
          t("Times are the venue’s, and not this device’s.")}
      </p>
    </>
  );
}

function Switch({ label, isOn }: { label: string; isOn: Signal<boolean> }) {
  return (
    <button
      type="button"
      class="pill"
      aria-pressed={isOn.value}
      onClick={() => (isOn.value = !isOn.value)}
    >
      {label}
    </button>
  );
}

interface ChoiceProps {
  label: string;
  any: string;
  chosen: Signal<string>;
  among: string[];
}

function Choice({ label, any, chosen, among }: ChoiceProps) {
  const options = [...new Set([...among, chosen.value])].filter(Boolean).sort(alphabetically);
  if (options.length === 0) return null;
  return (
    <select
      aria-label={label}
      value={chosen.value}
      onChange={(event) => (chosen.value = event.currentTarget.value)}
    >
      <option value="">{any}</option>
      {options.map((each) => (
        <option key={each} value={each}>
          {each}
        </option>
      ))}
    </select>
  );
}
