package harbor.node.store;

/** One table of an {@link SqlStore}, with the index that it keeps in memory. */
interface StorePart {
  IndexedTable<?> table();
}
