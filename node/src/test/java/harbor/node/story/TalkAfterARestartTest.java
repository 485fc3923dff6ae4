package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.signing.DraftTerms;
import harbor.node.store.MemoryStore;
import harbor.room.Action;
import harbor.room.graph.Placed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TalkAfterARestartTest {
  private final Conference venue = new Conference(1);
  private final Peer home = venue.home();
  private final Peer ana = venue.member("Ana");

  @BeforeEach
  void talk() {
    venue.air.hall(home, ana);
    venue.pass(30_000);
    ana.post("Before");
    venue.awaitAgreement(home, ana);
    venue.pass(60_000);
  }

  @Test
  void onlyABrowsersTalkPassesTheHold() {
    home.restart();

    assertThat(draft(new Action.Post("After", null))).isCompleted();
    CompletableFuture<Placed> leaving = draft(new Action.Leave());
    assertThat(leaving).isNotDone();
    assertThat(draft(new Action.Post("In its turn", null))).isNotDone();
    venue.within(10_000, leaving::isDone);
  }

  @Test
  void afterARebootItWaitsForTheTime() {
    home.reboot();

    assertThat(draft(new Action.Post("After", null))).isNotDone();
  }

  @Test
  void soItDoesOnAnOldDisk() {
    MemoryStore old = home.disk.copy();
    ana.post("Later");
    venue.awaitAgreement(home, ana);
    home.restartProcessWith(old);

    assertThat(draft(new Action.Post("After", null))).isNotDone();
  }

  private CompletableFuture<Placed> draft(Action action) {
    CompletableFuture<Placed> draft = new CompletableFuture<>();
    home.tell(
        each -> each.draft(ana.request(action, null), new DraftTerms(0, false, List.of()), draft));
    return draft;
  }
}
