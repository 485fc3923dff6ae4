package harbor.room.state;

import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Cuts;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The venue's placed revocations, and the overdrawn badges, at one moment. Immutable. */
public final class Revocations {
  private final Set<UserId> overdrawn;
  private final Cuts cuts;
  private final Map<UserId, List<Revocation>> byUser = new HashMap<>();

  public Revocations(List<Placed> revocations, Set<UserId> overdrawn, Cuts cuts) {
    this.overdrawn = new HashSet<>(overdrawn);
    this.cuts = cuts;
    for (Placed placed : revocations) {
      Revocation revocation = (Revocation) placed.event();
      byUser.computeIfAbsent(revocation.user(), unused -> new ArrayList<>()).add(revocation);
    }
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

  /** Whether an overdrawn badge signed the event, or created its room. */
  public boolean voids(Placed placed) {
    return isVoid(placed.id()) || isVoid(placed.room());
  }

  boolean voidMoreThan(Revocations earlier) {
    return overdrawn.size() > earlier.overdrawn.size();
  }

  boolean isVoid(EventId id) {
    return !overdrawn.isEmpty() && overdrawn.contains(id.author()) && !id.equals(EventId.VENUE);
  }

  public boolean cover(DeviceId device) {
    return covering(device) != null;
  }

  public @Nullable Revocation covering(DeviceId device) {
    return of(device.user()).stream().filter(each -> each.covers(device)).findFirst().orElse(null);
  }

  public boolean coverWholeBadge(UserId user) {
    return of(user).stream().anyMatch(each -> each.device() == null);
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
