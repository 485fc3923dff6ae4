import { useSignal } from "@preact/signals";
import { useEffect, useMemo } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { dotted, sentences, t } from "../../common/i18n";
import { briefTime } from "../ui/words";
import { FileView } from "../files/FileView";
import type { RoomEvent } from "../model/events";
import { loneMessage } from "../model/messages";
import { isFinal, keepTrying, roomPath } from "../model/requests";
import { badgeOf } from "../model/Roll";
import type { Room } from "../model/Room";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { Icon } from "../ui/Icon";
import { hrefOf } from "../ui/route";
import { type Exhibit, exhibitsOf, gather } from "./evidence";
import { copy, postIn } from "./filing";
import { caseOf } from "./queue";
import { type Status, textOfStatus } from "./report";
import { Sanctions } from "./Sanctions";
import { useName } from "../people/useName";

interface Props {
  room: Room;
  venue?: string;
  opensUnasked: boolean;
}

/** What the node answers, once it does. Undefined if it refuses. */
function useAnswer<T>(ask: () => Promise<T> | undefined, inputs: unknown[]): T | undefined {
  const answer = useSignal<T | undefined>(undefined);
  useEffect(() => {
    answer.value = undefined;
    return keepTrying(async () => {
      answer.value = await ask()?.catch((failure) =>
        isFinal(failure) ? undefined : Promise.reject(failure),
      );
    });
  }, inputs);
  return answer.value;
}

export function ReportCard({ room, venue, opensUnasked }: Props) {
  const { session, state } = room;
  const isIn = room.membership.value === "join";
  const join = () => session.request("POST", roomPath(room.id, "join"), {});
  useAnswer(
    () => (isIn ? room.timeline.loadAll() : opensUnasked ? join() : undefined),
    [isIn, room.timeline.gaps.value],
  );

  const isBanned = session.screening.removalOf(room.reporter.value!) === "banned";
  const withdrawn = useAnswer(
    () =>
      isIn && isBanned
        ? session.request<{ chunk: RoomEvent[] }>("GET", HARBOR + roomPath(room.id, "filed"))
        : undefined,
    [isIn, isBanned, room.timeline.gaps.value],
  )?.chunk.map(loneMessage);
  const { report: filed, status, by, isCopied } = caseOf(room, withdrawn);
  const { subject = "", room: scene, event } = filed ?? {};
  const name = useName(session, filed?.subject);
  const sceneName = useAnswer(
    () =>
      scene
        ? session.request<{ name: string }>("GET", roomPath(scene, "state", "m.room.name"))
        : undefined,
    [scene, session.screening.removalOf(subject)],
  )?.name;
  // A public message that was deleted before the report is given only to the staff.
  const lacksEvidence = scene && event && !filed?.evidence;
  const found = useAnswer(
    () => (lacksEvidence ? gather(session, scene, event) : undefined),
    [lacksEvidence, event],
  );
  const report = filed && { ...filed, evidence: filed.evidence || (found ?? "") };
  const exhibits = useMemo(
    () => (report && venue ? exhibitsOf(report, venue) : []),
    [report?.evidence, subject, scene, event, venue],
  );

  const mark = (next: Status) => async () => {
    if (report && !isCopied) await copy(room, report);
    await postIn(room, [textOfStatus(next)]);
  };
  const shareStatus = () =>
    status === "unknown" ? undefined : postIn(room, [textOfStatus(status)]);
  const first = withdrawn?.[0] ?? room.posts.value[0];
  return (
    <article class="card report">
      <h3>
        {report ? (
          <>
            <bdi>{name}</bdi> <span class="tag">{badgeOf(subject)}</span>
          </>
        ) : (
          t("A report")
        )}
      </h3>
      <p class="quiet">
        {dotted(
          t("Reported by {name}", { name: state.roll.nameOf(room.reporter.value!) }),
          first && briefTime(first.time),
          sceneName && t("in {room}", { room: sceneName }),
          by &&
            status !== "open" &&
            t("{status, select, taken {taken} done {done} other {answered}} by {name}", {
              status,
              name: state.nameOf(by),
            }),
        )}
      </p>
      {report?.reason && (
        <p class="said" dir="auto">
          {report.reason}
        </p>
      )}
      {!report && isIn && (
        <p>
          {first?.isLocked
            ? sentences(first.text, t("A colleague who can read it can share it again."))
            : t("Its text has not come yet, or was withdrawn.")}
        </p>
      )}
      {exhibits.map((exhibit) => (
        <Quotation session={session} exhibit={exhibit} />
      ))}
      {event && exhibits.length === 0 && (
        <p class="quiet">{t("The message itself is not at hand.")}</p>
      )}
      <div class="report-buttons">
        {!isIn && (
          <ActionButton class="primary" act={join}>
            {t("Read")}
          </ActionButton>
        )}
        {isIn && (status === "open" || status === "unknown") && (
          <ActionButton class="primary" act={mark("taken")}>
            {t("Take")}
          </ActionButton>
        )}
        {isIn && status !== "done" && (
          <ActionButton act={mark("done")}>{t("Mark as done")}</ActionButton>
        )}
        {isIn && (status === "taken" || status === "done") && (
          <ActionButton act={mark("open")}>{t("Reopen")}</ActionButton>
        )}
        {isIn && (
          <a class="pill" href={hrefOf("room", room.id)}>
            {room.reading.unread.value > 0
              ? t("Conversation ({count, number} new)", { count: room.reading.unread.value })
              : t("Conversation")}
          </a>
        )}
        {report && (
          <ActionButton act={() => copy(room, report).then(shareStatus)}>
            {t("Share again")}
          </ActionButton>
        )}
      </div>
      {report && status !== "done" && (
        <Sanctions
          room={room}
          report={{ ...report, event: exhibits.some(Boolean) ? event : undefined }}
          name={name}
          isPublic={sceneName !== undefined && !session.readersOf(scene!).isSealed.value}
        />
      )}
    </article>
  );
}

function Quotation({ session, exhibit }: { session: Session; exhibit?: Exhibit }) {
  if (!exhibit)
    return (
      <p class="problem">{t("A part of the evidence cannot be verified, and is not shown.")}</p>
    );
  return (
    <figure>
      {exhibit.file && <FileView session={session} file={exhibit.file} text={exhibit.text} />}
      <blockquote class="said" dir="auto">
        {exhibit.text}
      </blockquote>
      <figcaption class="quiet">
        <Icon name="check" size={14} />{" "}
        {dotted(
          t("Signed by this person"),
          exhibit.isEdit
            ? t("edit of {time}", { time: briefTime(exhibit.clock) })
            : briefTime(exhibit.clock),
          exhibit.isPrivate && t("in a private room"),
          exhibit.file && t("Save the file to keep it: it is erased with its message"),
        )}
      </figcaption>
    </figure>
  );
}
