import { type Signal, useSignal } from "@preact/signals";
import { HARBOR } from "../../common/api";
import { dotted, t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf } from "../ui/route";
import { SearchBox } from "../ui/SearchBox";
import {
  alphabetically,
  byDay,
  clockOf,
  matching,
  nowAndNext,
  offsetMinutesAt,
  type Talk,
} from "./talks";
import { announced } from "./pointer";
import { useNow } from "./useNow";
import { useProgramme } from "./useProgramme";

const PAGE = 60;

export function Programme({ session }: { session: Session }) {
  const { talks, isCurrent } = useProgramme(session);
  return (
    <section class="pane programme">
      <Bar>
        <h1>{t("Programme")}</h1>
        <a class="pill" href={hrefOf("browse")}>
          {t("All rooms")}
        </a>
      </Bar>
      <div class="scroll">
        <div class="column">
          {!isCurrent && <Fetching session={session} hasSome={talks.length > 0} />}
          {talks.length > 0 && <Talks session={session} talks={talks} />}
          {isCurrent && talks.length === 0 && (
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

function Talks({ session, talks }: { session: Session; talks: Talk[] }) {
  const [term, hall, track] = [useSignal(""), useSignal(""), useSignal("")];
  const [showsAll, shownMax] = [useSignal(false), useSignal(PAGE)];
  const now = useNow();
  const found = matching(talks, term.value).filter(
    (each) => [each.hall, ""].includes(hall.value) && [each.track, ""].includes(track.value),
  );
  const current = showsAll.value || term.value.trim() ? [] : nowAndNext(found, now);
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
        <button
          type="button"
          class="pill"
          aria-pressed={showsAll.value}
          onClick={() => (showsAll.value = !showsAll.value)}
        >
          {t("All days")}
        </button>
      </div>
      {groups.map((group) => (
        <section key={group.heading} aria-label={group.heading}>
          <h2>{group.heading}</h2>
          <ul class="rows">
            {group.talks.map((talk) => (
              <Row key={talk.start + talk.hall + talk.title} session={session} talk={talk} />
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

function Row({ session, talk }: { session: Session; talk: Talk }) {
  const href = hrefOf("room", talk.room);
  const join = async () => {
    await session.request("POST", roomPath(talk.room, "join"), {});
    location.hash = href;
  };
  return (
    <li class="row listing">
      <span class="talk-time">
        <strong>{clockOf(talk.start)}</strong> {clockOf(talk.end)}
      </span>
      <span class="lines">
        <bdi class="name">{talk.isCancelled ? <s>{talk.title}</s> : talk.title}</bdi>
        <span class="preview">{dotted(talk.hall, talk.track)}</span>
        <bdi class="preview">{talk.people}</bdi>
      </span>
      {talk.isCancelled ? (
        <span class="tag">{t("Cancelled")}</span>
      ) : session.room(talk.room)?.membership.value === "join" ? (
        <a
          class="pill"
          href={href}
          aria-label={t("Open the room of {title}", { title: talk.title })}
        >
          {t("Open")}
        </a>
      ) : (
        <ActionButton
          class="pill"
          label={t("Join the room of {title}", { title: talk.title })}
          act={join}
        >
          {t("Join")}
        </ActionButton>
      )}
    </li>
  );
}
