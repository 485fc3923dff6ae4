package harbor.node.link.internet;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what all streams together have been given and have not yet sent. Beyond the bound, the
 * stream that holds most is closed. Any thread may call it.
 */
final class UnsentLimit {
  private final long bytesMax;
  private final Map<Stream, Long> bytesByStream = new HashMap<>();
  private long totalBytes;

  UnsentLimit(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  static UnsentLimit forThisHeap() {
    return new UnsentLimit(Runtime.getRuntime().maxMemory() / 8);
  }

  synchronized void add(Stream stream) {
    bytesByStream.put(stream, 0L);
  }

  synchronized void remove(Stream stream) {
    Long bytes = bytesByStream.remove(stream);
    if (bytes != null) totalBytes -= bytes;
  }

  /** Returns false if the stream is closed, or has had to be. */
  boolean reserve(Stream stream, int bytes) {
    Stream fullest;
    boolean isOpen;
    synchronized (this) {
      if (!change(stream, bytes)) return false;
      if (totalBytes <= bytesMax) return true;
      // It holds at least what has just been added, so one is enough.
      fullest = Collections.max(bytesByStream.entrySet(), Map.Entry.comparingByValue()).getKey();
      remove(fullest);
      isOpen = bytesByStream.containsKey(stream);
    }
    fullest.cut();
    return isOpen;
  }

  synchronized void release(Stream stream, int bytes) {
    change(stream, -bytes);
  }

  private boolean change(Stream stream, int bytes) {
    Long before = bytesByStream.get(stream);
    if (before == null) return false;
    bytesByStream.put(stream, before + bytes);
    totalBytes += bytes;
    return true;
  }
}
