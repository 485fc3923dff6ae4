import { t } from "../../common/i18n";

/** Goes beside the name of a visitor: someone who came by the poster, and whom nobody has checked. */
export const GuestMark = () => <span class="staff-mark guest-mark">{t("Guest")}</span>;
