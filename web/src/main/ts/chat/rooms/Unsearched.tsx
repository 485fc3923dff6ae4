import { rich, t } from "../../common/i18n";
import { percentFetched } from "../model/gaps";
import type { Session } from "../model/Session";
import type { Finder } from "./Finder";

/** Says which rooms a search could read only in part. */
export function Unsearched({ session, finder }: { session: Session; finder: Finder }) {
  const gaps = Object.entries(finder.gaps.value);
  if (gaps.length === 0) return null;
  const hasMore = gaps.some(
    ([id, gap]) => session.room(id)?.timeline.missing.value?.end !== gap.end,
  );
  return (
    <div class="gap" role="group" aria-label={t("Not searched")}>
      <p>
        <strong>{t("Some earlier messages were not searched")}</strong>
      </p>
      {gaps.map(([id, gap]) => {
        const [percent, room] = [percentFetched(gap), session.room(id)?.state.name.value];
        return (
          <p key={id}>
            {percent
              ? rich(
                  "Only {share, number, percent} of the earlier messages in {room} had reached this device.",
                  { share: percent / 100, room },
                )
              : rich("The earlier messages in {room} had not reached this device.", { room })}
          </p>
        );
      })}
      {hasMore && finder.phase.value !== "searching" && (
        <button type="button" class="pill" onClick={() => finder.restart()}>
          {t("More have come. Search again")}
        </button>
      )}
    </div>
  );
}
