import { useEffect } from "preact/hooks";
import { roomPath } from "../model/requests";
import type { Room } from "../model/Room";
import { ORGANISER } from "../model/RoomState";

const RETRY_MILLIS = 2_000;
const done = new WeakSet<Room>();

/**
 * An organiser's rights rest on an official join. She has none if she came in before the room was
 * public, or under an earlier release. So she joins again, and the host drafts nothing if she has one.
 */
export function OfficialJoin({ room }: { room: Room }) {
  const { session, state } = room;
  const isDue =
    room.membership.value === "join" &&
    state.joinRule.value === "public" &&
    state.levelOf(session.user) === ORGANISER;
  useEffect(() => {
    if (!isDue || done.has(room)) return;
    let timer: number | undefined;
    let isWanted = true;
    const join = (waitMillis: number) =>
      session.request("POST", roomPath(room.id, "join"), {}).then(
        () => done.add(room),
        () => {
          if (isWanted) timer = window.setTimeout(() => join(2 * waitMillis), waitMillis);
        },
      );
    void join(RETRY_MILLIS);
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [room, isDue]);
  return null;
}
