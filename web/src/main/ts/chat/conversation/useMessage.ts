import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import type { RoomEvent } from "../model/events";
import type { Message } from "../model/messages";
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
  const [fetched, setFetched] = useState<RoomEvent | "missing">();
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
      if (isCurrent) setFetched(event ?? "missing");
    });
    return () => {
      isCurrent = false;
      stop();
    };
  }, [id, !loaded, live, copy, isWithdrawn, changes, room.timeline.gaps.value]);
  if (loaded || fetched === "missing") return loaded ?? "missing";
  return fetched?.event_id === id ? room.lone(fetched) : held;
}

export function gistOf(message: Message | "missing" | undefined, room: Room): string {
  if (!message) return "…";
  if (message === "missing" || message.withdrawn === UNEXPLAINED) return t("Not available");
  if (message.isBlocked) return t("Blocked");
  const removal = room.session.screening.removalOf(message.sender);
  if (removal) return removal === "erased" ? t("Erased") : t("Withdrawn: its sender was banned");
  if (message.withdrawn)
    return t("Withdrawn: {reason}", { reason: whyWithdrawn(message.withdrawn, "sender") });
  if (message.folded) return t("An unconfirmed message");
  return message.deletion ? t("Deleted") : shortened(message.text, GIST_MAX);
}
