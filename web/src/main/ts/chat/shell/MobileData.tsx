import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { HARBOR } from "../../common/api";
import { t } from "../../common/i18n";
import type { Session } from "../model/Session";
import { reasonOf } from "../ui/FormDialog";
import { toast } from "../ui/Toasts";
import { sizeOf } from "../ui/words";

interface Allowance {
  spent_bytes: number;
  cap_bytes: number;
}

const PATH = `${HARBOR}/mobile_data`;
const CAPS = [0, 5e6, 20e6, 100e6, 1e9];

/** What this phone has spent for other people, and the cap on that. A browser spends nothing. */
export function MobileData({ session }: { session: Session }) {
  const allowance = useSignal<Allowance | undefined>(undefined);
  const role = session.status.value?.role;
  const isPhone = role === "attendee" || role === "organiser";
  const load = async () => {
    if (isPhone) allowance.value = await session.request<Allowance>("GET", PATH);
  };
  useEffect(() => void load().catch(() => {}), [isPhone, session.connection.value]);
  if (!allowance.value) return null;
  const { spent_bytes: spent, cap_bytes: cap } = allowance.value;
  const choose = async (bytes: number) => {
    try {
      allowance.value = await session.request<Allowance>("PUT", PATH, { cap_bytes: bytes });
    } catch (failure) {
      toast(reasonOf(failure), { danger: true });
      allowance.value = { spent_bytes: spent, cap_bytes: cap };
    }
  };
  return (
    <fieldset class="card">
      <legend>{t("Mobile data for others")}</legend>
      {[...new Set([...CAPS, cap])]
        .sort((one, other) => one - other)
        .map((bytes) => (
          <label key={bytes} class="choice">
            <input type="radio" name="cap" checked={bytes === cap} onChange={() => choose(bytes)} />
            {bytes === 0
              ? t("Share no data")
              : t("Up to {size, number} MB a day", { size: bytes / 1e6 })}
          </label>
        ))}
      <p class="quiet">
        {t("When the venue has no internet, phones take turns to carry its messages.")}
      </p>
      <p class="quiet">
        {spent === 0
          ? t("This phone has spent nothing for others today.")
          : t("This phone has spent {size} for others today.", { size: sizeOf(spent) })}
      </p>
    </fieldset>
  );
}
