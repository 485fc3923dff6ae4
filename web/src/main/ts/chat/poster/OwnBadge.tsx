import { useSignal } from "@preact/signals";
import encodeQR from "qr";
import { useEffect, useMemo } from "preact/hooks";
import { t } from "../../common/i18n";
import { AppOffer } from "../entry/AppOffer";
import { keptLogin } from "../entry/login";
import type { Session } from "../model/Session";
import { venueSetting } from "../rooms/order";
import { Dialog } from "../ui/Dialog";
import { Icon } from "../ui/Icon";

/** More would make a code that no camera reads. The Android app learns the rest. */
const GATEWAYS_MAX = 8;

/** For a visitor, whose only badge is in this browser. */
export function OwnBadge({ session }: { session: Session }) {
  const code = keptLogin()?.code;
  const isShown = useSignal(false);
  if (!code) return null;
  return (
    <fieldset class="card">
      <legend>{t("Your badge")}</legend>
      <p class="quiet">
        {t(
          "Only this browser has it. Save it to come back as yourself, or to use a second device or the Android app.",
        )}
      </p>
      <button type="button" class="action" onClick={() => (isShown.value = true)}>
        <Icon name="code" /> {t("Show your badge")}
      </button>
      {isShown.value && (
        <Card session={session} code={code} onClose={() => (isShown.value = false)} />
      )}
    </fieldset>
  );
}

/** With the addresses that a printed badge has, for a phone that has met nobody yet. */
function withAddresses(code: string, session: Session): string {
  const lists = { home: venueSetting(session, "home"), gw: venueSetting(session, "gateways") };
  const query = Object.entries(lists)
    .flatMap(([key, list]) => (list ? `${key}=${list.split(",", GATEWAYS_MAX).join("+")}` : []))
    .join("&");
  return query ? `${code}?${query}` : code;
}

function Card({ session, code, onClose }: { session: Session; code: string; onClose(): void }) {
  const whole = withAddresses(code, session);
  const link = `${venueSetting(session, "address") ?? location.origin}/#badge=${whole}`;
  const picture = useMemo(() => {
    const gif = new Uint8Array(encodeQR(link, "gif", { border: 4, scale: 6 }));
    return URL.createObjectURL(new Blob([gif], { type: "image/gif" }));
  }, [link]);
  useEffect(() => () => URL.revokeObjectURL(picture), [picture]);
  return (
    <Dialog title={t("Your badge")} onClose={onClose}>
      <div class="door-sign">
        <img alt={t("QR code of your badge")} src={picture} />
        <p>{t("Scan it with your other device. Whoever sees it can write as you.")}</p>
      </div>
      <label class="field">
        {t("The same as a link")}
        <input readOnly dir="ltr" value={link} onFocus={(event) => event.currentTarget.select()} />
      </label>
      <AppOffer code={whole} />
      <div class="sheet-buttons">
        <a class="pill primary" href={picture} download="harbor-badge.gif">
          {t("Save as a picture")}
        </a>
      </div>
    </Dialog>
  );
}
