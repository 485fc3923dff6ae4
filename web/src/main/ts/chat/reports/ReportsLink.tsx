import { numeral, t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { Icon } from "../ui/Icon";
import { hrefOf } from "../ui/route";
import { caseOf, isStaff, queueOf } from "./queue";

export function ReportsLink({ session }: { session: Session }) {
  if (!isStaff(session)) return null;
  const open = queueOf(session).filter((room) => caseOf(room).status === "open").length;
  return (
    <a class="row browse" href={hrefOf("reports")}>
      <span class="avatar square">
        <Icon name="shield" />
      </span>
      {t("Reports")}
      {open > 0 && (
        <span class="count" role="img" aria-label={t("{count, number} open", { count: open })}>
          {numeral(open)}
        </span>
      )}
    </a>
  );
}
