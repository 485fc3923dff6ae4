package harbor.node.store;

/** One table of an {@link SqlStore}, with the index that it keeps in memory. */
interface StorePart {
  IndexedTable<?> table();

  /** Fails if a block of its table is damaged. */
  default void scrub(int block) {
    table().verify(block);
  }
}
