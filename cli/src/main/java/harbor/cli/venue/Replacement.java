package harbor.cli.venue;

import harbor.room.identity.UserId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The badge of a person whose earlier ones are revoked.
 *
 * @param earlier the latest first, and never empty
 * @param isFresh whether this run issues it, so that nothing has been signed with it
 */
record Replacement(Register.Entry badge, List<Register.Entry> earlier, boolean isFresh) {
  /** The latest earlier badge that is among these users, unless this one is among them too. */
  Register.@Nullable Entry decidedOnlyEarlier(Set<UserId> decided) {
    if (decided.contains(badge.user())) return null;
    return earlier.stream().filter(each -> decided.contains(each.user())).findFirst().orElse(null);
  }

  @Override
  public String toString() {
    return badge.user() + " (" + badge.name() + ")";
  }
}
