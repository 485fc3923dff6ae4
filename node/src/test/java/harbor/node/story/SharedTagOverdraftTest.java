package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An overdraft by five keys with one tag has a proof of enrolments alone, which must spread too.
 */
class SharedTagOverdraftTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(11);
  private final PrintedBadge badge = venue.print("eve", Role.ATTENDEE);

  /** The keys were found by a search of three million seeds. */
  private final List<Device> eve =
      IntStream.of(210347, 261271, 702175, 775528, 1144808)
          .mapToObj(seed -> new SigningKey(ByteBuffer.allocate(32).putInt(seed).array()))
          .map(key -> Device.enrol(badge, key))
          .toList();

  @ParameterizedTest
  @CsvSource({"5,1,true", "5,4,true", "2,3,true", "5,1,false", "5,4,false", "2,3,false"})
  void nodesThatHoldDifferentKeysComeToAgree(int atHome, int atGateway, boolean byRadio) {
    Peer home = venue.home();
    Peer gateway = venue.gateway("gateway");
    gateway.publish(eve.get(0).enrolment());
    RoomEvent join = sign(null, new Body.Join(null));
    gateway.publish(join);
    gateway.publish(sign(join, new Body.Message("Hello")));
    for (Device each : eve.subList(1, atGateway)) gateway.publish(each.enrolment());
    for (Device each : eve.subList(5 - atHome, 5)) home.publish(each.enrolment());
    assertThat(gateway.timeline()).hasSize(1);

    if (byRadio) venue.air.hall(home, gateway);
    else venue.internet.connect(gateway);

    for (Peer each : List.of(home, gateway))
      venue.within(5 * MINUTE, () -> each.replica().history().hasOverdrafts());
    gateway.restart();
    assertThat(gateway.timeline()).isEmpty();
  }

  private RoomEvent sign(@Nullable RoomEvent previous, Body body) {
    return new RawEvents(venue.creation.id())
        .sign(eve.get(0), previous, venue.wallMillis(), 0, body);
  }
}
