package harbor.lab.air;

import harbor.lab.record.Line;
import harbor.sync.frame.TrafficClass;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Counts what is sent in one cell. */
final class Meter {
  private final String cell;
  private final long[] bytesByKind = new long[Load.KINDS];
  private final Map<String, Long> senders = new HashMap<>();
  private long bytes;
  private long frames;

  Meter(String cell) {
    this.cell = cell;
  }

  void count(String sender, Load load) {
    senders.merge(sender, 1L, Long::sum);
    bytes += load.bytes();
    frames++;
    for (int i = 0; i < bytesByKind.length; i++) bytesByKind[i] += load.bytesByKind()[i];
  }

  /** Reports what was counted since the last reading, if anything was. */
  void read(double seconds, Consumer<? super Line.Air> reader) {
    if (frames == 0) return;
    Map<TrafficClass, Long> kinds = new EnumMap<>(TrafficClass.class);
    for (TrafficClass kind : TrafficClass.values()) {
      if (bytesByKind[kind.ordinal()] > 0) kinds.put(kind, bytesByKind[kind.ordinal()]);
    }
    reader.accept(new Line.Air(seconds, cell, bytes, frames, kinds, senders));
    senders.clear();
    Arrays.fill(bytesByKind, 0);
    bytes = 0;
    frames = 0;
  }
}
