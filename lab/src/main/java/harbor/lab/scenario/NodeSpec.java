package harbor.lab.scenario;

import org.jspecify.annotations.Nullable;

/**
 * A node, and the one user on it.
 *
 * @param fresh it is off, with an empty disk and only its badge, until a start step
 * @param offSince if given, a negative time: it is off from then until a start step
 * @param place where it stands at first, if it is ever on a floor
 * @param pocket its screen is off at first
 * @param slowdown simulated, it takes so many times as long to start and to compute
 */
public record NodeSpec(
    String id,
    Role role,
    double clockSkewSeconds,
    boolean fresh,
    @Nullable Double offSince,
    @Nullable Point place,
    boolean pocket,
    double slowdown) {
  public enum Role {
    PHONE,
    GATEWAY,
    HOME
  }

  /** One that is on no floor, with its screen on. */
  public NodeSpec(String id, Role role, double clockSkewSeconds, boolean fresh) {
    this(id, role, clockSkewSeconds, fresh, null, null, false, 1);
  }

  /** Whether it waits for a start step. */
  public boolean startsOff() {
    return fresh || offSince != null;
  }

  /** Its disk begins with what the set-up did before this time. */
  public double holdsUntil() {
    if (fresh) return Double.NEGATIVE_INFINITY;
    return offSince == null ? 0 : offSince;
  }
}
