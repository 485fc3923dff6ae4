import type { ComponentChild } from "preact";
import { closureOf } from "../poster/closure";
import { useEffect, useRef, useState } from "preact/hooks";
import { afterColon, t } from "../../common/i18n";
import { isFinal, keepTrying } from "../model/requests";
import { lateFrom, seekLate } from "../model/lateSearch";
import type { Room } from "../model/Room";
import { MODERATOR } from "../model/RoomState";
import { successorOf } from "../people/successor";
import { hrefOf, replaceRoute } from "../ui/route";
import { Announcer } from "./Announcer";
import { Composer } from "./Composer";
import { History } from "./History";
import { Restorable } from "./Restorable";
import type { Row } from "./rows";
import type { RowWindow } from "./RowWindow";
import { Pins } from "./Pins";
import { useAwaitsEvent } from "./useAwaitsEvent";
import { removalFrom } from "./words";

const UNREAD_PAGE = 250;

/** A room's timeline and composer. It fills a flex column. `focus` is a message to go to. */
export function Conversation({ room, focus }: { room: Room; focus?: string }) {
  const list = useRef<RowWindow<Row>>(null);
  const { opened, hasGap } = useLoading(room);
  useEffect(() => {
    if (!focus) return;
    room.jumpTo(focus);
    // Or a reload would come back here, however far the user has read since.
    replaceRoute(hrefOf("room", room.id));
  }, [focus]);
  const obstacle = obstacleIn(room);
  const awaitsEvent = useAwaitsEvent(room);
  return (
    <div class="conversation">
      <Pins room={room} />
      <Restorable room={room} />
      {hasGap && (
        <p class="reach-note alarm" role="status">
          {t("Some earlier messages are missing here. Still trying to load them.")}
        </p>
      )}
      {awaitsEvent && (
        <p class="privacy-note" role="status">
          {t("Something here is still on its way, so others may see more than you do.")}
        </p>
      )}
      {opened ? <History room={room} list={list} /> : <div class="history" />}
      {obstacle ? (
        <p class="no-composer">{obstacle}</p>
      ) : (
        <Composer room={room} onSent={() => list.current?.goToEnd()} />
      )}
      <Announcer room={room} />
    </div>
  );
}

function obstacleIn(room: Room): ComponentChild {
  const { membership, mayPost, state } = room;
  const removal = removalFrom(room);
  const reason = removal && afterColon(removal);
  if (membership.value === "ban")
    return reason ? t("You cannot post here: {reason}", { reason }) : t("You cannot post here.");
  if (membership.value !== "join")
    return reason
      ? t("Only members can post here: {reason}", { reason })
      : t("Only members can post here.");
  if (state.archived.value) return t("This room is archived.");
  const successor = successorOf(room);
  if (successor)
    return (
      <a href={hrefOf("room", successor.id)}>
        {t("You each began a conversation. Go on in the other one.")}
      </a>
    );
  if (mayPost.value) return closureOf(room);
  if (state.levelOf(room.session.user) < 0) return t("You may not post here.");
  const isForModerators = (state.levels.value?.events_default ?? 0) <= MODERATOR;
  return isForModerators
    ? t("Only moderators can post here.")
    : t("Only organisers and admins can post here.");
}

/** Keeps what is shown true while the room is open. Not `opened` while it seeks the first unread. */
function useLoading(room: Room): { opened: boolean; hasGap: boolean } {
  const { timeline, reading, session } = room;
  const readable = room.membership.value === "join" && session.connection.value === "live";
  const reachesMarker = () => timeline.covers(reading.upTo.peek());
  const [opened, setOpened] = useState(() => !readable || !reading.upTo.peek() || reachesMarker());
  const stale = timeline.stale.value;
  const [hasFailed, setHasFailed] = useState(false);
  useEffect(() => {
    if (!readable) return setOpened(true);
    const load = async () => {
      if (!opened) await timeline.loadEarlier(UNREAD_PAGE).finally(() => setOpened(true));
      await timeline.refresh();
      await seekLate(room);
      const from = lateFrom(room);
      if (from && reachesMarker()) await timeline.loadFrom(from);
    };
    // One request can fail while the sync goes on, and then nothing else would ask again.
    return keepTrying(
      () => load().then(() => setHasFailed(false)),
      () => setHasFailed(true),
    );
  }, [readable, stale]);
  const isPast = room.membership.value === "leave" && session.connection.value === "live";
  useEffect(() => {
    if (!isPast || room.messages.peek().length === 0) return;
    timeline.doubtAll();
    return keepTrying(() =>
      timeline.refresh().catch((failure) => isFinal(failure) || Promise.reject(failure)),
    );
  }, [isPast]);
  const oldest = timeline.events.value[0]?.event_id;
  useEffect(() => void room.recallWithdrawn().catch(() => {}), [oldest, stale, readable]);
  return { opened, hasGap: stale && hasFailed };
}
