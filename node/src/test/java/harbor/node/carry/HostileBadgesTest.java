package harbor.node.carry;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What hostile badges can still do to a phone. Each story holds without them. */
class HostileBadgesTest {
  private static final CarryingSpace SPACE = new CarryingSpace(1_000_000);

  private final Crowd crowd = new Crowd(1);
  private final EventId den = crowd.room();
  private final Carrier carrier;

  HostileBadgesTest(@TempDir Path folder) {
    carrier = new Carrier(crowd, folder, SPACE, false);
  }

  @AfterEach
  void close() {
    carrier.close();
  }

  @Test
  void otherPeoplesTalkStaysWithinTheBound() {
    for (Device talker : crowd.attendees(100)) {
      for (int i = 0; i < 20; i++) crowd.post(talker, den, 1_000, null);
      carrier.listen();
    }
    carrier.pass(10_000);

    assertThat(carrier.sizeWithout(Set.of())).isLessThan(2 * SPACE.bytes());
  }

  @Test
  @ExpectedToFail(
      value = "A room to which the user is invited counts as her own",
      withExceptions = AssertionError.class)
  void soItDoesAfterAnInvitationThatIsNotAnswered() {
    Device host = crowd.enrol(Role.ATTENDEE);
    crowd.post(host, den, 1, null);
    crowd.act(host, den, new Action.Invite(carrier.device.user(), ""));

    otherPeoplesTalkStaysWithinTheBound();
  }

  @Test
  void aNewcomerGetsAReceipt() {
    Event post = postAndClaim(crowd.enrol(Role.ATTENDEE));
    carrier.pass(5_000);

    assertThat(carrier.receipted).contains(post.id());
  }

  @Test
  @ExpectedToFail(
      value = "No receipt may be broken, and the room for them is finite",
      withExceptions = AssertionError.class)
  void soSheDoesAfterTwoHundredBadgesHaveClaimedAllThatTheyCan() {
    List<Device> flooders = crowd.attendees(200);
    for (int round = 0; round < 10; round++) flooders.forEach(this::postAndClaim);

    aNewcomerGetsAReceipt();
  }

  @Test
  void aCountThatIsNotRepeatedIsForgotten() {
    hearFalseCount();
    carrier.pass(600_000);

    assertThat(carrier.replica().status().catchingUp()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "An honest neighbour who cannot hear this phone sends the same frames",
      withExceptions = AssertionError.class)
  void soIsOneThatIsRepeatedForAnHourAndNeverMadeGood() {
    for (int minute = 0; minute < 60; minute++) {
      hearFalseCount();
      carrier.pass(60_000);
    }

    assertThat(carrier.replica().status().catchingUp()).isFalse();
  }

  private void hearFalseCount() {
    List<Item.Digest> digests = List.of(new Item.Digest(Range.ALL, 50, 0));
    carrier.hear(
        crowd.gateway, new Item.Summary(0, digests, null, new Item.Appetite(4_096, false, false)));
  }

  private Event postAndClaim(Device author) {
    Event post = crowd.post(author, den, 1_000, null);
    carrier.miss();
    Set<EventId> past = crowd.withTheirPast(List.of(post.id()));
    carrier.hear(crowd.events.stream().filter(each -> past.contains(each.id())).toList());
    carrier.claim(author, post);
    return post;
  }
}
