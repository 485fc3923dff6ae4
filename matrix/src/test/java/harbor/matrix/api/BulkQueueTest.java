package harbor.matrix.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.time.Clock;
import harbor.room.identity.Badge;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkQueueTest {
  private static final Badge ANA = badge(1, Role.ATTENDEE);
  private static final Badge BEN = badge(2, Role.ATTENDEE);

  private final Queue<Runnable> rounds = new ArrayDeque<>();
  private long delayMillis;
  private long nowMillis;
  private final BulkQueue queue =
      new BulkQueue(
          () -> delayMillis,
          rounds::add,
          new Clock() {
            @Override
            public long wallMillis() {
              return nowMillis;
            }

            @Override
            public long steadyMillis() {
              return nowMillis;
            }
          });

  private static Badge badge(int number, Role role) {
    Random random = new Random(number);
    return PrintedBadge.issue(SigningKey.generate(random), new UserId(number), role, "A", random)
        .badge();
  }

  private List<CompletableFuture<?>> ask(Badge badge, int count) {
    List<CompletableFuture<?>> turns = new ArrayList<>();
    for (int i = 0; i < count; i++) turns.add(queue.awaitTurn(badge));
    return turns;
  }

  private static long begun(List<CompletableFuture<?>> turns) {
    return turns.stream().filter(each -> each.isDone() && !each.isCompletedExceptionally()).count();
  }

  private void endRoundAfter(long millis) {
    assertThat(rounds).hasSize(1);
    nowMillis += millis;
    rounds.remove().run();
  }

  @Test
  void aFewBeginAtOnceAndThenNothingTicks() {
    assertThat(begun(ask(ANA, 10))).isEqualTo(10);

    endRoundAfter(BulkQueue.ROUND_MILLIS);
    assertThat(rounds).isEmpty();
  }

  @Test
  void aCrowdGoesInRoundsAndInOrder() {
    List<CompletableFuture<?>> turns = ask(ANA, 1_000);
    assertThat(begun(turns)).isEqualTo(BulkQueue.PER_ROUND);

    endRoundAfter(BulkQueue.ROUND_MILLIS);
    assertThat(turns)
        .filteredOn(CompletableFuture::isDone)
        .isEqualTo(turns.subList(0, 2 * BulkQueue.PER_ROUND));
  }

  @Test
  void onlyATrickleIsLeftBeforeTalkIsRationedAndItRecovers() {
    List<CompletableFuture<?>> turns = ask(ANA, 1_000);

    endRoundAfter(LoadShedder.RATIONED_FROM_MILLIS - 100);
    delayMillis = LoadShedder.RATIONED_FROM_MILLIS - 100;
    endRoundAfter(BulkQueue.ROUND_MILLIS);
    assertThat(begun(turns)).isEqualTo(BulkQueue.PER_ROUND + 15 + BulkQueue.PER_ROUND_WHILE_BEHIND);

    delayMillis = 0;
    for (int round = 0; round < 19; round++) endRoundAfter(BulkQueue.ROUND_MILLIS);
    assertThat(begun(turns)).isEqualTo(1_000);
  }

  @Test
  void theTrickleIsFiftyASecondUntilRoundsAreVeryLong() {
    List<CompletableFuture<?>> turns = ask(ANA, 1_000);

    for (int round = 0; round < 5; round++) endRoundAfter(400);
    assertThat(begun(turns)).isEqualTo(BulkQueue.PER_ROUND + 100);

    endRoundAfter(5_000);
    assertThat(begun(turns)).isEqualTo(BulkQueue.PER_ROUND + 100 + BulkQueue.PER_ROUND / 2);
  }

  @Test
  void aGreedyUserHoldsUpNoOtherAndOrganisersNeverWait() {
    delayMillis = 5_000;
    ask(ANA, 100);
    CompletableFuture<?> bens = queue.awaitTurn(BEN);
    assertThat(queue.awaitTurn(badge(3, Role.ORGANISER))).isCompleted();
    assertThat(bens).isNotDone();

    endRoundAfter(BulkQueue.ROUND_MILLIS);
    assertThat(bens).isCompleted();
  }

  @Test
  void aRequestIsRefusedInTheEndButAStreamKeepsItsPlace() {
    ask(ANA, BulkQueue.PER_ROUND);
    for (int i = 0; i < 100; i++) queue.awaitTurnPatiently(BEN).cancel(false);
    CompletableFuture<?> stream = queue.awaitTurnPatiently(BEN);
    CompletableFuture<?> request = queue.awaitTurn(BEN);

    endRoundAfter(BulkQueue.WAIT_MILLIS_MAX);
    assertThatThrownBy(() -> request.getNow(null)).hasMessageContaining("too busy");
    assertThat(stream).isCompleted();
  }
}
