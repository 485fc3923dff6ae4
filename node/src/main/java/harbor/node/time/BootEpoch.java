package harbor.node.time;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.UUID;

/** The system's {@link Clock#steadyEpoch}. Only Linux and Android tell it. */
final class BootEpoch {
  /** The two clocks are not read at the same instant. */
  private static final double STEP_SECONDS = 4;

  private BootEpoch() {}

  static long read() {
    try {
      UUID boot = UUID.fromString(firstWordOf("/proc/sys/kernel/random/boot_id"));
      return (boot.getMostSignificantBits() ^ boot.getLeastSignificantBits()) + uncountedSleep();
    } catch (IOException | IllegalArgumentException | SecurityException unknown) {
      return Clock.UNKNOWN_EPOCH;
    }
  }

  /** The uptime counts sleep. Android hides it, but there the steady clock counts sleep too. */
  private static long uncountedSleep() {
    try {
      double uptime = Double.parseDouble(firstWordOf("/proc/uptime"));
      return Math.round((uptime - Clock.SYSTEM.steadyMillis() / 1e3) / STEP_SECONDS);
    } catch (IOException | SecurityException hidden) {
      return 0;
    }
  }

  private static String firstWordOf(String file) throws IOException {
    return new String(Files.readAllBytes(Paths.get(file)), US_ASCII).split("\\s", 2)[0];
  }
}
