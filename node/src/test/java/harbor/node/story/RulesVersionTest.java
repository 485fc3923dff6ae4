package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.sync.frame.Frame;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of different releases say so, and do not just fall silent. */
class RulesVersionTest {
  private final Conference venue = new Conference(3);
  private final Peer gateway = venue.gateway("gateway");
  private final Peer ana = venue.member("ana");

  @Test
  void aNodeThatHearsOfLaterRulesAsksForAnUpgradeAndRefusesNothing() {
    Peer olga = new Peer(venue, venue.organiser);
    gateway.actIn(EventId.VENUE, new Action.AnnounceRules(Body.Rules.LATEST + 1));
    venue.meet(gateway, olga, ana);
    olga.restart();
    venue.pass(30_000);

    assertThat(olga.replica().status().needsUpgrade()).isTrue();
    assertThat(olga.replica().status().mayBeIncomplete()).isTrue();
    assertThat(olga.ask(new Action.Ban(ana.device.user()), null).confirmations).hasSize(1);
  }

  @Test
  void aRevocationTakesThatBack() {
    gateway.actIn(EventId.VENUE, new Action.AnnounceRules(Body.Rules.LATEST + 1));
    venue.meet(gateway, ana);

    ana.publish(venue.revoke(gateway.device.user(), Revocation.Reason.STOLEN, Cut.KEEPS_NOTHING));

    assertThat(ana.replica().status().needsUpgrade()).isFalse();
  }

  @Test
  void anAttendeesWordAndTodaysVersionAskForNothing() {
    ana.actIn(EventId.VENUE, new Action.AnnounceRules(Body.Rules.LATEST + 1));
    gateway.actIn(EventId.VENUE, new Action.AnnounceRules(Body.Rules.LATEST));
    venue.meet(gateway, ana);

    assertThat(gateway.replica().status().needsUpgrade()).isFalse();
  }

  @Test
  void aServerAnnouncesItsRulesOnceAndOnlyInAVenueThatHasHadOthers() {
    venue.pass(30_000);
    assertThat(announcements()).isEmpty();

    gateway.publish(creationOfVersion2());
    venue.pass(30_000);
    gateway.restart();
    venue.pass(30_000);

    assertThat(announcements()).containsExactly(new Body.Rules(Body.Rules.LATEST));
  }

  private List<Body> announcements() {
    return gateway.disk.events().pageAfter(EventId.VENUE, null, 99).stream()
        .filter(each -> each.kind() == Kind.RULES)
        .map(each -> each.roomEvent().body())
        .toList();
  }

  /** It differs from one of today only in its header. */
  private Event creationOfVersion2() {
    byte[] bytes = venue.creation.bytes().clone();
    bytes[0] = (byte) (bytes[0] - 0x20);
    Event old = Event.decode(bytes);
    byte[] statement = venue.organiser.venue().statement("event", old.signedContent());
    return old.withSignature(venue.organiser.key().sign(statement));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNodeOfAnEarlierReleaseIsRefusedAndNamed(int version) {
    byte[] frame =
        new Frame(Frame.tagOf(ana.device.venue()), ana.device.id(), false, List.of()).encode();
    frame[0] = (byte) (version << 1);

    gateway.tell(replica -> replica.heard(gateway.radio, Link.EVERYONE, frame));

    assertThat(gateway.replica().outdatedNeighbours()).containsExactly(ana.device.id());
    assertThat(gateway.replica().status().neighbours()).isZero();
    venue.pass(180_000);
    assertThat(gateway.replica().outdatedNeighbours()).isEmpty();
  }
}
