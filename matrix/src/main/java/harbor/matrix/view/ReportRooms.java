package harbor.matrix.view;

import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A report belongs to the staff. A ban of its reporter from the venue withdraws its name and its
 * text like all that she wrote, and the staff are shown both all the same.
 */
public final class ReportRooms {
  public static final String NAME = "Report to the staff";

  /** A report's text follows its invitations, and is a heading and a few pieces of evidence. */
  private static final int OPENING_EVENTS = 256;

  private static final int FILED_MAX = 16;

  private ReportRooms() {}

  public static boolean isReport(Room room, History history) {
    return room.isSealed()
        && (NAME.equals(room.setting(Body.Setting.NAME)) || withdrawnName(room, history) != null);
  }

  /** The event that made the room a report, if its reporter has been banned since. */
  static @Nullable Placed withdrawnName(Room room, History history) {
    if (!room.isSealed() || !history.isBanned(room.id().author())) return null;
    for (Placed each : history.stateEvents(room.id()))
      if (each.roomEvent().body() instanceof Body.Setting setting
          && setting.key().equals(Body.Setting.NAME))
        return isByReporter(each) && setting.value().equals(NAME) ? each : null;
    return null;
  }

  /** The first messages of a reporter who has been banned, unless they are deleted or erased. */
  public static List<Entry> withdrawnText(Room room, History history) {
    if (withdrawnName(room, history) == null) return List.of();
    return room.pageAfter(null, OPENING_EVENTS).stream()
        .filter(each -> each.redaction() == null)
        .map(Entry::placed)
        .filter(each -> each.kind() == Kind.MESSAGE && isByReporter(each) && !each.event().isStub())
        .limit(FILED_MAX)
        .map(ReportRooms::asFiled)
        .collect(Collectors.toList());
  }

  static Entry asFiled(Placed placed) {
    return new Entry(placed, Verdict.ACCEPTED, null, null);
  }

  private static boolean isByReporter(Placed placed) {
    return placed.roomEvent().sender().equals(placed.room().author());
  }
}
