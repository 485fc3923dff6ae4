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
  private final Map<Station, Long> bytesByStation = new LinkedHashMap<>();

  private long totalBytes;

  /** After each frame, since only those make a lane's queues grow much. */
  void enforce(Station station) {
    measure(station);
    if (totalBytes <= bytesMax) return;
    List<Station> stations = new ArrayList<>(bytesByStation.keySet());
    stations.forEach(this::measure);
    stations.sort(Comparator.comparingLong(each -> -bytesByStation.getOrDefault(each, 0L)));
    for (Station each : stations) {
      // Well below the bound, so that the next frame does not have everything measured again.
      if (totalBytes <= bytesMax / 4 * 3) break;
      each.server.dropLaterHalf();
      each.lane.dropQueued();
      measure(each);
    }
  }

  /** Its peer has left. Timers and tables may refer to it for minutes yet, so it is emptied. */
  void release(Station station) {
    station.server.dropAll();
    station.lane.dropQueued();
    record(station, 0);
  }

  private void measure(Station station) {
    record(station, station.server.memoryBytes() + station.lane.memoryBytes());
  }

  private void record(Station station, long bytes) {
    if (bytes == 0 && totalBytes == 0) return;
    Long before = bytes == 0 ? bytesByStation.remove(station) : bytesByStation.put(station, bytes);
    totalBytes += before == null ? bytes : bytes - before;
  }
}
