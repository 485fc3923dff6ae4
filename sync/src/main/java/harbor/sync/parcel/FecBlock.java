package harbor.sync.parcel;

import harbor.room.event.Event;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.coding.Gf256;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Events laid end to end and cut into equal <em>shares</em>, with a Cauchy code on top: any {@code
 * size} shares give back all of them. So no frame is half empty, no mix has to name what it mixes,
 * and whoever lacks something need only say how much.
 *
 * <p>The first {@code size} shares are plain. Each starts with where its first event does, so that
 * what came of a parcel is of use even if the rest never does.
 */
public final class FecBlock {
  public static final int SIZE_MAX = 128;
  public static final int SHARES_MAX = 256;
  public static final int BYTES_MAX = 32 * 1024;

  public static final int POINTER_BYTES = 2;
  private static final int NO_START = 0xffff;

  /** What a length takes at most. */
  static final int BYTES_PER_EVENT = 3;

  /** The plain shares. Null where one has not come. */
  private final byte[] @Nullable [] plain;

  private FecBlock(byte[] @Nullable [] plain) {
    this.plain = plain;
  }

  /** How many bytes of events fit, with {@link #BYTES_PER_EVENT} more for each. */
  static int capacity(int shareBytesMax) {
    return Math.min(SIZE_MAX, BYTES_MAX / shareBytesMax) * (shareBytesMax - POINTER_BYTES);
  }

  static boolean isPossible(int size, int shareBytes) {
    return size > 0 && size <= SIZE_MAX && size * shareBytes <= BYTES_MAX;
  }

  public static FecBlock of(List<Event> events, int shareBytesMax, boolean deflated) {
    return deflated
        ? deflated(events, shareBytesMax, Deflater.BEST_COMPRESSION)
        : cut(singlesOf(events), shareBytesMax);
  }

  static FecBlock deflated(List<Event> events, int shareBytesMax, int level) {
    return cut(FecPayload.bundled(singlesOf(events), level), shareBytesMax);
  }

  private static List<byte[]> singlesOf(List<Event> events) {
    List<byte[]> singles = new ArrayList<>();
    for (Event event : events) singles.add(FecPayload.single(event.bytes()));
    return singles;
  }

  /** A parcel whose only content is these bytes. */
  public static FecBlock of(byte[] content, int shareBytesMax) {
    return cut(List.of(FecPayload.single(content)), shareBytesMax);
  }

  private static FecBlock cut(List<byte[]> wrappings, int shareBytesMax) {
    WireWriter line = new WireWriter();
    List<Integer> starts = new ArrayList<>();
    for (byte[] wrapped : wrappings) {
      starts.add(line.size());
      line.bytes(wrapped);
    }
    byte[] bytes = line.toBytes();
    int size = divideUp(bytes.length, shareBytesMax - POINTER_BYTES);
    int step = divideUp(bytes.length, size);
    byte[][] shares = new byte[size][POINTER_BYTES + step];
    for (int i = 0, next = 0; i < size; i++) {
      int from = Math.min(bytes.length, i * step);
      while (next < starts.size() && starts.get(next) < from) next++;
      boolean hasStart = next < starts.size() && starts.get(next) < from + step;
      int pointer = hasStart ? starts.get(next) - from : NO_START;
      shares[i][0] = (byte) (pointer >>> 8);
      shares[i][1] = (byte) pointer;
      System.arraycopy(bytes, from, shares[i], POINTER_BYTES, Math.min(step, bytes.length - from));
    }
    return new FecBlock(shares);
  }

  /**
   * @param shares by their index, all of one length. With fewer than {@code size}, the mixes among
   *     them are of no use
   */
  public static FecBlock from(int size, NavigableMap<Integer, byte[]> shares) {
    byte[][] plain = new byte[size][];
    shares.headMap(size).forEach((index, share) -> plain[index] = share);
    FecBlock block = new FecBlock(plain);
    if (shares.size() >= size) block.fillGaps(shares.tailMap(size));
    return block;
  }

  public int size() {
    return plain.length;
  }

  public byte[] share(int index) {
    if (index < size()) return Objects.requireNonNull(plain[index]);
    byte[] mix = new byte[share(0).length];
    addKnown(mix, index);
    return mix;
  }

  /** The bytes of each event that lies wholly in the shares at hand. They may be anything. */
  public List<byte[]> contents() {
    List<byte[]> found = new ArrayList<>();
    WireWriter run = new WireWriter();
    for (byte[] share : plain) {
      if (share == null) {
        found.addAll(FecPayload.unwrap(run.toBytes()));
        run = new WireWriter();
      } else if (share.length > POINTER_BYTES) {
        WireReader in = new WireReader(share);
        int pointer = (int) in.fixed(POINTER_BYTES);
        byte[] ending = in.bytes(Math.min(pointer, in.remaining()));
        if (run.size() > 0) run.bytes(ending);
        if (in.remaining() == 0) continue;
        // Starting anew at every pointer keeps a false share from spoiling all that follows it.
        found.addAll(FecPayload.unwrap(run.toBytes()));
        run = new WireWriter().bytes(in.bytes(in.remaining()));
      }
    }
    found.addAll(FecPayload.unwrap(run.toBytes()));
    return found;
  }

  /** Every square part of a Cauchy matrix can be inverted, so no pivot is ever zero. */
  private void fillGaps(Map<Integer, byte[]> mixes) {
    List<Integer> gaps = new ArrayList<>();
    for (int i = 0; i < size(); i++) if (plain[i] == null) gaps.add(i);
    List<byte[]> factors = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    mixes.forEach(
        (index, mix) -> {
          if (values.size() == gaps.size()) return;
          byte[] row = new byte[gaps.size()];
          for (int i = 0; i < row.length; i++) row[i] = (byte) factor(index, gaps.get(i));
          byte[] value = mix.clone();
          addKnown(value, index);
          factors.add(row);
          values.add(value);
        });
    for (int i = 0; i < gaps.size(); i++) {
      int inverse = Gf256.inverse(factors.get(i)[i] & 0xff);
      factors.set(i, times(inverse, factors.get(i)));
      values.set(i, times(inverse, values.get(i)));
      for (int other = 0; other < gaps.size(); other++) {
        if (other == i) continue;
        int multiple = factors.get(other)[i] & 0xff;
        Gf256.addMultiple(factors.get(other), multiple, factors.get(i));
        Gf256.addMultiple(values.get(other), multiple, values.get(i));
      }
    }
    for (int i = 0; i < gaps.size(); i++) plain[gaps.get(i)] = values.get(i);
  }

  private void addKnown(byte[] sum, int index) {
    for (int i = 0; i < size(); i++) {
      byte[] share = plain[i];
      if (share != null) Gf256.addMultiple(sum, factor(index, i), share);
    }
  }

  private static int factor(int mixIndex, int plainIndex) {
    return Gf256.inverse(mixIndex ^ plainIndex);
  }

  private static byte[] times(int factor, byte[] term) {
    byte[] product = new byte[term.length];
    Gf256.addMultiple(product, factor, term);
    return product;
  }

  private static int divideUp(int total, int part) {
    return (total + part - 1) / part;
  }
}
