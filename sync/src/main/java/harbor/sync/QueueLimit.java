package harbor.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds what waits to be sent, in sum over all lanes. Each lane has limits of its own, but a
 * stranger can be thousands of a gateway's peers. Beyond the bound, those who have most waiting
 * lose some of it, as if the air had dropped it, and ask again.
 */
final class QueueLimit {
  long bytesMax = 256 << 20;

  /** As of each station's last frame. Its queues have most likely shrunk since. */
  private final Map<LaneHandler, Long> bytesByStation = new LinkedHashMap<>();

  private long totalBytes;

  /** After each frame, since only those make a lane's queues grow much. */
  void enforce(LaneHandler handler) {
    measure(handler);
    if (totalBytes <= bytesMax) return;
    List<LaneHandler> stations = new ArrayList<>(bytesByStation.keySet());
    stations.forEach(this::measure);
    stations.sort(Comparator.comparingLong(each -> -bytesByStation.getOrDefault(each, 0L)));
    for (LaneHandler each : stations) {
      // Well below the bound, so that the next frame does not have everything measured again.
      if (totalBytes <= bytesMax / 4 * 3) break;
      each.fetchServer.dropLaterHalf();
      each.lane.dropQueued();
      measure(each);
    }
  }

  /** Its peer has left. Timers and tables may refer to it for minutes yet, so it is emptied. */
  void release(LaneHandler handler) {
    handler.fetchServer.dropAll();
    handler.lane.dropQueued();
    record(handler, 0);
  }

  private void measure(LaneHandler handler) {
    record(handler, handler.fetchServer.memoryBytes() + handler.lane.memoryBytes());
  }

  private void record(LaneHandler handler, long bytes) {
    if (bytes == 0 && totalBytes == 0) return;
    Long before = bytes == 0 ? bytesByStation.remove(handler) : bytesByStation.put(handler, bytes);
    totalBytes += before == null ? bytes : bytes - before;
  }
}
