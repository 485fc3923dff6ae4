import { useEffect, useRef, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import type { RoomEvent } from "../model/events";
import { isMessage } from "../model/messages";
import { isFinal, roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import { reasonOf } from "../ui/FormDialog";
import { POLL, type Poll, type Result } from "./polls";
import { QUESTION } from "./tags";

export type Status = "up" | "approved" | "waiting" | "answered" | "aside";

export interface Item {
  event_id: string;
  sender: string;
  status: Status;
}

export interface Question extends Item {
  text: string;
  /** What the screen has, if it was edited since. */
  approved_text?: string;
  name?: string;
  is_unnamed?: boolean;
  votes: number;
  own_votes?: string[];
  /** For a chair's mark: the question as it reads now, and as it was approved. */
  version?: string;
  approved_version?: string;
}

export type StagePoll = Item & Omit<Poll, "talk"> & Result & { own: number[]; may_close: boolean };

/** See docs/stage.md. */
export interface Stage {
  is_chair: boolean;
  questions: Question[];
  unlisted: number;
  polls: StagePoll[];
  catching_up: boolean;
}

const GAP_MIN_MILLIS = 300;
const GAP_MAX_MILLIS = 5_000;
const RETRY_MILLIS = 2_000;
/** For what no event of the room tells of, such as a new name. */
const REFRESH_MILLIS = 30_000;

function bearsOnStage(event: RoomEvent): boolean {
  const { body = "", membership } = event.content;
  if (isMessage(event)) return body.startsWith(QUESTION) || body.startsWith(POLL);
  return membership !== "join";
}

/** A talk's stage as the node counts it. It is read again when the room's events bear on it. */
export function useStage(room: Room, talk: string): { stage?: Stage; problem?: string } {
  const [found, setFound] = useState<{ stage?: Stage; problem?: string }>({});
  const renew = useRef<(isOwn: boolean) => void>(() => {});
  useEffect(() => {
    const path = `${HARBOR}${roomPath(room.id, "stage")}?talk=${talk}`;
    let [timer, dueAt, turn, shownTurn, isChair] = [0, Infinity, 0, 0, false];
    const readWithin = (millis: number) => {
      if (Date.now() + millis >= dueAt) return;
      clearTimeout(timer);
      dueAt = Date.now() + millis;
      timer = window.setTimeout(read, millis);
    };
    const read = async () => {
      const own = ++turn;
      dueAt = Infinity;
      try {
        const stage = await room.session.request<Stage>("GET", path);
        if (own < shownTurn) return;
        [shownTurn, isChair] = [own, stage.is_chair];
        setFound({ stage });
        readWithin(stage.catching_up ? RETRY_MILLIS : REFRESH_MILLIS);
      } catch (failure) {
        if (own < shownTurn) return;
        setFound(({ stage }) => ({ stage, problem: reasonOf(failure) }));
        if (!isFinal(failure)) readWithin(RETRY_MILLIS);
      }
    };
    // A whole hall hears of each vote at once. Together it asks about 1,000 times a second at most.
    renew.current = (isOwn) => {
      const gap = isChair ? 0 : Math.min(GAP_MAX_MILLIS, room.state.joinedCount.value);
      if (isOwn) readWithin(0);
      else if (dueAt - Date.now() > GAP_MIN_MILLIS + 1.5 * gap)
        readWithin(GAP_MIN_MILLIS + gap * (0.5 + Math.random()));
    };
    return () => {
      clearTimeout(timer);
      [dueAt, shownTurn] = [-Infinity, Infinity];
    };
  }, []);
  const events = room.timeline.events.value.filter(bearsOnStage);
  const underWay = room.outgoing.value.filter(({ eventId }) => !eventId).length;
  useEffect(() => renew.current(true), [underWay, room.session.connection.value]);
  useEffect(() => renew.current(false), [events.length, events[events.length - 1]?.event_id]);
  return found;
}
