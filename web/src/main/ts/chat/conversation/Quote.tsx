import { useEffect, useState } from "preact/hooks";
import { loneMessage, type Message } from "../model/messages";
import type { Room } from "../model/Room";
import { tintOf } from "../ui/Avatar";
import { whyWithdrawn } from "./words";

const QUOTED_MAX = 200;

/** A message in brief, fetched if it is not loaded. Always two lines high, so nothing jumps. */
export function Quote({ room, id }: { room: Room; id: string }) {
  const loaded = room.message(id);
  const [fetched, setFetched] = useState<Message | "missing">();
  const live = room.session.connection.value === "live";
  // A sync replaces or withdraws it even when it lies before what is shown.
  const copy = room.timeline.get(id);
  useEffect(() => {
    if (loaded || !live) return;
    room.timeline.fetch(id).then(
      (event) => setFetched(event ? loneMessage(event) : "missing"),
      () => {},
    );
  }, [id, !loaded, live, copy]);
  const message = loaded ?? (fetched !== "missing" && fetched?.id === id ? fetched : undefined);
  return (
    <span class={`quote ${message ? tintOf(message.sender) : ""}`}>
      <span class="unseen">In reply to </span>
      <bdi>{message ? room.state.nameOf(message.sender) : "An earlier message"}</bdi>
      <span dir="auto">{message ? gistOf(message, room) : fetched ? "Not available" : "…"}</span>
    </span>
  );
}

function gistOf({ text, deletion, withdrawn, sender }: Message, room: Room): string {
  if (room.session.blocked.has(sender)) return "Blocked";
  if (withdrawn) return `Withdrawn: ${whyWithdrawn(withdrawn, "its sender")}`;
  return deletion ? "Deleted" : text.slice(0, QUOTED_MAX);
}
