import { useEffect } from "preact/hooks";
import type { Session } from "../model/Session";
import { soundAlarm, unlockAlarm } from "./alarm";
import { soundUrgentNews, tellOfShownNews } from "./heed";
import { FirstReading } from "./HouseRules";
import { Offer } from "./Offer";

// Only Safari needs it, and has that event. At once, so that the tap which signs in serves.
if ("GestureEvent" in window) addEventListener("click", unlockAlarm, { capture: true, once: true });

/** All that makes sure that the organisers' word arrives. */
export function Notices({ session }: { session: Session }) {
  useEffect(() => soundUrgentNews(session, soundAlarm), [session]);
  useEffect(() => tellOfShownNews(session), [session]);
  if (!session.ready.value) return null;
  return (
    <>
      <Offer session={session} />
      <FirstReading session={session} />
    </>
  );
}
