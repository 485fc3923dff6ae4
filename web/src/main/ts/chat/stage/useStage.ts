import { useEffect, useRef, useState } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { orderOf, type RoomEvent } from "../model/events";
import { isMessage } from "../model/messages";
import { isFinal, roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import { reasonOf } from "../ui/FormDialog";
import { isDecision } from "./chairs";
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
/** A whole hall hears of each event at once, so the larger it is, the longer each page waits. */
const MEMBERS_COUNTED_MAX = 4_000;
const MILLIS_PER_MEMBER = { own: 0, decision: 1, audience: 4 };
const RETRY_MILLIS = 2_000;
/** For what no event of the room tells of, such as a new name. */
const REFRESH_MILLIS = 30_000;

type News = keyof typeof MILLIS_PER_MEMBER;

/** Votes are ordered after their poll, so a timeline that is whole from there has them all. */
export function holdsAllVotesOn({ timeline }: Room, id = "") {
  const poll = timeline.get(id);
  return !!poll?.content.body?.startsWith(POLL) && timeline.covers(orderOf(poll));
}

function newsIn(room: Room, event: RoomEvent): News | undefined {
  const { body = "", membership, "m.relates_to": relation } = event.content;
  if (membership === "join") return undefined;
  if (isMessage(event))
    return body.startsWith(POLL) ? "decision" : body.startsWith(QUESTION) ? "audience" : undefined;
  if (event.type !== "m.reaction" || isDecision(relation?.key ?? "")) return "decision";
  return holdsAllVotesOn(room, relation?.event_id) ? undefined : "audience";
}

/** A talk's stage as the node counts it. It is read again when the room's events bear on it. */
export function useStage(room: Room, talk: string, isWanted = true) {
  const [found, setFound] = useState<{ stage?: Stage; problem?: string }>({});
  const renew = useRef<(news: News) => void>(() => {});
  useEffect(() => {
    if (!isWanted) return;
    const path = `${HARBOR}${roomPath(room.id, "stage")}?talk=${talk}`;
    let [timer, dueAt, turn, shownTurn, isChair] = [0, Infinity, 0, 0, false];
    /** Unless a reading is due as soon as this one could be. */
    const readAfter = (leastMillis: number, news: News) => {
      const members = isChair ? 0 : Math.min(MEMBERS_COUNTED_MAX, room.state.joinedCount.value);
      const gap = members * MILLIS_PER_MEMBER[news];
      if (dueAt <= Date.now() + leastMillis + 1.5 * gap) return;
      const millis = leastMillis + gap * (0.5 + Math.random());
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
        readAfter(stage.catching_up ? RETRY_MILLIS : REFRESH_MILLIS, "audience");
      } catch (failure) {
        if (own < shownTurn) return;
        setFound(({ stage }) => ({ stage, problem: reasonOf(failure) }));
        if (!isFinal(failure)) readAfter(RETRY_MILLIS, "decision");
      }
    };
    renew.current = (news) => readAfter(news === "own" ? 0 : GAP_MIN_MILLIS, news);
    return () => {
      clearTimeout(timer);
      [dueAt, shownTurn] = [-Infinity, Infinity];
    };
  }, []);
  const underWay = room.outgoing.value.filter(
    ({ eventId, deed }) =>
      !eventId &&
      (deed.kind !== "react" || isDecision(deed.key) || !holdsAllVotesOn(room, deed.target)),
  );
  useEffect(() => renew.current("own"), [underWay.length, room.session.connection.value]);
  for (const news of ["decision", "audience"] as const) {
    const events = room.timeline.events.value.filter((event) => newsIn(room, event) === news);
    useEffect(() => renew.current(news), [events.length, events.pop()?.event_id]);
  }
  return found;
}
