package harbor.sync.relay;

import static harbor.sync.relay.Hubs.landmark;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.sync.frame.Item.Office;
import java.util.AbstractList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This node hears a left and a right hub. Are they connected without it? */
class ConnectivityTest {
  private static final int LEFT = 1;
  private static final int RIGHT = 2;
  private static final int MIDDLE = 3;
  private static final int OTHER = 4;
  private static final int WIFI = Landmarks.ofNetwork(77);

  private final Hubs hubs = new Hubs();
  private final HubRecord left = hubs.beacon(LEFT);
  private final HubRecord right = hubs.beacon(RIGHT);

  @Test
  void hubsAreJoinedOnceOneNamesTheOther() {
    assertThat(hasGap()).isTrue();
    hubs.beacon(RIGHT, landmark(LEFT));
    assertThat(hasGap()).isFalse();
    assertThat(lacksSpare()).isFalse();
  }

  @Test
  void aHubOrANetworkThatBothNameJoinsThemAlthoughThisNodeDoesNotHearIt() {
    bothName(landmark(MIDDLE));
    assertThat(hasGap()).isFalse();
    bothName(WIFI);
    assertThat(hasGap()).isFalse();
  }

  @Test
  void noWayLeadsThroughThisNodeOrThroughANetworkWithoutAName() {
    bothName(hubs.table.ownLandmark());
    assertThat(hasGap()).isTrue();
    bothName(Landmarks.UNNAMED_NETWORK);
    assertThat(hasGap()).isTrue();
  }

  @Test
  void aChainJoinsThemInWhateverOrderItWasHeard() {
    hubs.beacon(5, landmark(OTHER), landmark(RIGHT));
    hubs.beacon(OTHER, landmark(MIDDLE));
    assertThat(hasGap()).isTrue();
    hubs.beacon(MIDDLE, landmark(LEFT));
    assertThat(hasGap()).isFalse();
  }

  @Test
  void aHubThatHasResignedJoinsNothingAlthoughOthersStillNameIt() {
    bothName(landmark(MIDDLE));
    hubs.beacon(MIDDLE);
    assertThat(hasGap()).isFalse();
    hubs.beacon(MIDDLE, Office.LEAF);
    assertThat(hasGap()).isTrue();
  }

  @Test
  void norDoesOneThatIsNotReliedOn() {
    HubRecord middle = between(MIDDLE, Office.HUB);
    Connectivity wary = new Connectivity(hubs.table, hub -> hub != middle, false);
    assertThat(wary.hasGap(List.of(left, right), List.of())).isTrue();
  }

  @Test
  void oneWalkerIsNotEnoughButTwoAre() {
    between(MIDDLE, Office.PASSING_HUB);
    assertThat(hasGap()).isTrue();
    between(OTHER, Office.PASSING_HUB);
    assertThat(hasGap()).isFalse();
  }

  @Test
  void whereASpareIsNeededNoWayDependsOnOneHub() {
    between(MIDDLE, Office.HUB);
    assertThat(hasGap()).isFalse();
    assertThat(lacksSpare()).isTrue();
    between(OTHER, Office.HUB);
    assertThat(lacksSpare()).isFalse();
  }

  @Test
  void aFasterNetworkMustBeNoFurtherThanOneHubAway() {
    hubs.beacon(MIDDLE, landmark(LEFT), landmark(OTHER));
    hubs.beacon(OTHER, landmark(MIDDLE), WIFI);
    assertThat(connectivity(false).hasGap(List.of(left), List.of(WIFI))).isTrue();
    hubs.beacon(MIDDLE, landmark(LEFT), WIFI);
    assertThat(connectivity(false).hasGap(List.of(left), List.of(WIFI))).isFalse();
  }

  /**
   * One search for each pair of hubs and each walker would read their beacons millions of times.
   */
  @Test
  void aTableFullOfMadeUpWalkersCostsFewSearches() {
    bothName(WIFI);
    CountingList names = new CountingList(WIFI);
    for (int name = 100; name < 200; name++) {
      hubs.bench.pass(1);
      hubs.beacon(name, Office.PASSING_HUB, names);
    }
    assertThat(connectivity(false).hasGap(hubs.table.inReach(), List.of())).isFalse();
    assertThat(names.reads).isLessThan(100_000);
  }

  private void bothName(int landmark) {
    hubs.beacon(LEFT, landmark);
    hubs.beacon(RIGHT, landmark);
  }

  private HubRecord between(int hub, Office office) {
    return hubs.beacon(hub, office, landmark(LEFT), landmark(RIGHT));
  }

  private boolean hasGap() {
    return connectivity(false).hasGap(List.of(left, right), List.of());
  }

  private boolean lacksSpare() {
    return connectivity(true).hasGap(List.of(left, right), List.of());
  }

  private Connectivity connectivity(boolean needsSpare) {
    return new Connectivity(hubs.table, hub -> true, needsSpare);
  }

  /** A list of one landmark, which counts how often it is read. */
  private static final class CountingList extends AbstractList<Integer> {
    private final int landmark;
    int reads;

    CountingList(int landmark) {
      this.landmark = landmark;
    }

    @Override
    public Integer get(int index) {
      reads++;
      return landmark;
    }

    @Override
    public int size() {
      return 1;
    }
  }
}
