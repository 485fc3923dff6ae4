package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The venue's placed revocations, the overdrawn badges and the banned users, at one moment.
 * Immutable.
 */
public final class Revocations {
  private final Set<UserId> overdrawn;
  private final Set<UserId> banned;
  private final Cuts cuts;
  private final Map<UserId, List<Revocation>> byUser;

  public Revocations(List<Placed> revocations, Set<UserId> overdrawn, Cuts cuts) {
    this.overdrawn = new HashSet<>(overdrawn);
    this.banned = Set.of();
    this.cuts = cuts;
    this.byUser = new HashMap<>();
    for (Placed placed : revocations) {
      Revocation revocation = (Revocation) placed.event();
      byUser.computeIfAbsent(revocation.user(), unused -> new ArrayList<>()).add(revocation);
    }
  }

  private Revocations(Revocations base, Set<UserId> banned) {
    this.overdrawn = base.overdrawn;
    this.banned = new HashSet<>(banned);
    this.cuts = base.cuts;
    this.byUser = base.byUser;
  }

  /** These, with the users who are banned from the whole venue. */
  public Revocations banning(Set<UserId> users) {
    return new Revocations(this, users);
  }

  public Set<UserId> banned() {
    return Collections.unmodifiableSet(banned);
  }

  /** Whether the event lies beyond the cut of a revocation of its device, or is void. */
  public boolean revokes(Placed placed) {
    if (!(placed.event() instanceof RoomEvent event)) return false;
    if (voids(placed)) return true;
    for (Revocation each : of(event.sender())) {
      if (each.covers(event.device()) && !cuts.keeps(each, each.cut(), placed)) return true;
    }
    return false;
  }

  /** Whether an overdrawn or banned badge signed the event, or created its room. */
  public boolean voids(Placed placed) {
    return isVoid(placed.id()) || isVoid(placed.room());
  }

  boolean voidMoreThan(Revocations earlier) {
    return overdrawn.size() > earlier.overdrawn.size() || !earlier.banned.containsAll(banned);
  }

  boolean isVoid(EventId id) {
    if ((overdrawn.isEmpty() && banned.isEmpty()) || id.equals(EventId.VENUE)) return false;
    return overdrawn.contains(id.author()) || banned.contains(id.author());
  }

  public boolean cover(DeviceId device) {
    return banned.contains(device.user()) || covering(device) != null;
  }

  public @Nullable Revocation covering(DeviceId device) {
    return of(device.user()).stream().filter(each -> each.covers(device)).findFirst().orElse(null);
  }

  public boolean coverWholeBadge(UserId user) {
    return banned.contains(user) || of(user).stream().anyMatch(each -> each.device() == null);
  }

  /** The verdict on an event of the venue's own room, where nothing else can take a right away. */
  public Verdict verdictInVenue(Placed placed) {
    if (revokes(placed)) return Verdict.REVOKED;
    return switch (placed.kind()) {
      case ENROLMENT, REVOCATION, PROFILE, HOME_RECEIPT -> Verdict.ACCEPTED;
      case OPAQUE -> Verdict.UNKNOWN_KIND;
      default -> Verdict.WRONG_ROOM;
    };
  }

  private List<Revocation> of(UserId user) {
    return byUser.getOrDefault(user, List.of());
  }
}
