import { signal } from "@preact/signals";
import { useEffect, useRef } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { RestorableNote } from "../later/later";
import { roomPath } from "../model/requests";
import { hasOwnWithdrawn, mayRestore, restorable } from "../model/restorable";
import type { Room } from "../model/Room";

/** No sync tells of talk that arrives withdrawn. */
const ASK_EVERY_MILLIS = 5_000;

/** An entry of `/restorable`. */
export interface Talk {
  event_id: string;
  sender: string;
  origin_server_ts: number;
  kind: "message" | "edit" | "reaction" | "redaction";
  body?: string;
  unwitnessed?: boolean;
}

/** Of the room that is open. */
const offered = signal<Talk[]>([]);

export const awaitsRestoring = (id: string) => offered.value.some((each) => each.event_id === id);

/**
 * Talk that was withdrawn although it was written before its author lost the right to post. A
 * moderator can restore it here, and its author is told that it waits for that.
 */
export function Restorable({ room }: { room: Room }) {
  const { session } = room;
  const isWanted =
    (mayRestore(room) || hasOwnWithdrawn(room)) && session.connection.value === "live";
  const isOpen = useRef(false);
  const ask = async () => {
    const path = HARBOR + roomPath(room.id, "restorable");
    const { chunk } = await session.request<{ chunk: Talk[] }>("GET", path);
    // Those that are folded are in the conversation, and are restored from there.
    const hidden = chunk.filter((each) => !each.unwitnessed);
    if (isOpen.current) offered.value = hidden;
    restorable.value = { ...restorable.value, [room.id]: hidden.map((each) => each.event_id) };
  };
  useEffect(() => {
    if (!isWanted) return;
    isOpen.current = true;
    const askIfSeen = () => void (document.hidden || ask().catch(() => {}));
    const timer = setInterval(askIfSeen, ASK_EVERY_MILLIS);
    askIfSeen();
    return () => {
      clearInterval(timer);
      isOpen.current = false;
      offered.value = [];
    };
  }, [isWanted]);
  if (offered.value.length === 0) return null;
  return <RestorableNote room={room} all={offered.value} ask={ask} />;
}
