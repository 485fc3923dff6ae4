package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OpenInvitationsTest {
  private final Conference venue = new Conference(2);
  private final Peer gil = venue.bystander("gil");
  private final Peer ana = venue.bystander("ana");
  private final Peer bob = venue.bystander("bob");
  private final EventId room =
      gil.actIn(EventId.VENUE, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL)).id();

  @Test
  void aPostNeedsAnOpenInvitationThatAnotherMadeAndItsSuccessorsSeldomNameItAgain() {
    gil.actIn(room, new Action.Invite(ana.device.user()));
    venue.meet(gil, ana);
    ana.actIn(room, new Action.Join());
    EventId bobs = gil.actIn(room, new Action.Invite(bob.device.user())).id();
    // It is later than the invitation, and was written without knowing of it.
    say(ana);
    venue.meet(gil, ana);

    List<RoomEvent> posts = Stream.generate(() -> say(ana)).limit(17).toList();

    assertThat(posts).filteredOn(each -> each.needs().contains(bobs)).containsExactly(posts.get(0));
  }

  @Test
  void anInvitationThatHasBeenAcceptedCostsNothing() {
    gil.actIn(room, new Action.Invite(bob.device.user()));
    venue.meet(gil, bob);
    bob.actIn(room, new Action.Join());
    venue.meet(gil, bob);

    assertThat(say(gil).citations().after()).isEmpty();
  }

  private RoomEvent say(Peer author) {
    return author.actIn(room, new Action.Post("hello", null));
  }
}
