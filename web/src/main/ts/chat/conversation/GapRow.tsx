import { t } from "../../common/i18n";
import { percentFetched } from "../model/gaps";
import type { Room } from "../model/Room";
import { ActionButton } from "../ui/ActionButton";

/** Stands where messages are missing from the timeline. */
export function GapRow({ room }: { room: Room }) {
  const { timeline, session } = room;
  const gap = timeline.missing.value;
  if (!gap || !timeline.waitsForNode.value)
    return <p class="notice">{t("Loading earlier messages…")}</p>;
  const status = session.status.value;
  const isAlone = session.connection.value !== "live" || !(status?.neighbours || status?.online);
  const percent = percentFetched(gap);
  return (
    <div class="gap" role="group" aria-label={t("Missing messages")}>
      <p>
        <strong>
          {isAlone ? t("Earlier messages are missing") : t("Fetching earlier messages…")}
        </strong>
      </p>
      {percent !== undefined && <progress max={100} value={percent} aria-label={t("Fetched")} />}
      <p>
        {percent !== undefined &&
          `${t("{share, number, percent} have come.", { share: percent / 100 })} `}
        {isAlone ? t("More will come when others are near.") : t("The newest come first.")}
      </p>
      {timeline.showsBeyondHole.value ? (
        <p>{t("Some may be missing further up, too.")}</p>
      ) : (
        <ActionButton class="pill" act={() => timeline.loadBeyondHole()}>
          {t("Show what is here from before")}
        </ActionButton>
      )}
    </div>
  );
}
