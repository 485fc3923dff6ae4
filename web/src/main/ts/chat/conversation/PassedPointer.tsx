import type { Room } from "../model/Room";
import { unreadInWords } from "../rooms/counts";
import { Icon } from "../ui/Icon";
import { counted } from "./words";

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
          ? `${counted(passed.length, "earlier message")} arrived`
          : `${count.endsWith("+") || areAllLoaded ? count : `${count}+`} unread`}
      </button>
      {mentions[0] && (
        <button
          aria-label={`Go to ${counted(mentions.length, "unread mention")}`}
          onClick={() => room.jumpTo(mentions[0]!.id)}
        >
          @ {mentions.length}
        </button>
      )}
      <button
        aria-label="Mark them as read"
        title="Mark them as read"
        onClick={() => reading.dismissPassed()}
      >
        <Icon name="close" size={18} />
      </button>
    </div>
  );
}
