package harbor.node;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptRationTest {
  /** Two million messages, and a quarter as many joins and other events. */
  private static final int EVENTS = 2_500_000;

  private final Random random = new Random(1);
  private final Device home =
      Device.enrol(
          PrintedBadge.issue(SigningKey.generate(random), new UserId(1), Role.HOME, "Home", random),
          SigningKey.generate(random));
  private final Map<Integer, Integer> weights = new HashMap<>();

  /** In the worst case, where no event stands for an earlier one. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10, 50, 1_000})
  void receiptsForTheLargestVenueLeaveTheReserve(int eventsPerSecond) {
    ReceiptRation ration = new ReceiptRation(0);
    long left = Allowance.USUAL.honestStaffShare();
    int unnamed = 0;
    for (long i = 0; i < EVENTS; i++) {
      long now = i * 1_000 / eventsPerSecond;
      ration.earn(left);
      if (++unnamed < Body.HomeReceipt.COUNT_MAX && ration.dueAt() > now) continue;
      ration.spend(now);
      left -= weights.computeIfAbsent(unnamed, this::weightOfReceiptFor);
      unnamed = 0;
    }

    assertThat(left).isGreaterThan(ReceiptRation.RESERVED_WEIGHT);
  }

  private int weightOfReceiptFor(int count) {
    Body body = new Body.HomeReceipt(LongStream.range(0, count).boxed().toList());
    EventId previous = home.enrolment().id();
    return home.sign(
            new Draft(
                EventId.VENUE, 50_000, previous, 1, null, Citations.INHERITED, List.of(), body))
        .weight();
  }
}
