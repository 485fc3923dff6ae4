package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.HeardFile;
import harbor.node.folder.LagFile;
import harbor.room.event.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a revocation goes by. */
class HeardFileTest {
  @TempDir Path data;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aDeskThatWasOutOfRangeIsTrustedOnlyOnceItHoldsWhatItMissed(int seed) throws IOException {
    Conference conference = new Conference(seed);
    Peer desk = conference.gateway("desk");
    Peer ana = conference.member("ana");
    Set<Peer> hall = conference.air.hall(desk, conference.gateway("hall"), ana);
    HeardFile heard = new HeardFile(data, desk);
    conference.pass(180_000);
    assertThat(isTrustedWithin(95, conference, desk, heard)).isTrue();

    hall.remove(desk);
    Event missed = ana.post("While the desk is away");
    conference.pass(5_000);
    assertThat(isTrustedWithin(40, conference, desk, heard)).isFalse();

    hall.add(desk);
    assertThat(isTrustedWithin(95, conference, desk, heard)).isTrue();
    assertThat(desk.holds(missed)).isTrue();
  }

  @Test
  void aQuietStreamIsHeardAtBothEnds() throws IOException {
    Conference conference = new Conference(1);
    Peer home = conference.home();
    Peer desk = conference.gateway("desk");
    conference.internet.connect(desk);
    conference.pass(1_800_000);

    assertThat(isTrustedWithin(40, conference, desk, new HeardFile(data, desk))).isTrue();
    assertThat(isTrustedWithin(40, conference, home, new HeardFile(data, home))).isTrue();
  }

  private boolean isTrustedWithin(int seconds, Conference conference, Peer node, HeardFile heard)
      throws IOException {
    long beganAt = node.wallMillis();
    for (int i = 0; i < seconds; i++) {
      conference.pass(1_000);
      heard.say(node.replica().lastHeardAt());
      boolean isLevel = LagFile.Lag.of(node.replica()) == LagFile.Lag.LEVEL;
      if (isLevel && HeardFile.hasHeardSince(data, beganAt)) return true;
    }
    return false;
  }
}
