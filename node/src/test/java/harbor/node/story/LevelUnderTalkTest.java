package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.commit.Request;
import harbor.room.Action;
import harbor.room.identity.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Under steady talk some events are always on their way. So few say so much here that their talk
 * travels as catch-up, and servers are level all the same.
 */
class LevelUnderTalkTest {
  private static final int SPEAKERS = 16;
  private static final double PER_SECOND = 100;

  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final Peer gateway = venue.gateway("gateway");
  private final SharedLine line = new SharedLine(venue, home, 10_000_000, 200);
  private final Chatter chatter = new Chatter(venue);

  @BeforeEach
  void connect() {
    line.connect(gateway);
    venue.pass(20_000);
    chatter.seat(SPEAKERS, List.of(home, gateway));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversAreLevelAndBanThoughTheTalkNeverPauses(boolean hadAnOutage) {
    Chatter.Guest troll = chatter.join(Role.ATTENDEE, home);
    if (hadAnOutage) line.cut();
    chatter.talk(8_000, PER_SECOND);
    line.mend();
    chatter.talk(8_000, PER_SECOND);

    for (int i = 0; i < 20; i++) {
      chatter.talk(300, PER_SECOND);
      assertThat(home.replica().status().catchingUp()).isFalse();
      assertThat(gateway.replica().status().catchingUp()).isFalse();
    }
    Reply reply = new Reply();
    Action ban = new Action.Ban(troll.device().user(), "");
    gateway.tell(
        each -> each.submit(new Request(venue.organiser, venue.creation.id(), ban, null), reply));
    chatter.talk(2_000, PER_SECOND);
    assertThat(reply.confirmations).hasSize(1);
  }

  @Test
  void aGatewayWhoseLineCannotKeepUpSaysSo() {
    line.bitsPerSecond = 50_000;

    chatter.talk(30_000, PER_SECOND);

    assertThat(gateway.replica().status().catchingUp()).isTrue();
  }

  @Test
  void aLineThatDropsFullPacketsNeverPassesForOnline() {
    line.frameBytesMax = 1_300;
    line.cut();
    venue.pass(10_000);
    line.mend();

    for (int i = 0; i < 200; i++) {
      venue.pass(300);
      assertThat(gateway.replica().status().online()).isFalse();
    }
    line.frameBytesMax = Integer.MAX_VALUE;
    venue.within(30_000, () -> gateway.replica().status().online());
  }
}
