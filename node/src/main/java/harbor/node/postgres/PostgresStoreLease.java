package harbor.node.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import harbor.node.store.Space;
import harbor.node.store.SqlStore;
import harbor.node.store.StorageException;
import harbor.node.store.StoreLease;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * One home server's time as the writer, under one epoch. A thread of its own renews the lease, over
 * a connection of its own, so that neither a long start nor a slow commit loses it.
 */
public final class PostgresStoreLease implements StoreLease {
  private static final long RENEWAL_MILLIS = 500;

  /** We count from before we asked, and stop this much early, in case our clock runs slow. */
  private static final long SURE_NANOS = MILLISECONDS.toNanos(Lease.MILLIS - 200);

  private static final int WRITER_PATIENCE_SECONDS = 15;

  private final PostgresDatabase control;
  private final Lease lease;
  private final Lease.Grant grant;
  private final PostgresDatabase writer;
  private final SqlStore store;
  private final CompletableFuture<String> lost = new CompletableFuture<>();
  private final Semaphore news = new Semaphore(0);
  private final CountDownLatch settlementSaved = new CountDownLatch(1);
  private final Thread keeper = new Thread(this::keep, "harbor-lease");
  private volatile long sureUntilNanos;
  private volatile boolean settled;
  private volatile boolean migrated;
  private volatile long usedBytes;
  private volatile BooleanSupplier nodeAnswers = () -> true;

  /** Takes over the connection on which the lease was granted. */
  PostgresStoreLease(
      DatabaseUrl url, PostgresDatabase control, Lease.Grant grant, long askedAtNanos) {
    this.control = control;
    this.lease = new Lease(control);
    this.grant = grant;
    this.sureUntilNanos = askedAtNanos + SURE_NANOS;
    this.settled = grant.isUnbroken();
    // A renewal need not wait for the disk: a crash that loses it ends this term anyway.
    control.update("SET synchronous_commit = off");
    this.writer =
        new PostgresDatabase(url, grant.holder(), WRITER_PATIENCE_SECONDS) {
          @Override
          public void commit() {
            commitWith(Lease.FENCED_COMMIT, grant.epoch(), grant.holder());
          }
        };
    keeper.setDaemon(true);
    keeper.start();
    try {
      // Only under the lease: a standby must not change the tables beneath an older writer.
      writer.withoutTimeout(
          () -> {
            SqlStore.migrate(writer);
            for (String table : List.of("events", "waiting", "notes"))
              writer.keepTextsOutOfStatistics(table);
          });
      migrated = true;
      news.release();
      this.store = new SqlStore(writer);
    } catch (StorageException e) {
      close();
      throw e;
    }
  }

  private void keep() {
    try {
      while (renew()) news.tryAcquire(RENEWAL_MILLIS, MILLISECONDS);
      lose("the lease ran out");
      // Only now that we are silent may a standby be let in early.
      lease.release(grant);
    } catch (StorageException | InterruptedException e) {
      lose(String.valueOf(e.getMessage()));
    } finally {
      control.close();
    }
  }

  private boolean renew() {
    if (!nodeAnswers.getAsBoolean()) lose("the node's own thread does not answer");
    long askedAtNanos = System.nanoTime();
    boolean savesSettlement = settled;
    boolean isRenewed = holds() && lease.renew(grant, savesSettlement);
    if (savesSettlement) settlementSaved.countDown();
    if (!isRenewed || !holds()) return false;
    sureUntilNanos = askedAtNanos + SURE_NANOS;
    if (migrated) usedBytes = control.bytesOfEvents().orElse(usedBytes);
    return true;
  }

  private void lose(String why) {
    lost.complete(why);
    writer.abort();
  }

  @Override
  public SqlStore store() {
    return store;
  }

  /** How much room the database has left cannot be seen from here. */
  @Override
  public Space space() {
    return new Space(usedBytes, Space.UNKNOWN);
  }

  /** By the clock, since after a freeze any thread may wake before the keeper does. */
  @Override
  public boolean holds() {
    return !lost.isDone() && System.nanoTime() - sureUntilNanos < 0;
  }

  @Override
  public void keepOnlyWhile(BooleanSupplier nodeAnswers) {
    this.nodeAnswers = nodeAnswers;
  }

  @Override
  public CompletableFuture<String> lost() {
    return lost;
  }

  @Override
  public boolean isUnbroken() {
    return grant.isUnbroken();
  }

  @Override
  public void settle() {
    if (settled) return;
    settled = true;
    news.release();
    try {
      // Or a crash just after the first confirmation would have the standby hold its sends.
      boolean unused = settlementSaved.await(RENEWAL_MILLIS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    lose("it was closed");
    news.release();
    try {
      keeper.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
