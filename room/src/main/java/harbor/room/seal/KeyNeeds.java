package harbor.room.seal;

import static java.util.Objects.requireNonNull;

import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Enrolment;
import harbor.room.event.Kind;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.graph.SignOuts;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Whom each epoch's own shares have missed, in one state of a room. It reads no share. */
final class KeyNeeds {
  /**
   * One user's devices. Once one of them has the secret no other is owed it, or whoever copies a
   * badge could get old keys by signing another join.
   */
  record Need(Set<DeviceId> devices, Basis basis, @Nullable Successors successors) {
    Need(Set<DeviceId> devices, Basis basis) {
      this(devices, basis, null);
    }

    /** Those to which a grant may have met the need. */
    Set<DeviceId> candidates() {
      return successors == null ? devices : successors.devices();
    }

    boolean isMetBy(ShareSummary grant, DeviceId candidate) {
      return grant.lists(candidate)
          && (devices.contains(candidate)
              || (successors != null && grant.key.compareTo(successors.since()) > 0));
    }
  }

  /**
   * All of a user's devices, any of which may have been granted a secret in place of a joiner that
   * is gone.
   *
   * @param since that one's join. What she was granted as an invitee is still owed to a joiner.
   */
  record Successors(Set<DeviceId> devices, OrderKey since) {}

  /** Why these devices stand for their user. */
  enum Basis {
    /** They have signed her joins. Any holder of the secret grants it to them. */
    JOINED,
    /** None that signed her joins is left, so these are all that she has ever had. */
    SUCCEEDED,
    /** They have signed her joins, but she is in no share. */
    OVERLOOKED,
    /** She has not joined, and may do so with any of them. */
    INVITED;

    /** Whether only a device that wrote under the epoch grants it. */
    boolean takesWriter() {
      return this == OVERLOOKED || this == INVITED;
    }
  }

  /**
   * @param invitations of those whom the epoch overlooked, an inviter before her guests
   * @param outdatedAt the first later invitation of someone who is a reader now
   */
  record OfEpoch(
      List<ShareSummary> parts,
      List<Need> needs,
      List<Placed> invitations,
      @Nullable OrderKey outdatedAt) {
    ShareSummary last() {
      return parts.get(parts.size() - 1);
    }
  }

  /** Whom one post has missed, beyond those whom its epoch has. */
  record OfPost(List<Need> needs, List<Placed> invitations) {}

  final Invitations invitations;

  private final SignOuts signOuts;
  private final Map<UserId, List<Placed>> joinsAndDepartures = new HashMap<>();
  private final Map<UserId, Set<DeviceId>> devicesOfInvited = new HashMap<>();
  private final Map<UserId, Set<DeviceId>> devicesEver = new HashMap<>();
  private final Set<DeviceId> readers = new HashSet<>();

  /** The readers' invitations. */
  private final List<Placed> laterFirst = new ArrayList<>();

  KeyNeeds(Room room, History history, Audience audience) {
    invitations = new Invitations(room, history);
    signOuts = Sealing.of(history).signOuts;
    Set<UserId> users = new HashSet<>(audience.readers());
    for (Placed each : history.stateEvents(room.id())) {
      if (each.kind() == Kind.INVITE && users.contains(each.subject())) laterFirst.add(each);
      if (isJoin(each) || (Invitations.isDeparture(each) && history.verdict(each).isAccepted()))
        joinsAndDepartures
            .computeIfAbsent(requireNonNull(each.subject()), none -> new ArrayList<>())
            .add(each);
    }
    laterFirst.sort(Comparator.comparing(Placed::key).reversed());
    for (UserId user : audience.invited())
      if (room.membership(user) == Membership.INVITED) devicesOfInvited.put(user, new HashSet<>());
    for (Enrolment each : audience.devices()) {
      readers.add(each.device());
      Set<DeviceId> devices = devicesOfInvited.get(each.author());
      if (devices != null) devices.add(each.device());
    }
    for (Collection<DeviceId> devices : List.of(readers, audience.revoked()))
      for (DeviceId each : devices)
        devicesEver.computeIfAbsent(each.user(), none -> new HashSet<>()).add(each);
  }

