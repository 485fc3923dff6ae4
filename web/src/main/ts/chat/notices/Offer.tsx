import { useSignal } from "@preact/signals";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { systemPermission } from "../shell/notifications";
import { renewPush } from "../shell/webPush";
import { ActionButton } from "../ui/ActionButton";
import { IconButton } from "../ui/Icon";
import { installation } from "./install";

/** An iPhone notifies only from an app on its home screen, and no page can put itself there. */
const needsHomeScreen = () =>
  isSecureContext &&
  (navigator as { standalone?: boolean }).standalone === false &&
  !systemPermission();

/** Offers notifications and installing from the first run on, until she has chosen or declined. */
export function Offer({ session }: { session: Session }) {
  const isDeclined = useSignal(session.shelf.get<boolean>("offered"));
  const permission = useSignal(systemPermission());
  const mayAsk = permission.value === "default";
  const install = installation.value;
  if (!session.hosted.value || isDeclined.value || !(mayAsk || install || needsHomeScreen()))
    return null;
  const allow = async () => {
    permission.value = await Notification.requestPermission();
    renewPush();
  };
  const accept = async () => {
    installation.value = undefined;
    await install!.prompt();
  };
  return (
    <aside class="offer" aria-label={t("Do not miss urgent news")}>
      <div>
        <strong>{t("Do not miss urgent news")}</strong>
        {needsHomeScreen() && (
          <span>
            {t(
              "Tap Share and Add to Home Screen, and sign in there with your badge. Do it before any private talk, which that sign-in could not read.",
            )}
          </span>
        )}
        {mayAsk && (
          <ActionButton class="pill primary" act={allow}>
            {t("Allow notifications")}
          </ActionButton>
        )}
        {install && (
          <ActionButton class="pill" act={accept}>
            {t("Install Harbor")}
          </ActionButton>
        )}
      </div>
      <IconButton
        icon="close"
        label={t("Not now")}
        onClick={() => session.shelf.put("offered", (isDeclined.value = true))}
      />
    </aside>
  );
}
