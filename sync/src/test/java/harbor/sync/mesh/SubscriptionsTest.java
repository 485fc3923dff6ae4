package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.Stands;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A child's {@link Subscriber}, and its parent's {@link Subscriptions}. */
class SubscriptionsTest {
  private static final int FRAME_BYTES = 200;

  private final Timers timers = new Timers(0);
  private final List<Item> sent = new ArrayList<>();
  private final Subscriber child =
      new Subscriber(
          timers,
          Subscriptions.LEASE_MILLIS / 2,
          Item.Subscribe.roomsIn(FRAME_BYTES),
          item -> sent.addAll(item.get()));
  private final Subscriptions parent = new Subscriptions(timers);
  private final Demand wanted = new Demand();
  private final Random random = new Random(1);
  private double loss;
  private int bytes;

  @Test
  void aLongListIsExactAndAChangeToItCostsAFewBytes() {
    for (int room = 1; room <= 600; room++) wanted.set(room, 2);
    pass(1);
    assertThat(parent.demand().rooms()).isEqualTo(wanted.rooms());
    assertThat(parent.demand().wants(601)).isFalse();

    bytes = 0;
    wanted.set(601, 1);
    wanted.set(7, 0);
    wanted.set(8, 3);
    pass(300);
    assertThat(parent.demand().rooms()).isEqualTo(wanted.rooms());
    assertThat(bytes).isBetween(1, 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void theListsAgreeAgainAfterChangesWereLostAndReordered(int seed) {
    random.setSeed(seed);
    loss = 0.3;
    wanted.set(0, 1);
    for (int second = 0; second < 100; second++) {
      for (int i = random.nextInt(50); i > 0; i--)
        wanted.set(1 + random.nextInt(200), random.nextInt(3) * 40_000);
      pass(1);
    }
    loss = 0;
    pass(1_000);
    assertThat(parent.demand().rooms()).containsExactlyInAnyOrderElementsOf(wanted.rooms());
  }

  @Test
  void aListLapsesUnlessItIsRenewed() {
    wanted.set(1, 1);
    pass(2 * (int) Subscriptions.LEASE_MILLIS / 1_000);
    assertThat(parent.demand().wants(1)).isTrue();
    timers.moveTo(timers.now() + Subscriptions.LEASE_MILLIS + 1);
    parent.review(false);
    assertThat(parent.demand().wants(1)).isFalse();
  }

  @Test
  void madeUpRoomsTakeBoundedMemory() {
    for (int room = 0; room < 3 * Demand.ROOMS_MAX; room++)
      parent.take(new Item.Subscribe(Map.of(room, 1), false, 1));
    assertThat(parent.demand().rooms()).hasSize(Demand.ROOMS_MAX);
    assertThat(parent.demand().wantsAll()).as("an honest list may be as long").isTrue();
    parent.take(Stands.rooms(List.of(5)));
    assertThat(parent.demand().rooms()).containsExactly(5);
  }

  @Test
  void aParentThatKeepsAskingIsAnsweredEverMoreRarely() {
    for (int room = 1; room <= 600; room++) wanted.set(room, 2);
    pass(1);
    int wholeBytes = bytes;
    for (int second = 0; second < 600; second++) {
      child.doubt();
      pass(1);
    }
    assertThat(bytes).isBetween(2 * wholeBytes, 8 * wholeBytes);
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      timers.moveTo(timers.now() + 1_000);
      child.want(wanted, true);
      if (loss > 0) Collections.shuffle(sent, random);
      for (Item item : sent) {
        assertThat(Frame.encode(item)).hasSizeLessThanOrEqualTo(FRAME_BYTES);
        bytes += Frame.encode(item).length;
        if (random.nextDouble() >= loss) parent.take((Item.Subscribe) item);
      }
      sent.clear();
      if (parent.review(true) && random.nextDouble() >= loss) child.doubt();
    }
  }
}
