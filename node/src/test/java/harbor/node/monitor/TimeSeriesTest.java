package harbor.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Status;
import harbor.node.delivery.UndeliveredCounts;
import harbor.node.store.Space;
import harbor.room.identity.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimeSeriesTest {
  private static final long THREE_DAYS_MILLIS = 3 * 86_400_000L;

  @Test
  void afterThreeDaysEachSpanIsCoveredByAsManyReadingsAsAtFirst() {
    TimeSeries timeSeries = new TimeSeries();
    for (long at = 0; at <= THREE_DAYS_MILLIS; at += 2_500) timeSeries.add(reading(at));

    for (TimeSeries.Span span : TimeSeries.Span.values()) {
      List<Reading> kept = timeSeries.over(span);
      assertThat(kept).hasSize(TimeSeries.STEPS + 1);
      assertThat(kept.get(0).steadyMillis()).isEqualTo(THREE_DAYS_MILLIS - span.millis());
    }
    assertThat(timeSeries.before(reading(THREE_DAYS_MILLIS), 60_000).steadyMillis())
        .isEqualTo(THREE_DAYS_MILLIS - 60_000);
  }

  private static Reading reading(long at) {
    return new Reading(
        at,
        at,
        new Status(Role.HOME, 0, false, true, false, false, 0, false, 0, false),
        0,
        List.of(),
        List.of(),
        new UndeliveredCounts(0, 0),
        0,
        0,
        0,
        Waits.NONE,
        new Space(0, 0),
        new Reading.Clients(0, 0, 0, Map.of()),
        new Reading.People(0, 0),
        true,
        List.of(),
        Reading.MissingHomes.NONE);
  }
}