  OfEpoch of(List<ShareSummary> parts) {
    Set<UserId> known = usersIn(parts);
    Map<UserId, Placed> overlooked =
        invitations.overlookedAt(parts.get(parts.size() - 1).key, known);
    List<Need> needs = new ArrayList<>();
    for (UserId user : parts.get(0).invited()) needs.add(ofInvitee(user, parts.get(0).key));
    // Only a writer has checked that these shares are the epoch's own.
    for (UserId user : overlooked.keySet()) {
      Set<DeviceId> joiners = joinersOf(user, parts.get(0).key);
      // A member who had signed out is in no share either, and was not overlooked.
      if (joiners.stream().noneMatch(signOuts::includes))
        needs.add(new Need(joiners, Basis.OVERLOOKED));
    }
    needs.removeIf(
        need ->
            need.devices().stream().noneMatch(readers::contains)
                || listsAny(parts, need.devices()));
    OrderKey outdatedAt = null;
    for (Placed each : laterFirst) {
      if (each.key().compareTo(parts.get(parts.size() - 1).key) < 0) break;
      if (!known.contains(each.subject())) outdatedAt = each.key();
    }
    return new OfEpoch(parts, needs, List.copyOf(overlooked.values()), outdatedAt);
  }

  /** Those who were invited between the epoch and the post. */
  OfPost of(OfEpoch epoch, OrderKey post) {
    OrderKey outdatedAt = epoch.outdatedAt();
    if (outdatedAt == null || post.compareTo(outdatedAt) < 0)
      return new OfPost(List.of(), List.of());
    Map<UserId, Placed> missed = invitations.overlookedAt(post, usersIn(epoch.parts()));
    List<Placed> proof = List.copyOf(missed.values());
    for (Placed each : epoch.invitations()) missed.remove(each.subject());
    List<Need> needs = new ArrayList<>();
    for (UserId user : missed.keySet()) needs.add(ofInvitee(user, post));
    return new OfPost(needs, proof);
  }

  /** Of someone whom a share names as invited, or whom a post has missed. */
  Need ofInvitee(UserId user, OrderKey sealedAt) {
    Set<DeviceId> joiners = joinersOf(user, sealedAt);
    Set<DeviceId> beforeJoining = devicesOfInvited.get(user);
    // The writer may be gone for good by the time that the invitee joins.
    if (joiners.isEmpty() && beforeJoining != null) return new Need(beforeJoining, Basis.INVITED);
    Set<DeviceId> all = new HashSet<>(devicesEver.getOrDefault(user, Set.of()));
    all.addAll(joiners);
    if (joiners.stream().noneMatch(readers::contains)) return new Need(all, Basis.SUCCEEDED);
    for (Placed join : joinsOf(user, sealedAt))
      if (!readers.contains(join.roomEvent().device()))
        return new Need(joiners, Basis.JOINED, new Successors(all, join.key()));
    return new Need(joiners, Basis.JOINED);
  }

  private static Set<UserId> usersIn(List<ShareSummary> parts) {
    Set<UserId> users = parts.get(0).invited();
    for (ShareSummary part : parts) part.addListedUsersTo(users);
    return users;
  }

  static boolean listsAny(List<ShareSummary> parts, Set<DeviceId> devices) {
    for (ShareSummary part : parts) for (DeviceId each : devices) if (part.lists(each)) return true;
    return false;
  }

  private Set<DeviceId> joinersOf(UserId user, OrderKey sealedAt) {
    Set<DeviceId> joiners = new HashSet<>();
    for (Placed each : joinsOf(user, sealedAt))
      if (each.kind() == Kind.JOIN) joiners.add(each.roomEvent().device());
    return joiners;
  }

  /**
   * The user's joins, and the room's creation if it is hers. Once she has come back, those of a
   * stay that ended before the epoch or post no longer count.
   */
  private List<Placed> joinsOf(UserId user, OrderKey sealedAt) {
    List<Placed> stay = new ArrayList<>();
    boolean hasEnded = false;
    for (Placed each : joinsAndDepartures.getOrDefault(user, List.of())) {
      boolean joins = isJoin(each);
      if (joins && hasEnded) stay.clear();
      if (joins) stay.add(each);
      hasEnded = !joins && (hasEnded || each.key().compareTo(sealedAt) < 0);
    }
    return stay;
  }

  private static boolean isJoin(Placed act) {
    return act.kind() == Kind.JOIN || act.kind() == Kind.CREATE;
  }
}
