import { effect, useSignal, useSignalEffect } from "@preact/signals";
import { useLayoutEffect, useMemo, useRef } from "preact/hooks";
import { rich, t } from "../../common/i18n";
import { isReadable } from "../model/messages";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { Bar, Blank } from "../ui/Pane";
import { hrefOf } from "../ui/route";
import { Avatar } from "../ui/Avatar";
import { reasonOf } from "../ui/FormDialog";
import { SearchBox } from "../ui/SearchBox";
import { briefTime } from "../ui/words";
import { excerptOf } from "./excerpt";
import { Finder, type Hit, searchedTextOf } from "./Finder";
import { Unsearched } from "./Unsearched";
import { StaffMark } from "../members/StaffMark";

const TYPING_MILLIS = 250;

/** What Back brings again. The browser's history outlasts a sign-in, and so has only numbers. */
interface Trail {
  terms: Map<number, string>;
  /** The search that the user has left for one of its results. */
  left?: { visit: number; term: string; finder: Finder; scrollTop: number };
}

const trails = new WeakMap<Session, Trail>();

function trailOf(session: Session): Trail {
  if (!trails.has(session)) trails.set(session, { terms: new Map() });
  return trails.get(session)!;
}

/** Searches all that the node holds of one room, or of all that the user is in. */
export function Search({ session, room }: { session: Session; room?: Room }) {
  const visit = useMemo<number>(() => history.state?.visit ?? Math.random(), []);
  const term = useSignal(trailOf(session).terms.get(visit) ?? "");
  const asked = useSignal(term.peek().trim());
  useSignalEffect(() => {
    const typed = term.value;
    const timer = setTimeout(() => {
      history.replaceState({ ...history.state, visit }, "");
      trailOf(session).terms.set(visit, typed);
      asked.value = typed.trim();
    }, TYPING_MILLIS);
    return () => clearTimeout(timer);
  });
  const hasGap = (room ? [room] : session.rooms.value).some((each) => each.timeline.missing.value);
  return (
    <section class="pane" aria-label={t("Search")}>
      <Bar up={room && hrefOf("room", room.id)}>
        <SearchBox
          label={room ? t("Search this room") : t("Search messages")}
          term={term}
          focused={!term.peek()}
        />
      </Bar>
      <div class="scroll">
        <div class="column">
          {asked.value ? (
            <Results session={session} term={asked.value} room={room} />
          ) : (
            <Blank icon="search" title={t("Search messages")}>
              <p>
                {room
                  ? hasGap
                    ? t(
                        "Looks through what this device has so far of this room. It needs no internet.",
                      )
                    : t("Looks through the whole history of this room. It needs no internet.")
                  : hasGap
                    ? t(
                        "Looks through what this device has so far of your rooms. It needs no internet.",
                      )
                    : t("Looks through the whole history of your rooms. It needs no internet.")}
              </p>
              {searchedRooms(session, room)[0].length > 0 && (
                <p class="quiet">
                  {room
                    ? t(
                        "This room is searched in your browser, so the gateway does not see the words.",
                      )
                    : t(
                        "The gateway sees these words. To keep them from it, search from inside an encrypted room.",
                      )}
                </p>
              )}
            </Blank>
          )}
        </div>
      </div>
    </section>
  );
}

function Results({ session, term, room }: { session: Session; term: string; room?: Room }) {
  const list = useRef<HTMLUListElement>(null);
  const scroller = () => list.current!.closest(".scroll")!;
  const trail = trailOf(session);
  const { left } = trail;
  const resumed = useMemo(
    () => (left && left.visit === history.state?.visit && left.term === term ? left : undefined),
    [term],
  );
  const finder = useMemo(
    () =>
      resumed?.finder ??
      new Finder(session.request, term, room?.id, ...searchedRooms(session, room)),
    [term],
  );
  useLayoutEffect(() => {
    trail.left = undefined;
    if (resumed) scroller().scrollTop = resumed.scrollTop;
    void (resumed ? finder.resume((id) => session.room(id)) : finder.findMore());
    return () => finder.stop();
  }, [finder]);
  useLayoutEffect(() => effect(() => finder.watchSenders((id) => session.room(id))), [finder]);
  const leave = () => {
    trail.left = { visit: history.state?.visit, term, finder, scrollTop: scroller().scrollTop };
  };
  const [phase, failure] = [finder.phase.value, finder.failure.value];
  const hits = finder.hits.value.filter((hit) =>
    isReadable(session.screening.message(hit.message)),
  );
  const isWhole = phase === "done" && Object.keys(finder.gaps.value).length === 0;
  const count = hits.length;
  const tally = isWhole
    ? t("{count, plural, one {# result} other {# results}}", { count })
    : t("{count, plural, one {# result} other {# results}} so far", { count });
  return (
    <>
      <ul class="rows" aria-label={t("Results")} ref={list} onClick={leave}>
        {hits.map((hit) => (
          <Result key={hit.message.id} session={session} hit={hit} term={term} named={!room} />
        ))}
      </ul>
      <div class="footnote">
        <p role="status">
          {failure ? reasonOf(failure) : phase === "searching" ? t("Searching…") : tally}
        </p>
        {phase === "paused" && (
          <button type="button" class="pill" onClick={() => finder.findMore()}>
            {t("Search further back")}
          </button>
        )}
      </div>
      <Unsearched session={session} finder={finder} />
    </>
  );
}

/** The rooms of a search that the host cannot read. */
function searchedRooms(session: Session, room?: Room): [sealed: Room[], open: Room[]] {
  const joined = (room ? [room] : session.rooms.value).filter(
    (each) => each.membership.value === "join",
  );
  const sealed = joined.filter((each) => session.hosts && each.readers.isSealed.value);
  return [sealed, joined.filter((each) => !sealed.includes(each))];
}

interface ResultProps {
  session: Session;
  hit: Hit;
  term: string;
  /** Whether to say which room it is in. */
  named: boolean;
}

function Result({ session, hit: { room, message }, term, named }: ResultProps) {
  const state = session.room(room)?.state;
  if (!state) return null;
  const sender = state.nameOf(message.sender);
  return (
    <li>
      <a class="row result" href={hrefOf("room", room, "event", message.id)}>
        <Avatar id={message.sender} name={sender} size="small" />
        <span class="lines">
          <span class="line">
            <span class="name">
              <bdi>{sender}</bdi> {state.roll.isStaff(message.sender) && <StaffMark />}
              {named && <span class="quiet"> {rich("in {room}", { room: state.name.value })}</span>}
            </span>
            <time>{briefTime(message.time)}</time>
          </span>
          <Excerpt text={searchedTextOf(message)} term={term} />
        </span>
      </a>
    </li>
  );
}

function Excerpt({ text, term }: { text: string; term: string }) {
  return (
    <span class="excerpt" dir="auto">
      {excerptOf(text, term).map(({ text, isFound }) => (isFound ? <mark>{text}</mark> : text))}
    </span>
  );
}
