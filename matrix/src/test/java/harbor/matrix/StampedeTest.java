package harbor.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.matrix.account.IgnoreList;
import harbor.matrix.feed.ClientKind;
import harbor.matrix.feed.ReadThrottle;
import harbor.matrix.feed.SyncFilter;
import harbor.matrix.feed.SyncQuery;
import harbor.matrix.feed.Syncs;
import harbor.matrix.feed.stock.Workarounds;
import harbor.matrix.session.Reader;
import harbor.matrix.view.ReadCache;
import harbor.room.Action;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many syncs at once, while the thread that writes their answers gets nothing done. */
class StampedeTest {
  private static final int CROWD = 50;
  private static final UserId OWNER = new UserId(17);

  private final Phone phone = new Phone(17, "Ana");
  private final String room = phone.owner().createRoom();
  private final ReadCache cache = ReadCache.of(phone.node(), IgnoreList::of);
  private final Syncs syncs =
      new Syncs(
          phone.node(),
          cache,
          new Workarounds(cache),
          new ReadThrottle(() -> 0),
          (millis, task) -> task.run());
  private final Queue<Runnable> unwritten = new ConcurrentLinkedQueue<>();

  @AfterEach
  void stop() {
    phone.close();
  }

  @Test
  void onlyAFewAnswersAreInMemoryAndThoseWhoFollowStillHearNews() throws Exception {
    CompletableFuture<byte[]> follower = sync(OWNER, upToDate(), Runnable::run);
    List<CompletableFuture<byte[]>> crowd = crowd(null);
    phone.owner().say(room, "news");

    assertThat(new String(follower.get(1, MINUTES), UTF_8)).endsWith(" 1");
    assertThat(unwritten).hasSize(Syncs.AT_ONCE);
    assertThat(writeAll()).isEqualTo(CROWD);
    assertThat(crowd).allMatch(CompletableFuture::isDone);
  }

  @Test
  void newsWakesACrowdAFewAtATime() throws Exception {
    for (int i = 0; i < CROWD; i++) {
      Attendee guest = new Attendee(100 + i, "Guest");
      guest.hears(phone, room);
      guest.does(room, new Action.Join());
      guest.tells(phone);
    }
    // A node learns where a user stands at their first sync.
    for (int i = 0; i < CROWD; i++) sync(new UserId(100 + i), null, Runnable::run).join();
    crowd(upToDate());
    for (int i = 0; i < CROWD; i++) settle();
    phone.owner().say(room, "news");
    // The answer to the send may overtake the waking.
    settle();
    settle();

    assertThat(unwritten).hasSize(Syncs.AT_ONCE);
    assertThat(writeAll()).isEqualTo(CROWD);
  }

  @Test
  void oneUsersManySyncsTakeOneTurn() {
    for (int i = 0; i < CROWD; i++) {
      var unused = sync(new UserId(100), null, unwritten::add);
    }

    assertThat(sync(OWNER, null, Runnable::run)).succeedsWithin(1, MINUTES);
    assertThat(unwritten).hasSize(1);
    assertThat(writeAll()).isEqualTo(CROWD);
  }

  @Test
  void nothingIsWorkedOutForThoseWhoHaveGone() {
    List<CompletableFuture<byte[]>> crowd = crowd(null);
    for (CompletableFuture<byte[]> gone : crowd.subList(Syncs.AT_ONCE, CROWD - 1))
      gone.cancel(false);

    assertThat(writeAll()).isEqualTo(Syncs.AT_ONCE + 1);
  }

  private String upToDate() throws Exception {
    return new String(sync(OWNER, null, Runnable::run).get(1, MINUTES), UTF_8).split(" ", -1)[0];
  }

  private List<CompletableFuture<byte[]>> crowd(@Nullable String since) {
    List<CompletableFuture<byte[]>> crowd = new ArrayList<>();
    for (int i = 0; i < CROWD; i++) crowd.add(sync(new UserId(100 + i), since, unwritten::add));
    return crowd;
  }

  private CompletableFuture<byte[]> sync(UserId user, @Nullable String since, Executor writer) {
    SyncQuery query =
        new SyncQuery(
            Reader.keyless(user), "", since, SyncFilter.parse("{}"), false, ClientKind.HARBOR);
    return syncs.sync(
        query,
        new CompletableFuture<>(),
        batch -> (batch.next() + " " + batch.rooms().size()).getBytes(UTF_8),
        writer,
        writer);
  }

  private int writeAll() {
    int written = 0;
    for (int i = 0; i < 2 * CROWD; i++) {
      settle();
      Runnable next = unwritten.poll();
      if (next == null) continue;
      next.run();
      written++;
    }
    return written;
  }

  /** The node answers in order, so what was asked before this has been looked at. */
  private void settle() {
    phone.node().ask(replica -> true).join();
  }
}
