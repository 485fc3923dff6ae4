package harbor.room.seal;

import static java.util.Objects.requireNonNull;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Whom a room's accepted invitations lead to, from its creator. Nobody else is given keys. */
public final class Invitations {
  /** The rules let a leaver come back by citing an old join. Keys take a new invitation. */
  private final Set<UserId> left = new HashSet<>();

  private final List<Placed> acts;
  private final Placed creation;
  private final Set<UserId> reached;

  /** Whatever their verdicts: others may have written under the epoch of someone whose own fell. */
  private final Map<UserId, List<Placed>> anyBySender = new HashMap<>();

  private final Map<UserId, List<Placed>> bySender = new HashMap<>();

  /** Whatever the verdict, since a writer may have seen it stand. */
  private final SortedMap<UserId, OrderKey> lastDepartures = new TreeMap<>();

  public Invitations(Room room, History history) {

    acts = history.stateEvents(room.id());
    for (Placed each : acts) {
      UserId sender = each.roomEvent().sender();
      if (isDeparture(each)) lastDepartures.put(requireNonNull(each.subject()), each.key());
      boolean invites = each.kind() == Kind.INVITE && !sender.equals(each.subject());
      if (invites) anyBySender.computeIfAbsent(sender, none -> new ArrayList<>()).add(each);
      if ((!invites && each.kind() != Kind.LEAVE) || !history.verdict(each).isAccepted()) continue;
      if (invites) {
        bySender.computeIfAbsent(sender, none -> new ArrayList<>()).add(each);
        left.remove(each.subject());
      } else {
        left.add(sender);
      }
    }
    creation = room.creation();
    reached = reach(bySender).keySet();
  }

  static boolean isDeparture(Placed act) {
    return act.kind() == Kind.LEAVE || act.kind() == Kind.KICK || act.kind() == Kind.BAN;
  }

  /**
   * For each user, an invitation by someone who comes earlier in the map. The creation is first.
   */
  private Map<UserId, Placed> reach(Map<UserId, List<Placed>> invitations) {
    Map<UserId, Placed> found = new LinkedHashMap<>();
    List<Placed> open = new ArrayList<>(List.of(creation));
    for (int i = 0; i < open.size(); i++) {
      UserId user = requireNonNull(open.get(i).subject());
      if (found.putIfAbsent(user, open.get(i)) == null)
        open.addAll(invitations.getOrDefault(user, List.of()));
    }
    return found;
  }

  /** Whoever may have passed for a member on some node. */
  Set<UserId> everInvited() {
    return reach(anyBySender).keySet();
  }

  /**
   * Their memberships and power events, whatever the verdicts. An audience can return to what it
   * was, when an invitation falls, but these only grow. So an epoch that was granted meanwhile
   * never fits again.
   */
  List<EventId> actsOfInsiders(boolean withJoins) {
    Set<UserId> insiders = everInvited();
    List<EventId> ids = new ArrayList<>();
    for (Placed each : acts)
      if (each.kind() != Kind.SETTING
          && (withJoins || each.kind() != Kind.JOIN)
          && insiders.contains(each.roomEvent().sender())) ids.add(each.id());
    return ids;
  }

  boolean admit(UserId user) {
    return reached.contains(user) && !left.contains(user);
  }

  /**
   * Those who were invited before an epoch was made, unknown to its maker, and have not gone since.
   * An invitation can be backdated, so it counts only from someone who was to have that epoch
   * anyway.
   *
   * @param known the users that the epoch was made for
   * @return each with that invitation, an inviter before her guests
   */
  Map<UserId, Placed> overlookedAt(OrderKey made, Set<UserId> known) {
    Map<UserId, Placed> overlooked = new LinkedHashMap<>();
    Set<UserId> found = new HashSet<>(known);
    UserId creator = creation.roomEvent().sender();
    if (!lastDepartures.containsKey(creator)) found.add(creator);
    List<UserId> open = new ArrayList<>(found);
    for (int i = 0; i < open.size(); i++) {
      for (Placed each : bySender.getOrDefault(open.get(i), List.of())) {
        UserId guest = requireNonNull(each.subject());
        OrderKey departure = lastDepartures.get(guest);
        boolean hasGoneSince = departure != null && departure.compareTo(each.key()) > 0;
        if (each.key().compareTo(made) < 0 && !hasGoneSince && found.add(guest)) {
          open.add(guest);
          overlooked.put(guest, each);
        }
      }
    }
    return overlooked;
  }

  /** Of whoever has ever left or been removed, whatever the verdict. */
  public SortedMap<UserId, OrderKey> lastDepartures() {
    return new TreeMap<>(lastDepartures);
  }

  /**
   * What shows a browser that its host has made up none of these. An inviter's own comes earlier.
   */
  public List<Placed> proofOf(Set<UserId> users) {
    Map<UserId, Placed> all = reach(anyBySender);
    Set<UserId> needed = new HashSet<>();
    for (UserId each : users) {
      Placed step = all.get(each);
      while (step != null && needed.add(requireNonNull(step.subject())))
        step = all.get(step.roomEvent().sender());
    }
    all.keySet().retainAll(needed);
    return List.copyOf(all.values());
  }
}
