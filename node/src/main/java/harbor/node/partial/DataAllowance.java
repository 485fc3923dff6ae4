package harbor.node.partial;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.UnsignedWrite;
import harbor.node.commit.Write;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.sync.link.MobileData;
import harbor.sync.time.Timers;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps a phone's {@link MobileData} across restarts, and begins its count anew after a day. */
public final class DataAllowance implements BackgroundWriter {
  private static final Note<Long> CAP = new Note<>("mobile.cap", Codec.LONG);
  private static final Note<Long> SPENT = new Note<>("mobile.spent", Codec.LONG);
  private static final Note<Long> SINCE = new Note<>("mobile.since", Codec.LONG);
  private static final long DAY_MILLIS = 86_400_000;

  /** A power cut forgets at most about so much. */
  private static final long STEP_BYTES = 50_000;

  private final StoredHistory storage;
  private final MobileData data;
  private final Clock clock;
  private final Consumer<Write> chores;
  private long sinceMillis;
  private long notedBytes;

  public DataAllowance(
      StoredHistory storage, MobileData data, Clock clock, Consumer<Write> chores) {
    this.storage = storage;
    this.data = data;
    this.clock = clock;
    this.chores = chores;
    sinceMillis = read(SINCE, clock.wallMillis());
    notedBytes = read(SPENT, 0);
    data.setSpentBytes(notedBytes);
    data.setCapBytes(read(CAP, MobileData.USUAL_CAP_BYTES));
    turnDay();
  }

  public long spentBytes() {
    return data.spentBytes();
  }

  public long capBytes() {
    return data.capBytes();
  }

  /** When the count begins anew, by the wall clock. */
  public long resetsAtMillis() {
    return sinceMillis + DAY_MILLIS;
  }

  public void setCapBytes(long bytes, Consumer<@Nullable Refused> whenDurable) {
    chores.accept(
        new UnsignedWrite(
            () -> {
              CAP.write(storage.store, bytes);
              storage.group().answers.add(() -> data.setCapBytes(bytes));
            },
            whenDurable));
  }

  @Override
  public void write(boolean maySign) {
    turnDay();
    long spent = data.spentBytes();
    if (spent == notedBytes || (Math.abs(spent - notedBytes) < STEP_BYTES && !isNewlyUsedUp()))
      return;
    SPENT.write(storage.store, spent);
    SINCE.write(storage.store, sinceMillis);
    storage.group().answers.add(() -> notedBytes = spent);
  }

  private boolean isNewlyUsedUp() {
    return data.isUsedUp() && notedBytes < data.capBytes();
  }

  /** A clock that was put back must not make the day longer. */
  private void turnDay() {
    sinceMillis = Math.min(sinceMillis, clock.wallMillis());
    if (clock.wallMillis() < resetsAtMillis()) return;
    sinceMillis = clock.wallMillis();
    data.setSpentBytes(0);
  }

  /** A phone with a stream has a turn every few seconds anyway. */
  @Override
  public long dueAt() {
    return Timers.NEVER;
  }

  @Override
  public void reload() {}

  private long read(Note<Long> note, long otherwise) {
    return note.readOr(storage.store, otherwise);
  }
}
