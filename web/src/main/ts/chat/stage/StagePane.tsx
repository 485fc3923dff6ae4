import { useEffect, useState } from "preact/hooks";
import { dotted, t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { announced } from "../programme/pointer";
import { clockOf, dayOf, type Talk } from "../programme/talks";
import { useProgramme } from "../programme/useProgramme";
import { Bar } from "../ui/Pane";
import { hrefOf, replaceRoute } from "../ui/route";
import { Appoint } from "./Appoint";
import { Ask } from "./Ask";
import { NewPoll } from "./NewPoll";
import { issuerOfLinks, ScreenLinks } from "./ScreenLinks";
import { Polls, Questions } from "./StageLists";
import { useStage } from "./useStage";

/** In an address, in place of a talk: the room as a whole, and the list of its talks. */
const [WHOLE_ROOM, ALL_TALKS] = ["room", "talks"];

const isOn = ({ start, end }: Talk) =>
  Date.parse(start) <= Date.now() && Date.now() < Date.parse(end);

/** The questions and polls of one talk. Several talks may share a room, even at the same time. */
export function StagePane({ room, talkId }: { room: Room; talkId?: string }) {
  const { talks: all } = useProgramme(room.session);
  const talks = all.filter((each) => each.room === room.id && !each.isCancelled);
  const lacksProgramme = all.length === 0 && !!announced(room.session) && room.official.value;
  const hrefTo = (id: string) => hrefOf("room", room.id, "stage", id);
  // It goes into the address, so that the pane does not move on under a question that is being typed.
  const [likely, rival] = talks.length > 1 ? talks.filter(isOn) : talks;
  const obvious = talkId || rival ? undefined : likely?.id;
  useEffect(() => void (obvious && replaceRoute(hrefTo(obvious))), [obvious]);
  const isChoosing = talkId === ALL_TALKS || (!talkId && (talks.length > 0 || lacksProgramme));
  const id = !talkId || talkId === WHOLE_ROOM ? "" : talkId;
  const talk = all.find((each) => each.id === id);
  // Its chair and its screen have gone with it, so a question here would reach nobody.
  const movedTo = talk && talk.room !== room.id && !talk.isCancelled ? talk.room : undefined;
  useEffect(() => void (movedTo && replaceRoute(hrefOf("room", movedTo, "stage", id))), [movedTo]);
  return (
    <section class="pane stage" aria-label={t("Questions and polls")}>
      <Bar up={hrefOf("room", room.id)}>
        <h1 class="lines">{t("Questions and polls")}</h1>
      </Bar>
      <div class="scroll">
        <div class="column">
          {isChoosing ? (
            <ul class="rows" aria-label={t("For which talk?")}>
              <li class="stage-part">
                <h2>{t("For which talk?")}</h2>
                {lacksProgramme && <a href={hrefOf("programme")}>{t("Get the programme")}</a>}
              </li>
              {byNearness(talks).map((each) => (
                <li key={each.id} class="stage-part">
                  <a href={hrefTo(each.id)} dir="auto">
                    {each.title}
                  </a>
                  <p class="quiet">{dotted(isOn(each) && t("Now"), whenAndWhere(each))}</p>
                </li>
              ))}
              <li class="stage-part">
                <a href={hrefTo(WHOLE_ROOM)}>{t("The room as a whole")}</a>
              </li>
            </ul>
          ) : (
            <>
              {(talk || talks.length > 0) && (
                <div class="stage-part">
                  <h2 dir="auto">{talk?.title ?? (!id && t("The room as a whole"))}</h2>
                  <p class="quiet">
                    {talk && `${whenAndWhere(talk)} · `}
                    <a href={hrefTo(ALL_TALKS)}>{t("Another talk")}</a>
                  </p>
                </div>
              )}
              <OneStage key={room.id + id} room={room} id={id} talk={talk} all={all} />
            </>
          )}
        </div>
      </div>
    </section>
  );
}

const whenAndWhere = (talk: Talk) => dotted(dayOf(talk), clockOf(talk.start), talk.hall);

/** Those that are on come first, then those to come, and then the past ones. */
function byNearness(talks: Talk[]): Talk[] {
  const past = talks.filter(({ end }) => Date.parse(end) <= Date.now());
  return [...talks.filter((each) => !past.includes(each)), ...past.reverse()];
}

function OneStage({ room, id, talk, all }: { room: Room; id: string; talk?: Talk; all: Talk[] }) {
  const { stage, problem } = useStage(room, id);
  const [dialog, setDialog] = useState<"ask" | "poll" | "appoint" | "screen">();
  const onClose = () => setDialog(undefined);
  const opener = (name: typeof dialog, label: string, isFirst = false) => (
    <button type="button" class={isFirst ? "pill primary" : "pill"} onClick={() => setDialog(name)}>
      {label}
    </button>
  );
  const issuer = id && !talk ? undefined : issuerOfLinks(room, talk);
  const isOrganiser = room.state.roll.isStaff(room.session.user);
  return (
    <>
      <div class="stage-part stage-buttons">
        {room.mayPost.value && opener("ask", t("Ask a question"), true)}
        {room.mayPost.value && stage?.is_chair && opener("poll", t("New poll"))}
        {issuer && opener("screen", t("Screen"))}
        {talk && isOrganiser && opener("appoint", t("Chair and speakers"))}
      </div>
      {(problem || stage?.catching_up) && (
        <p class="footnote" role="status">
          {problem ?? t("Earlier questions are still on their way")}
        </p>
      )}
      {room.outgoing.value.some(({ refusal }) => refusal) && (
        <p class="problem" role="alert">
          <a href={hrefOf("room", room.id)}>
            {t("Something of yours was not sent. See the room.")}
          </a>
        </p>
      )}
      {stage && <Polls room={room} stage={stage} areUp />}
      {stage && <Questions room={room} stage={stage} talk={id} />}
      {stage && <Polls room={room} stage={stage} areUp={false} />}
      {dialog === "ask" && <Ask room={room} talk={id} onClose={onClose} />}
      {dialog === "poll" && <NewPoll room={room} talk={id} stage={stage} onClose={onClose} />}
      {dialog === "screen" && issuer && (
        <ScreenLinks issuer={issuer} hall={talk?.hall} onClose={onClose} />
      )}
      {dialog === "appoint" && talk && (
        <Appoint room={room} talk={talk} all={all} onClose={onClose} />
      )}
    </>
  );
}
