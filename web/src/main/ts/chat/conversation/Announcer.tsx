import { useEffect, useState } from "preact/hooks";
import { afterColon, t } from "../../common/i18n";
import { isReadable } from "../model/messages";
import type { Room } from "../model/Room";
import { whereItIs } from "./DeliveryMark";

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
      setNews(
        many
          ? t("{count, plural, one {# message} other {# messages}} arrived", {
              count: gathered.length,
            })
          : gathered.join(". "),
      );
      gathered = [];
    }, GATHER_MILLIS);
    const stop = session.onMessage((where, { sender, text, order }) => {
      if (where !== room) return;
      const name = room.state.nameOf(sender);
      const isEarlier = order < room.reading.upTo.peek();
      gathered.push(
        isEarlier
          ? t("{name}, earlier: {text}", { name, text })
          : t("{name}: {text}", { name, text }),
      );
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
    return t(
      "{count, plural, one {Your last message is not sent yet} other {# messages of yours are not sent yet}}",
      { count: unsent.length },
    );
  }
  const own = [...room.messages.value].reverse().find(({ sender }) => sender === session.user);
  const delivery = own && isReadable(own) && session.deliveries.of(own.id);
  return delivery
    ? t("Your last message: {place}", { place: afterColon(whereItIs(delivery, session)) })
    : "";
}
