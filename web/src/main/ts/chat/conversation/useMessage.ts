import { useEffect, useState } from "preact/hooks";
import { loneMessage, type Message } from "../model/messages";
import { keepTrying } from "../model/requests";
import type { Room } from "../model/Room";
import { UNEXPLAINED } from "../model/Timeline";
import { shortened } from "../text/scripts";
import { whyWithdrawn } from "./words";

const GIST_MAX = 200;

/** A message as it reads now, fetched if it is not loaded. Undefined while it is on its way. */
export function useMessage(room: Room, id: string): Message | "missing" | undefined {
  const held = room.message(id);
  // What lies before a gap may have been edited or deleted in it.
  const loaded = held && room.timeline.covers(held.order) ? held : undefined;
  const [fetched, setFetched] = useState<Message | "missing">();
  const live = room.session.connection.value === "live";
  // A sync replaces, withdraws, edits or deletes it even when it lies before what is shown.
  const copy = room.timeline.get(id);
  const isWithdrawn = room.timeline.withdrawnElsewhere.value.has(id);
  const changes = loaded ? "" : room.timeline.changesTo(id);
  useEffect(() => {
    if (loaded) return setFetched(undefined);
    if (!live) return;
    let isCurrent = true;
    const stop = keepTrying(async () => {
      const event = await room.timeline.fetch(id);
      if (isCurrent) setFetched(event ? loneMessage(event) : "missing");
    });
    return () => {
      isCurrent = false;
      stop();
    };
  }, [id, !loaded, live, copy, isWithdrawn, changes, room.timeline.gaps.value]);
  return loaded ?? (fetched === "missing" || fetched?.id === id ? fetched : held);
}

export function gistOf(message: Message | "missing" | undefined, room: Room): string {
  if (!message) return "…";
  if (message === "missing" || message.withdrawn === UNEXPLAINED) return "Not available";
  if (room.session.blocked.has(message.sender)) return "Blocked";
  if (message.withdrawn) return `Withdrawn: ${whyWithdrawn(message.withdrawn, "its sender")}`;
  return message.deletion ? "Deleted" : shortened(message.text, GIST_MAX);
}
