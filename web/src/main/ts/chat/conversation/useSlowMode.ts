import { useEffect, useState } from "preact/hooks";
import type { Room } from "../model/Room";

/** The seconds until slow mode lets the user post again, counted down. */
export function useSlowMode(room: Room): number {
  const { state, session } = room;
  const millis = state.may(session.user, "state_default") ? 0 : 1_000 * state.slowModeSeconds.value;
  const left = millis > 0 ? lastPostIn(room) + millis - Date.now() : 0;
  // A post from the future has a wrong clock, and only the node can judge that.
  const wait = left > 0 && left <= millis + 1_000 ? Math.ceil(Math.min(left, millis) / 1_000) : 0;
  const [, redraw] = useState(0);
  useEffect(() => {
    if (wait === 0) return undefined;
    const timer = setTimeout(() => redraw(Date.now()), left - (wait - 1) * 1_000);
    return () => clearTimeout(timer);
  });
  return wait;
}

function lastPostIn({ messages, outgoing, session }: Room): number {
  const sent = messages.value.filter(({ sender }) => sender === session.user).slice(-1);
  const waiting = outgoing.value.filter(({ deed, refusal }) => deed.kind === "post" && !refusal);
  return Math.max(-Infinity, ...[...sent, ...waiting].map(({ time }) => time));
}
