import { t } from "../../common/i18n";
import { Icon } from "../ui/Icon";

/** Goes beside the name of an organiser. No name can have this shape or colour. */
export const StaffMark = () => (
  <span class="staff-mark">
    <Icon name="shield" size={12} /> {t("Staff")}
  </span>
);
