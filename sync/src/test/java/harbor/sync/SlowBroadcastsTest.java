package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Ana is level with Ben, her hub, and with Cy, her one peer. Then Ben's digests show her behind.
 */
class SlowBroadcastsTest {
  private static final int FAR = 500;

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);
  private final Tap connection = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
  private boolean slow = true;
  private int beacons;

  @BeforeEach
  void becomeLevel() {
    rig.hear(connection, Samples.CY, digest(0));
    for (int round = 0; round < 10; round++) hearHub(0);
    air.sent().clear();
    connection.sent().clear();
  }

  @Test
  void aLongCatchUpIsSoughtOverTheConnection() {
    for (int round = 0; round < 3; round++) hearHub(FAR);
    assertThat(connection.roomQueries()).isNotEmpty();
    assertThat(air.roomQueries()).isEmpty();
    assertThat(air.storeQueries()).isEmpty();
  }

  @Test
  void theBroadcastsAreUsedAfterAllIfTheConnectionBringsNothing() {
    for (int round = 0; round < 36; round++) hearHub(FAR);
    assertThat(air.roomQueries()).isNotEmpty();
  }

  @Test
  void theyAreSparedForAsLongAsItBringsSomething() {
    for (int round = 0; round < 36; round++) {
      rig.hear(
          connection,
          Samples.CY,
          new Item.Slice(null, Samples.numbered(round).bytes(), true, false, 0));
      // A digest is not compared while an event waits to be stored.
      rig.pass(100);
      hearHub(FAR);
    }
    assertThat(air.storeQueries()).isEmpty();
    assertThat(air.roomQueries()).isEmpty();
  }

  @Test
  void aShortCatchUpStaysOnTheBroadcasts() {
    assertStaysOnBroadcasts(5);
  }

  @Test
  void soDoesALongOneWhereBroadcastsAreQuick() {
    slow = false;
    hearHub(0);
    assertStaysOnBroadcasts(FAR);
  }

  @Test
  void soDoesALongOneWithoutAConnection() {
    rig.sync.peerLeft(connection, Rig.PEER);
    assertStaysOnBroadcasts(FAR);
  }

  /** The hub seldom hears a leaf's digest, so it may never learn that it is behind. */
  @Test
  void aLeafThatIsFarAheadComparesWithAHubThatDoesNotCatchUp() {
    for (int number = 0; number < 200; number++) {
      Event event = Samples.numbered(number);
      rig.shelf.add(event);
      rig.sync.stored(List.of(new Arrival(event, null, true, false, 0)));
    }
    for (int round = 0; round < 6; round++) hearHub(0);
    assertThat(air.storeQueries()).isEmpty();
    assertThat(air.roomQueries()).isEmpty();
    for (int round = 0; round < 60; round++) hearHub(0);
    assertThat(air.roomQueries()).isNotEmpty();
  }

  private void assertStaysOnBroadcasts(int lacking) {
    for (int round = 0; round < 3; round++) hearHub(lacking);
    assertThat(air.storeQueries()).isNotEmpty();
    assertThat(connection.storeQueries()).isEmpty();
  }

  private void hearHub(int count) {
    Item beacon =
        new Item.Presence(
            Item.Office.HUB, false, slow, 2_000, beacons++, 0, Item.Partition.ofHub(1), List.of());
    rig.hear(air, Samples.BEN, beacon, digest(count));
    rig.pass(5_000);
  }

  /** No events hash to zero. Otherwise any hash will do, since the counts differ. */
  private static Item digest(int count) {
    return new Item.Summary(1, List.of(new Item.Digest(Range.ALL, count, count)));
  }
}
