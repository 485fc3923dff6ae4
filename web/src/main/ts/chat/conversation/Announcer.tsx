import { useEffect, useState } from "preact/hooks";
import { isReadable } from "../model/messages";
import type { Room } from "../model/Room";
import { whereItIs } from "./DeliveryMark";
import { counted } from "./words";

const GATHER_MILLIS = 1_000;
const READ_OUT_MAX = 3;

/**
 * Tells a screen reader what is new. The list cannot: its rows come and go with every scroll.
 * A burst is counted, not read out.
 */
export function Announcer({ room }: { room: Room }) {
  const { session } = room;
  const [news, setNews] = useState("");
  useEffect(() => {
    let gathered: string[] = [];
    const timer = setInterval(() => {
      const many = gathered.length > READ_OUT_MAX;
      setNews(many ? `${counted(gathered.length, "message")} arrived` : gathered.join(". "));
      gathered = [];
    }, GATHER_MILLIS);
    const stop = session.onMessage((where, { sender, text, order }) => {
      const when = order < room.reading.upTo.peek() ? ", earlier" : "";
      if (where === room) gathered.push(`${room.state.nameOf(sender)}${when}: ${text}`);
    });
    return () => {
      clearInterval(timer);
      stop();
    };
  }, []);
  return (
    <div class="unseen" aria-live="polite">
      <p>{news}</p>
      <p>{progressIn(room)}</p>
    </div>
  );
}

function progressIn(room: Room): string {
  const { session } = room;
  const unsent = room.outgoing.value.filter(
    ({ deed, eventId }) => deed.kind === "post" && !eventId,
  );
  if (unsent.length > 0) {
    // Each message is unsent for a moment, which is not worth a word.
    const { delayed } = session.outbox;
    const isHeldUp =
      session.connection.value !== "live" ||
      room.outgoing.value.some((it) => it.refusal || delayed.value.has(session.outbox.queueOf(it)));
    if (!isHeldUp) return "";
    return unsent.length === 1
      ? "Your last message is not sent yet"
      : `${unsent.length} messages of yours are not sent yet`;
  }
  const own = [...room.messages.value].reverse().find(({ sender }) => sender === session.user);
  const delivery = own && isReadable(own) && session.deliveries.of(own.id);
  return delivery ? `Your last message: ${whereItIs(delivery, session).toLowerCase()}` : "";
}
