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
    <div class="gap" role="group" aria-label="Not searched">
      <p>
        <strong>Some earlier messages were not searched</strong>
      </p>
      {gaps.map(([id, gap]) => {
        const percent = percentFetched(gap);
        return (
          <p key={id}>
            {percent ? `Only ${percent}% of the earlier messages in ` : "The earlier messages in "}
            <bdi>{session.room(id)?.state.name.value}</bdi>
            {percent ? " had reached this device." : " had not reached this device."}
          </p>
        );
      })}
      {hasMore && finder.phase.value !== "searching" && (
        <button type="button" class="pill" onClick={() => finder.restart()}>
          More have come. Search again
        </button>
      )}
    </div>
  );
}
