package harbor.cli.venue;

import harbor.matrix.view.Ids;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An organiser's bans from the venue, retirements and erasures. Only whoever revokes her badge can
 * tell a thief's from her own.
 */
record Sanctions(List<Placed> all) {
  Sanctions {
    all = all.stream().sorted(Comparator.comparing(Placed::key)).toList();
  }

  /**
   * @param choice "all", "none", or the numbers that {@link #describe} gives, with commas between
   */
  Cut upholding(String choice) throws IOException {
    List<Placed> chosen = new ArrayList<>();
    if (choice.equals("all")) chosen.addAll(all);
    else if (!choice.equals("none"))
      for (String each : choice.split(",", -1)) chosen.add(numbered(each.strip()));
    for (Placed other : all) {
      RoomEvent earlier = other.roomEvent();
      for (Placed each : chosen) {
        if (earlier.sharesChainWith(each.roomEvent())
            && earlier.sequence() < each.roomEvent().sequence()
            && !chosen.contains(other)) {
          throw new IOException(
              "%d follows %d on the same device, and cannot stay without it: leave it out, and repeat it"
                  .formatted(numberOf(each), numberOf(other)));
        }
      }
    }
    Set<EventId> tips = new HashSet<>();
    for (Placed each : chosen) tips.add(each.id());
    for (Placed each : chosen) tips.remove(each.previous());
    return Cut.at(tips);
  }

  private Placed numbered(String word) throws IOException {
    int number = word.matches("\\d{1,9}") ? Integer.parseInt(word) : 0;
    if (number < 1 || number > all.size())
      throw new IOException(
          "'%s' is not all, none or a number from 1 to %d, so nothing was revoked"
              .formatted(word, all.size()));
    return all.get(number - 1);
  }

  private int numberOf(Placed sanction) {
    return all.indexOf(sanction) + 1;
  }

  String describe(Placed sanction) {
    return "%d. %s, %s at %s from %s"
        .formatted(
            numberOf(sanction),
            sanction.subject(),
            sanction.roomEvent().body() instanceof Body.Retire retire
                ? "revoked as " + Ids.word(retire.why())
                : "banned from the venue",
            Instant.ofEpochMilli(sanction.event().clock()).truncatedTo(ChronoUnit.SECONDS),
            sanction.roomEvent().device());
  }
}
