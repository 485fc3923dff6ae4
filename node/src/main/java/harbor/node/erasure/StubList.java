package harbor.node.erasure;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.room.event.EventId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Every event that has been a stub here. Its order may be rejected at any later time. */
final class StubList {
  private static final Note<Integer> START = new Note<>("stubs", Codec.INT);
  private static final Note<List<ErasureQueue.Entry>> PAGE =
      new Note<>("stubs.", ErasureQueue.PAGE);
  private static final Note<Boolean> WHOLE_NOTE = Note.flag("stubs.whole", "yes");

  private final Store store;
  private final ErasureQueue entries;
  private boolean isWhole;

  StubList(Store store) {
    this.store = store;
    entries = new ErasureQueue(store, START, PAGE);
    isWhole = WHOLE_NOTE.isIn(store);
  }

  /**
   * Call it before a store's first order is queued, and in a store that has had one.
   *
   * @param hasHadOrders and so may have stubs from before it kept this list
   */
  void complete(boolean hasHadOrders) {
    if (isWhole) return;
    List<EventId> found = new ArrayList<>();
    if (hasHadOrders)
      store
          .events()
          .forEachEvent(
              each -> {
                if (each.isStub()) found.add(each.id());
              });
    found.forEach(this::add);
    WHOLE_NOTE.write(store, true);
    isWhole = true;
  }

  void add(EventId id) {
    entries.add(new ErasureQueue.Entry(id, 0, true));
  }

  boolean contains(EventId id) {
    return entries.counts(new ErasureQueue.Entry(id, 0, true));
  }

  void forEach(Consumer<EventId> action) {
    entries.forEachStub(action);
  }
}
