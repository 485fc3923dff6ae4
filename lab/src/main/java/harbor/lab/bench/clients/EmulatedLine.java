package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * A line with a rate, a buffer and a delay, which the kernel's own TCP runs over. It needs no
 * netem. A packet for any other address of the tunnel's network comes back from that address, so
 * the two ends are both on this machine.
 */
public final class EmulatedLine implements AutoCloseable {
  /** The tunnel's own address is the first of this network. */
  public static final String NETWORK = "10.9.0.";

  private static final int BUFFER_MILLIS = 1_000;
  private static final int BUFFER_BYTES_MIN = 32_000;
  private static final int VERSION_4 = 4;
  private static final int TCP = 6;
  private static final int PROTOCOL_AT = 9;
  private static final int SOURCE_AT = 12;
  private static final int DESTINATION_AT = 16;

  /** A network device of whole IP packets. */
  public interface Tunnel {
    byte[] read();

    void write(byte[] packet);
  }

  /** One direction. */
  static final class Way {
    /** By the last byte of the address that was dialled. */
    final AtomicLongArray bytes = new AtomicLongArray(256);

    private long idleAtNanos = System.nanoTime();

    long totalBytes() {
      long total = 0;
      for (int i = 0; i < bytes.length(); i++) total += bytes.get(i);
      return total;
    }
  }

  final Way up = new Way();
  final Way down = new Way();

  /** 0 cuts the line. */
  volatile int kbit;

  /** By the last byte of the address that was dialled. The others' packets are dropped. */
  volatile IntPredicate passes = address -> true;

  private final Tunnel tunnel;
  private final int homePort;
  private final long delayNanos;
  private final double loss;
  private final Random random = new Random(1);
  private final ScheduledExecutorService deliveries = Executors.newSingleThreadScheduledExecutor();

  EmulatedLine(Tunnel tunnel, int homePort, int kbit, int roundTripMillis, double loss) {
    this.tunnel = tunnel;
    this.homePort = homePort;
    this.kbit = kbit;
    this.delayNanos = MILLISECONDS.toNanos(roundTripMillis) / 2;
    this.loss = loss;
    Thread reader = new Thread(this::carryAll, "line");
    reader.setDaemon(true);
    reader.start();
  }

  private void carryAll() {
    while (!deliveries.isShutdown()) carry(tunnel.read());
  }

  private synchronized void carry(byte[] bytes) {
    ByteBuffer packet = ByteBuffer.wrap(bytes);
    int rate = kbit;
    boolean isTcp = packet.get(0) >> 4 == VERSION_4 && packet.get(PROTOCOL_AT) == TCP;
    if (!isTcp || rate == 0 || deliveries.isShutdown()) return;
    int far = packet.getInt(DESTINATION_AT);
    if (!passes.test(far & 0xff)) return;
    int headerBytes = Integer.BYTES * (packet.get(0) & 0xf);
    Way way = packet.getChar(headerBytes + Character.BYTES) == homePort ? up : down;
    long now = System.nanoTime();
    double nanosPerByte = SECONDS.toNanos(Byte.SIZE) / (rate * 1e3);
    long waitNanos = Math.max(0, way.idleAtNanos - now);
    if (waitNanos > Math.max(BUFFER_MILLIS * 1e6, BUFFER_BYTES_MIN * nanosPerByte)) return;
    way.idleAtNanos = now + waitNanos + (long) (packet.limit() * nanosPerByte);
    way.bytes.addAndGet(far & 0xff, packet.limit());
    if (random.nextDouble() < loss) return;

    // Both checksums add the two addresses up, and so still hold.
    packet.putInt(DESTINATION_AT, packet.getInt(SOURCE_AT)).putInt(SOURCE_AT, far);
    var unused =
        deliveries.schedule(
            () -> tunnel.write(bytes), way.idleAtNanos + delayNanos - now, NANOSECONDS);
  }

  @Override
  public synchronized void close() {
    deliveries.shutdownNow();
  }
}
