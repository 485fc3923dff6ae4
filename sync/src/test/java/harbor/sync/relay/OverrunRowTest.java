package harbor.sync.relay;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Bench;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Frame;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five nodes in a row, each of which hears the broadcasts of its neighbours, and loses none. */
class OverrunRowTest {
  private static final int STEP_MILLIS = 100;

  private final List<Radio> row =
      List.of(Samples.ANA, Samples.BEN, Samples.CY, Samples.GATEWAY, Samples.HOME).stream()
          .map(device -> new Radio(new Rig(device, List.of())))
          .toList();

  private static final class Radio implements Link {
    final Rig rig;
    final List<byte[]> sent = new ArrayList<>();

    Radio(Rig rig) {
      this.rig = rig;
      rig.sync.attach(this);
    }

    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return 244;
    }

    @Override
    public void send(long peer, byte[] frame) {
      sent.add(frame);
    }
  }

  @Test
  void talkReachesTheFarEndWithinTenSeconds() {
    assertTalkIsInTime(0);
  }

  @Test
  void soItDoesThoughEachDropsAFrameNowAndThen() {
    assertTalkIsInTime(10_000);
  }

  @Test
  void soItDoesThoughEachDropsAFrameEverySecond() {
    assertTalkIsInTime(1_000);
  }

  @Test
  @ExpectedToFail(
      value = "Among more than four, a node that keeps dropping frames takes no office",
      withExceptions = AssertionError.class)
  void soItDoesThoughEachAlsoHearsFourWhoCannotRelay() {
    for (Radio radio : row) {
      int tag = Frame.tagOf(Samples.ANA.venue());
      for (int i = 0; i < 4; i++)
        radio.rig.sync.heard(radio, 9, new Frame(tag, Bench.device(i), false, List.of()).encode());
    }
    assertTalkIsInTime(1_000);
  }

  private void assertTalkIsInTime(int dropEveryMillis) {
    pass(60, dropEveryMillis);
    Rig author = row.get(0).rig;
    for (int i = 0; i < 10; i++) {
      Event event = Samples.message(i, "hello");
      author.shelf.add(event);
      author.sync.stored(List.of(new Arrival(event, null, false, false, 0)));
      pass(10, dropEveryMillis);
      assertThat(row.get(row.size() - 1).rig.shelf.add(event))
          .as("message %d is late", i)
          .isFalse();
    }
  }

  private void pass(int seconds, int dropEveryMillis) {
    for (int millis = 0; millis < 1_000 * seconds; millis += STEP_MILLIS) {
      for (int at = 0; at < row.size(); at++) {
        Radio radio = row.get(at);
        if (dropEveryMillis > 0 && millis % dropEveryMillis == 0)
          radio.rig.sync.missedFrames(radio);
        radio.rig.pass(STEP_MILLIS);
        for (int other : new int[] {at - 1, at + 1}) {
          if (other < 0 || other == row.size()) continue;
          Radio neighbour = row.get(other);
          for (byte[] frame : radio.sent) neighbour.rig.sync.heard(neighbour, at, frame);
        }
        radio.sent.clear();
      }
    }
  }
}
