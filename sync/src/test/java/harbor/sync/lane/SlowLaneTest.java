package harbor.sync.lane;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lane with much to send, at so low a pace that each frame waits longer than a late pong. */
class SlowLaneTest {
  private static final int FRAME_BYTES = 512;

  private final Timers timers = new Timers(0);
  private final Tap tap = new Tap(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, FRAME_BYTES);
  private final SyncContext context =
      new SyncContext(Samples.CY, new Shelf(List.of()), timers, new Random(1));
  private final Lane lane =
      new Lane(new SlowRadio(), Link.EVERYONE, context, new AnswerBudget(context, tap.mode()));
  private final Neighbour ben = lane.neighbourTable.named(Samples.BEN.id());

  @BeforeEach
  void fillTheQueue() {
    pass(6_000);
    lane.heard(new Frame(0, Samples.BEN.id(), false, List.of()), FRAME_BYTES);
    for (int i = 0; i < 200; i++)
      lane.send(Priority.BULK, new Item.Share(0, 128, i, new byte[480]));
    pass(10);
  }

  @Test
  void itsOwnPaceDelaysNeitherPongsNorPings() {
    for (int round = 1; round <= 20; round++) {
      lane.answerPing(ben, round);
      lane.ping();
      pass(50);
      assertThat(tap.sent(Item.Pong.class)).hasSize(round);
      assertThat(tap.sent(Item.Ping.class)).hasSize(round);
      pass(500);
    }
    assertThat(tap.sent(Item.Share.class)).as("the pace was low").hasSizeBetween(25, 50);
  }

  @Test
  void catchUpHasAShareHoweverMuchTalkWaits() {
    int before = tap.sent(Item.Share.class).size();
    for (int i = 0; i < 200; i++)
      lane.send(Priority.LIVE, new Item.Have(Item.Tone.BULK, Collections.nCopies(100, i)));
    pass(30_000);

    int talk = tap.sent(Item.Have.class).size();
    assertThat(talk).isLessThan(200);
    assertThat(tap.sent(Item.Share.class).size() - before).isBetween(talk / 5, talk / 3);
  }

  @Test
  void aFloodOfPingsBuysFewFramesOutOfTurn() {
    for (int serial = 0; serial < 1_000; serial++) lane.answerPing(ben, serial);
    pass(50);

    assertThat(tap.sent(Item.Pong.class)).hasSize(3);
  }

  private void pass(long millis) {
    long end = timers.now() + millis;
    for (long next = timers.ring(); next <= end; next = timers.ring()) timers.moveTo(next);
    timers.moveTo(end);
  }

  /** It says that it sends a frame in 250 ms. */
  private final class SlowRadio implements Link {
    @Override
    public Medium medium() {
      return tap.medium();
    }

    @Override
    public Mode mode() {
      return tap.mode();
    }

    @Override
    public int mtu() {
      return tap.mtu();
    }

    @Override
    public int bytesPerSecondMax() {
      return 4 * FRAME_BYTES;
    }

    @Override
    public void send(long peer, byte[] bytes) {
      tap.send(peer, bytes);
    }
  }
}
