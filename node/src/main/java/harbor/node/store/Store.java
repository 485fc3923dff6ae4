package harbor.node.store;

import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's disk. Writes gather in one transaction, and {@link #commit} makes the whole group
 * durable with one sync. Any method may throw {@link StorageException}; the store has then rolled
 * back to the last commit, and is usable again. Single-threaded.
 */
public interface Store extends Note.Source, AutoCloseable {
  EventStore events();

  /** Adds the record, or replaces the one with its id. */
  void putOwn(OwnEvent own);

  @Nullable OwnEvent own(EventId id);

  @Nullable OwnEvent ownByTransaction(String transaction);

  /** The own events that have not reached the home server, in the order that they were made. */
  List<OwnEvent> ownUnderway();

  /** Stores the text of a {@link Note}, which alone calls it. Null removes. */
  void putNote(String key, @Nullable String value);

  @Override
  @Nullable String note(String key);

  /** Reads every row, and so fails if any is damaged. It takes as long as the store is large. */
  default void verify() {}

  /** Looks for damage in the next small part of the store. Enough calls cover all its rows. */
  default void scrub() {}

  /** How many calls of {@link #scrub} are enough, at most. 0 if they do nothing. */
  default long scrubStepsPerRound() {
    return 0;
  }

  /**
   * Part of the transaction. Fails unless there is room for events, where a note that fits does not
   * show that.
   */
  default void requireRoom() {}

  /**
   * Part of the transaction. Drops every event, record and note. Ask for {@link #events} anew after
   * it.
   */
  void clear();

  /**
   * Between transactions. Those that the work makes may pass the quota, and use the room that is
   * kept for erasing on a full disk.
   */
  default void withReserve(Runnable work) {
    work.run();
  }

  /**
   * Between transactions. One step of ridding the files of what commits had replaced or dropped
   * before the first step. Returns whether it was the last. Commits may come between the steps.
   *
   * @param mayHaveEvicted whether events may ever have been removed, which moves the others
   * @param withNotes whether a note was among what is erased
   */
  default boolean purge(boolean mayHaveEvicted, boolean withNotes) {
    return true;
  }

  /** Returns once all earlier writes would survive a power cut. Free if there were none. */
  void commit();

  void rollback();

  /** Drops what was not committed. */
  @Override
  void close();
}
