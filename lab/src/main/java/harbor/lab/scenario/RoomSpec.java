package harbor.lab.scenario;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A room as the set-up makes it.
 *
 * @param followed only the creator and the moderators post, and the other members read
 * @param sealed it is end-to-end encrypted, and the set-up invites all who will ever join it
 */
public record RoomSpec(
    String id,
    String creator,
    List<String> moderators,
    List<String> members,
    boolean followed,
    boolean sealed) {
  public static final int MODERATOR_LEVEL = 50;

  public RoomSpec(
      String id, String creator, List<String> moderators, List<String> members, boolean followed) {
    this(id, creator, moderators, members, followed, false);
  }

  public RoomSpec {
    moderators = List.copyOf(moderators);
    members = List.copyOf(members);
  }

  /** Whether a node that is in the room only follows it. */
  public boolean isReader(String node) {
    return followed && !node.equals(creator) && !moderators.contains(node);
  }

  /** All who are in the room at first: the creator, then the members, then other moderators. */
  public Set<String> founders() {
    Set<String> founders = new LinkedHashSet<>(List.of(creator));
    founders.addAll(members);
    founders.addAll(moderators);
    return founders;
  }
}
