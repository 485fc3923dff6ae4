package harbor.lab.bench.clients;

import static harbor.lab.bench.clients.Ledger.Fate.CONFIRMED;
import static harbor.lab.bench.clients.Ledger.Fate.REFUSED;
import static harbor.lab.bench.clients.Ledger.Fate.UNANSWERED;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.lab.bench.clients.ShareRecord.RoomHistory;
import harbor.lab.bench.clients.ShareRecord.Sighting;
import harbor.node.link.badge.BadgeLink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What no share can see alone. One message is sent in the first of two. */
class VenueVerdictTest {
  private static final String ROOM = "keynote";
  private static final RoomHistory WHOLE = new RoomHistory(1, "talk", 2, "state");

  private final Map<String, Map<String, RoomHistory>> histories = new HashMap<>();
  private Sighting atSender = new Sighting(CONFIRMED, "key", 0);
  private Sighting atOther = new Sighting(UNANSWERED, "key", 0);
  private boolean hasBackup;
  private Map<String, Map<Integer, Long>> timesAtSender = Map.of();

  VenueVerdictTest() {
    hold(WHOLE, "a:1", "b:1", "c:1");
  }

  private void hold(RoomHistory history, String... nodes) {
    for (String node : nodes) histories.put(node, Map.of(ROOM, history));
  }

  private Map<String, Integer> faults(String... lost) {
    VenuePlan.Share share = new VenuePlan.Share(VenuePlan.Place.HOME, 5, 0, null);
    List<VenuePlan.Stage> stages =
        List.of(new VenuePlan.Stage("peak", 1, 1, 0, false, 0, 0, 0, hasBackup));
    VenuePlan plan =
        new VenuePlan(
            1,
            BadgeLink.addressesIn("a:1,b:1,c:1"),
            List.of(),
            List.of(share, share),
            1,
            1,
            1,
            0,
            stages,
            0,
            null);
    List<ShareRecord> records =
        List.of(
            new ShareRecord(0, stageWith(timesAtSender), List.of(atSender), histories, Map.of()),
            new ShareRecord(1, stageWith(Map.of()), List.of(atOther), Map.of(), Map.of()));
    return new VenueVerdict(plan, ROOM, records, Set.of(lost)).faults;
  }

  private static List<ShareRecord.Figures> stageWith(Map<String, Map<Integer, Long>> times) {
    return List.of(new ShareRecord.Figures(times, Map.of()));
  }

  @Test
  void aStageWithABackupNeedsAShareThatMadeOne() {
    hasBackup = true;
    assertThat(faults()).containsOnlyKeys("stages in which no backup was made");
    timesAtSender = Map.of(ShareCrowd.BACKUPS, Map.of(900, 1L));
    assertThat(faults()).isEmpty();
  }

  @Test
  void whatOneShareHadConfirmedIsOwedToTheReadersOfAnother() {
    assertThat(faults()).isEmpty();
    atSender = new Sighting(CONFIRMED, "", 0);
    atOther = new Sighting(UNANSWERED, "", 3);
    assertThat(faults()).isEqualTo(Map.of("missing at a reader", 3));
  }

  @Test
  void sharesMustAgreeOnAMessagesPlaceAndFate() {
    atSender = new Sighting(REFUSED, "another key", 0);
    assertThat(faults()).containsOnlyKeys("in two places", "refused, yet read");
  }

  @Test
  void theNodeWhoseHistoryDiffersIsNamed() {
    hold(new RoomHistory(1, "other talk", 2, "state"), "b:1");
    assertThat(faults()).containsOnlyKeys("rooms that differ at b:1");
  }

  @Test
  void nodesThatAgreeMayStillHaveLostWhatWasRead() {
    hold(new RoomHistory(0, "", 1, "state"), "a:1", "b:1", "c:1");
    assertThat(faults()).containsOnlyKeys("missing in the history", "joins that are missing");
  }

  @Test
  void aServerIsExcusedOnlyIfItIsSaidToBeLost() {
    histories.remove("c:1");
    assertThat(faults()).containsOnlyKeys("no history from c:1");
    assertThat(faults("c:1")).isEmpty();
  }
}
