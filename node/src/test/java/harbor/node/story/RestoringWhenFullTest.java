package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.UserId;
import org.junit.jupiter.api.Test;

class RestoringWhenFullTest {
  @Test
  void aServerThatTookARevocationWhileFullRestoresTheLostBadgesTalkOnceItHasRoom() {
    Conference venue = new Conference(1);
    Peer home = venue.home();
    Peer sam = venue.member("sam");
    UserId badge = sam.device.user();
    venue.meet(home, sam);
    Cut cut = home.replica().history().cutOf(badge);
    Event talk = sam.post("in time");
    venue.meet(home, sam);
    venue.pass(600_000);
    home.disk.setFull(true);
    Event revocation = venue.revoke(badge, Reason.LOST, cut);
    home.tell(replica -> replica.publish(revocation, refusal -> {}));
    venue.pass(60_000);
    assertThat(home.shows(talk)).isFalse();

    home.disk.setFull(false);

    venue.within(300_000, () -> home.shows(talk));
  }
}
