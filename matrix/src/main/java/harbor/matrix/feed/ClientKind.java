package harbor.matrix.feed;

/** What kind of client a sync is for. */
public enum ClientKind {
  /** It has said that it knows the extensions, and gets no workaround. */
  HARBOR,
  /** As {@link #HARBOR}, on a stream. It is not told of each newcomer to a crowded room. */
  STREAM,
  STOCK,
  /** A stock client that replaces its timeline with a limited one, and may fetch nothing more. */
  NHEKO
}
