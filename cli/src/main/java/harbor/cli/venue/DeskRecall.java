package harbor.cli.venue;

import harbor.room.History;
import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.graph.WholeCut;
import harbor.room.identity.BadgeRange;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Revokes all that a desk has issued or could issue, since whoever has its key can be any of those.
 */
final class DeskRecall {
  private DeskRecall() {}

  /**
   * @param data a node whose history says what the badges in use keep, or null to keep nothing
   */
  static void revoke(VenueFolder venue, BadgeRange range, @Nullable Path data, PrintWriter out)
      throws IOException {
    Map<UserId, Cut> used = new TreeMap<>();
    if (data != null) {
      try (NodeHistory node = new NodeHistory(data, venue.venue())) {
        History history = node.history();
        List<EventId> tips = new ArrayList<>();
        for (UserId each : range.users()) {
          if (history.badgeOf(each) == null) continue;
          WholeCut whole = Revoke.wholeCut(node, venue, each, null);
          used.put(each, whole.cut());
          for (Cut piece : whole.pieces()) tips.addAll(piece.all());
        }
        venue.carry(node.needsNotAtHome(tips));
      }
    }
    int next = range.first().number();
    for (Map.Entry<UserId, Cut> each : used.entrySet()) {
      int number = each.getKey().number();
      add(venue, next, number - 1, Cut.KEEPS_NOTHING);
      add(venue, number, number, each.getValue());
      next = number + 1;
    }
    add(venue, next, range.last().number(), Cut.KEEPS_NOTHING);
    out.printf(
        "The badges that it could issue, %s to %s, are revoked with it. Their holders need new ones.%n",
        range.first(), range.last());
  }

  private static void add(VenueFolder venue, int first, int last, Cut cut) {
    if (first > last) return;
    BadgeRange range = new BadgeRange(new UserId(first), new UserId(last));
    venue.add(
        Revocation.ofRange(
            venue.organiser(), range, Revocation.Reason.STOLEN, cut, System.currentTimeMillis()));
  }
}
