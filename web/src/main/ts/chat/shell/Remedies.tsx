import { useComputed } from "@preact/signals";
import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { isAnnouncements } from "../model/Room";
import type { Session } from "../model/Session";
import { stalledUses } from "../model/Table";

/** A page moves to another host within this time, and a gateway's line is often back. */
const PATIENCE_MILLIS = 5_000;

/**
 * What the user can do about a fault. When a Wi-Fi loses the internet, a phone moves to mobile data
 * by itself, and its browser then reaches no gateway.
 */
export function Remedies({ session }: { session: Session }) {
  const plight = useLasting(useComputed(() => plightOf(session)).value);
  const atGateway = useComputed(() => session.status.value?.role === "gateway").value;
  useEffect(() => void (atGateway && session.shelf.put("knows a gateway", true)), [atGateway]);
  return (
    <>
      {plight === "lost" && (
        <p class="reach-note">
          {t("At the venue, stay on its Wi-Fi even with no internet, and turn mobile data off.")}
        </p>
      )}
      {plight === "beyond" && (
        <p class="reach-note">
          {t("If you are at the venue, join its Wi-Fi and turn mobile data off to hear the halls.")}
        </p>
      )}
      {stalledUses.value > 0 && (
        <p class="reach-note alarm">
          {t("Nothing is sent until this browser can save again: close Harbor’s other tabs.")}
        </p>
      )}
    </>
  );
}

function plightOf(session: Session): "lost" | "beyond" | undefined {
  const status = session.status.value;
  if (session.connection.value === "lost")
    return session.hosts || session.hosted.value ? "lost" : undefined;
  return status?.role === "home" && !status.gateway_near && hasGateways(session)
    ? "beyond"
    : undefined;
}

const hasGateways = ({ rooms, shelf }: Session) =>
  shelf.get("knows a gateway") ||
  rooms.value.some((room) => isAnnouncements(room) && room.state.setting("gateways"));

/** The value, once it has held for a while. */
function useLasting<T>(value: T): T | undefined {
  const [lasting, setLasting] = useState<T>();
  useEffect(() => {
    const timer = setTimeout(() => setLasting(value), PATIENCE_MILLIS);
    return () => (clearTimeout(timer), setLasting(undefined));
  }, [value]);
  return lasting === value ? value : undefined;
}
