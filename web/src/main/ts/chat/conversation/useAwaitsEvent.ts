import { useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { pause, roomPath } from "../model/requests";
import type { Room } from "../model/Room";

const LOOK_MILLIS = 3_000;

/**
 * Whether the user's own node holds an event of the room that it cannot show yet, though it is
 * otherwise up to date. No sync tells of that, but asking costs no network: a server never says so.
 */
export function useAwaitsEvent(room: Room): boolean {
  const { session } = room;
  const [looks, setLooks] = useState(0);
  const isSettled = useComputed(() => {
    const status = session.connection.value === "live" ? session.status.value : undefined;
    const isPhone = status?.role === "attendee" || status?.role === "organiser";
    return isPhone && !status.catching_up && !status.needs_upgrade;
  }).value;
  const mayAsk = isSettled && room.membership.value === "join" && !room.timeline.missing.value;
  useEffect(() => {
    let isWanted = mayAsk;
    void (async () => {
      for (; isWanted; await pause(LOOK_MILLIS)) {
        if (document.hidden) continue;
        const page = await session
          .request<Record<string, unknown>>("GET", `${roomPath(room.id, "messages")}?dir=b&limit=1`)
          .catch(() => undefined);
        if (isWanted) setLooks((count) => (page?.["chat.harbor.catching_up"] ? count + 1 : 0));
      }
    })();
    return () => ((isWanted = false), setLooks(0));
  }, [room, mayAsk]);
  // Most of what an event needs is only a moment behind it.
  return looks > 1;
}
