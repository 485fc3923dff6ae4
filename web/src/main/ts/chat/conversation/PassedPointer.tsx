import { numeral, t } from "../../common/i18n";
import type { Room } from "../model/Room";
import { unreadInWords } from "../rooms/counts";
import { Icon } from "../ui/Icon";

/** Leads to the unread messages behind the marker, and to the mentions among them. */
export function PassedPointer({ room, viewFrom }: { room: Room; viewFrom: string }) {
  const { reading, timeline } = room;
  const passed = reading.passed.value;
  const mentions = reading.mentioning.value.filter(({ order }) => order < reading.upTo.value);
  const first = passed[0] ?? mentions[0];
  if (!first) return null;
  const areAllLate = passed.length === reading.late.value.length && passed.length > 0;
  const areAllLoaded = timeline.covers(reading.readThrough);
  const count = unreadInWords(Math.max(passed.length, mentions.length));
  return (
    <div class="late-pointer">
      <button onClick={() => room.jumpTo(first.id)}>
        <Icon name={first.order < viewFrom ? "up" : "down"} size={18} />
        {areAllLate
          ? t("{count, plural, one {# earlier message} other {# earlier messages}} arrived", {
              count: passed.length,
            })
          : t("{count} unread", {
              count: count.endsWith("+") || areAllLoaded ? count : `${count}+`,
            })}
      </button>
      {mentions[0] && (
        <button
          aria-label={t("Go to {count, plural, one {# unread mention} other {# unread mentions}}", {
            count: mentions.length,
          })}
          onClick={() => room.jumpTo(mentions[0]!.id)}
        >
          @ {numeral(mentions.length)}
        </button>
      )}
      <button
        aria-label={t("Mark them as read")}
        title={t("Mark them as read")}
        onClick={() => reading.dismissPassed()}
      >
        <Icon name="close" size={18} />
      </button>
    </div>
  );
}
