import { dotted, t } from "../../common/i18n";
import { roomPath } from "../model/requests";
import type { Session } from "../model/Session";
import { ActionButton } from "../ui/ActionButton";
import { hrefOf } from "../ui/route";
import { clockOf, type Talk } from "./talks";

interface Props {
  session: Session;
  talk: Talk;
}

const STAR = "M12 3l2.8 5.8 6.2.9-4.5 4.4 1.1 6.3-5.6-3-5.6 3 1.1-6.3L3 9.7l6.2-.9z";

export function TalkRow({ session, talk }: Props) {
  return (
    <li class="row listing talk">
      <span class="talk-time">
        <strong>{clockOf(talk.start)}</strong> {clockOf(talk.end)}
      </span>
      <a class="lines" href={hrefOf("programme", talk.id)}>
        <bdi class="name">{talk.isCancelled ? <s>{talk.title}</s> : talk.title}</bdi>
        <span class="preview">{dotted(talk.hall, talk.track)}</span>
        <bdi class="preview">{talk.people}</bdi>
        {(talk.isCancelled || talk.was) && (
          <span class="talk-change">
            {talk.isCancelled ? t("Cancelled") : t("Moved", {}, "of a talk")}
          </span>
        )}
      </a>
      <span class="talk-deeds">
        <Star session={session} talk={talk} />
        {!talk.isCancelled && <RoomButton session={session} talk={talk} />}
      </span>
    </li>
  );
}

export function Star({ session, talk }: Props) {
  const isStarred = session.choices.isStarred(talk.id);
  return (
    <button
      type="button"
      class="icon-button star"
      aria-label={t("In my agenda: {title}", { title: talk.title })}
      aria-pressed={isStarred}
      onClick={() => session.choices.setStarred(talk.id, !isStarred)}
    >
      <svg class="icon" viewBox="0 0 24 24" width={24} height={24} aria-hidden="true">
        <path d={STAR} />
      </svg>
    </button>
  );
}

const isInRoomOf = (session: Session, talk: Talk) =>
  session.room(talk.room)?.membership.value === "join";

/** Joins the talk's room if need be, and goes to that part of it. */
export async function enter(session: Session, talk: Talk, ...part: string[]) {
  if (!isInRoomOf(session, talk)) await session.request("POST", roomPath(talk.room, "join"), {});
  location.hash = hrefOf("room", talk.room, ...part);
}

function RoomButton({ session, talk }: Props) {
  const { title } = talk;
  return isInRoomOf(session, talk) ? (
    <a
      class="pill"
      href={hrefOf("room", talk.room)}
      aria-label={t("Open the room of {title}", { title })}
    >
      {t("Open")}
    </a>
  ) : (
    <ActionButton
      class="pill"
      label={t("Join the room of {title}", { title })}
      act={() => enter(session, talk)}
    >
      {t("Join")}
    </ActionButton>
  );
}
