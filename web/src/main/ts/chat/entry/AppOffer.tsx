import { useEffect, useState } from "preact/hooks";
import { t } from "../../common/i18n";
import { sizeOf } from "../ui/words";

/** It names the app, so that no other can take the badge's secret by claiming the scheme. */
const intoTheApp = (code: string) =>
  `${code.replace("harbor:", "intent:")}#Intent;scheme=harbor;package=chat.harbor;end`;

/** On an Android phone, a link to the app, if this node has it to give, and one into it. */
export function AppOffer({ code }: { code?: string }) {
  const [offer, setOffer] = useState<{ path: string; bytes: number }>();
  useEffect(() => {
    if (!navigator.userAgent.includes("Android")) return;
    fetch("/android")
      .then(async (answer) => answer.ok && setOffer(await answer.json()))
      .catch(() => {});
  }, []);
  if (!offer) return null;

  return (
    <aside class="entry-offer">
      <a href={offer.path} download="harbor.apk">
        {t("Get the Android app ({size})", { size: sizeOf(offer.bytes) })}
      </a>
      <p class="quiet">{t("It also chats over Bluetooth, away from this Wi-Fi.")}</p>
      {code && /^harbor:badge\/[\w/-]+(\?[\w.:+=&[\]-]*)?$/.test(code) && (
        <a href={intoTheApp(code)}>{t("Open this badge in the app")}</a>
      )}
    </aside>
  );
}
