package harbor.node.carry;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullOfCargoTest {
  @ParameterizedTest(name = "after {0} messages")
  @CsvSource({"10, true", "300, false"})
  void aPhoneOnAWifiWithNoServerTakesOffersOnlyWhileItHasRoom(
      int messages, boolean takes, @TempDir Path folder) {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    try (Carrier carrier = new Carrier(crowd, folder, new CarryingSpace(60_000), false)) {
      for (Device talker : crowd.attendees(messages)) crowd.post(talker, room, 60, null);
      carrier.listen();
      Device ana = crowd.enrol(Role.ATTENDEE);
      Event post = crowd.post(ana, room, 60, null);
      for (int second = 0; second < 180; second++) {
        carrier.hear(ana, new Item.Ping(null, second));
        carrier.pass(1_000);
      }

      carrier.hear(ana, new Item.Offer(carrier.device.id(), true, List.of(post.id().hint())));
      carrier.pass(30_000);

      boolean hasAsked =
          carrier.said.stream()
              .anyMatch(
                  it -> it instanceof Item.Want want && want.hints().contains(post.id().hint()));
      assertThat(hasAsked).isEqualTo(takes);
    }
  }
}
