package harbor.lab.scenario;

import org.jspecify.annotations.Nullable;

/**
 * A node, and the one user on it.
 *
 * @param fresh it is off, with an empty disk and only its badge, until a start step
 * @param place where it stands at first, if it is ever on a floor
 * @param pocket its screen is off at first
 */
public record NodeSpec(
    String id,
    Role role,
    double clockSkewSeconds,
    boolean fresh,
    @Nullable Point place,
    boolean pocket) {
  public enum Role {
    PHONE,
    GATEWAY,
    HOME
  }

  /** One that is on no floor, with its screen on. */
  public NodeSpec(String id, Role role, double clockSkewSeconds, boolean fresh) {
    this(id, role, clockSkewSeconds, fresh, null, false);
  }
}
