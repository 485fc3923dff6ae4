package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A page names the namesakes of its authors, and a revocation has no author. */
class RevocationInAPageTest {
  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final Peer ana = venue.member("ana");
  private final Peer thief = venue.member("thief");

  @Test
  void aServerLooksOnlyForTheNamesakesOfPeople() {
    List<UserId> sought = new ArrayList<>();
    home.tell(
        replica ->
            replica
                .searches()
                .findNamesakesBy(
                    user -> {
                      sought.add(user);
                      return Stream.empty();
                    }));
    home.publish(ana.device.enrolment());
    for (int i = 0; i < 4_600; i++) home.publish(ana.post("number " + i));
    Event stolen = thief.post("It is me");
    venue.internet.connect(ana);
    venue.internet.connect(thief);
    venue.pass(600_000);
    Event newest = ana.act(new Action.Post("Is it?", stolen.id()));
    Event revocation = venue.revoke(thief.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING);
    home.publish(revocation);
    venue.pass(600_000);
    sought.clear();

    Peer late = venue.member("late");
    venue.internet.connect(late);
    venue.within(60_000, () -> late.shows(newest) && late.holds(revocation));

    assertThat(late.shows(stolen)).isFalse();
    assertThat(sought).contains(ana.device.user()).doesNotContainNull();
  }
}
