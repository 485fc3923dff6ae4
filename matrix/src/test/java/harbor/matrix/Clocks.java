package harbor.matrix;

import harbor.node.time.Clock;
import java.util.function.LongSupplier;

public final class Clocks {
  private Clocks() {}

  public static Clock reading(LongSupplier steadyMillis) {
    return new Clock() {
      @Override
      public long steadyMillis() {
        return steadyMillis.getAsLong();
      }

      @Override
      public long wallMillis() {
        return System.currentTimeMillis();
      }
    };
  }

  /** Both readings, or the node would take a change of the lag for a jump of its wall clock. */
  static Clock behindBy(LongSupplier millis) {
    return behindBy(millis, 0);
  }

  /** With a wall clock that is slow besides. */
  static Clock behindBy(LongSupplier millis, long slowMillis) {
    return new Clock() {
      @Override
      public long steadyMillis() {
        return Clock.SYSTEM.steadyMillis() - millis.getAsLong();
      }

      @Override
      public long wallMillis() {
        return System.currentTimeMillis() - millis.getAsLong() - slowMillis;
      }
    };
  }
}
