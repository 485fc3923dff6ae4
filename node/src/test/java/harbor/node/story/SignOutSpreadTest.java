package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.SignOut;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sign-out reaches the phones that seal to its device, though they hold only their own rooms. */
class SignOutSpreadTest {
  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final Peer ana = venue.member("ana");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPhoneHearsOfAReadersSignOut(boolean missesTheNews) {
    makeTheVenueBusy();
    Peer laptop = venue.bystander("ben");
    Device ben = laptop.device;
    home.publish(ben.enrolment());
    home.publish(laptop.actIn(EventId.VENUE, new Action.Rename("Ben Adler")));
    allowNoSpareAir();
    venue.internet.connect(ana);
    venue.pass(60_000);
    Action sealed = new Action.Create(JoinRule.INVITE, PowerLevels.USUAL, true);
    ana.actIn(ana.actIn(EventId.VENUE, sealed).id(), new Action.Invite(ben.user()));
    venue.within(180_000, () -> ana.holds(ben.enrolment()));
    assertThat(ana.held()).hasSizeLessThan(1_000);

    Event signOut = SignOut.of(ben);
    if (missesTheNews) venue.internet.jam(item -> true);
    home.publish(signOut);
    venue.pass(5_000);
    allowNoSpareAir();

    venue.within(missesTheNews ? 180_000 : 10_000, () -> ana.holds(signOut));
  }

  /** Or the phone could fetch the whole store. */
  private void allowNoSpareAir() {
    venue.internet.jam(item -> item instanceof Item.Query query && query.ofStore() != null);
  }

  private void makeTheVenueBusy() {
    for (int i = 0; i < 4_600; i++) home.publish(venue.enrol("Guest", Role.ATTENDEE).enrolment());
    venue.pass(600_000);
  }
}
