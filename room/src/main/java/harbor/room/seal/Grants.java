package harbor.room.seal;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Late keys. Whoever writes to someone who is invited may not know the device with which they will
 * join. Any device that was given the epoch's secret then grants it to that one.
 */
public final class Grants {
  /** A device writes under an epoch soon after it was made, or never. */
  private static final int POSTS_READ = 64;

  /**
   * A grant that is to be signed.
   *
   * @param source the share from which the granter has the secret
   * @param follows the share that the grant is to name, and so to retain
   * @param devices none if the grant is only to retain an overdrawn badge's share
   */
  public record Due(Placed source, EventId follows, List<Enrolment> devices) {}

  private final History history;
  private final EventStore store;
  private final Shares shares;

  Grants(History history, EventStore store, Shares shares) {
    this.history = history;
    this.store = store;
    this.shares = shares;
  }

  /** What a device should grant now. */
  public List<Due> dueFrom(DeviceId granter, Room room) {
    List<Due> due = new ArrayList<>();
    if (room.membership(granter.user()) != Membership.JOINED) return due;
    Audience audience = Audience.of(history, store, room, Audience.Exclusions.NONE);
    if (!audience.includes(granter)) return due;
    Set<DeviceId> joiners = joinersOf(room);
    for (Shares.Found source : shares.in(room.id(), Shares.Summary::hasInvited)) {
      if (!source.share().lists(granter) || room.member(source.author().user()) == null) continue;
      // A grant may be rubbish, so whoever wrote under the epoch relies on nobody else's.
      Predicate<Shares.Found> counts =
          grant ->
              grant.author().equals(granter)
                  || (isAccepted(grant) && !hasWrittenUnder(source, granter));
      List<Enrolment> owed =
          owed(source.share().header().invited(), source, audience, joiners, counts);
      if (!owed.isEmpty()) due.add(new Due(source.placed(), source.placed().id(), owed));
    }
    if (history.hasOverdrafts()) addRetentions(granter, room.id(), due);
    return due;
  }

  /**
   * As {@link #dueFrom(DeviceId, Room)}, and for the members whom this device's own posts missed
   * because its node was behind. A browser could not check that, and so is not asked for it.
   */
  public List<Due> dueFrom(Device granter, Room room) {
    List<Due> due = dueFrom(granter.id(), room);
    if (room.membership(granter.user()) != Membership.JOINED) return due;
    Audience audience = Audience.of(history, store, room, Audience.Exclusions.NONE);
    if (!audience.includes(granter.id())) return due;
    Invitations invitations = new Invitations(room, history);
    Set<DeviceId> joiners = joinersOf(room);
    for (Shares.Found last : shares.in(room.id(), each -> !each.audience().equals(EventId.VENUE))) {
      List<Shares.Found> parts = shares.partsUpTo(room.id(), last.placed().id());
      Set<UserId> known = new HashSet<>(last.share().header().invited());
      for (Shares.Found part : parts)
        for (KeyShare.Wrap wrap : part.share().wraps()) known.add(wrap.device().user());
      Set<UserId> overlooked = invitations.overlookedAt(last.placed().key(), known);
      // Only a writer has checked that these shares are the epoch's own.
      if (overlooked.isEmpty()
          || !sharesNamedAfter(last, granter.id()).contains(last.placed().id())) continue;
      List<Enrolment> owed =
          owed(overlooked, last, audience, joiners, grant -> grant.author().equals(granter.id()));
      for (Shares.Found part : parts)
        if (!owed.isEmpty() && part.share().lists(granter.id()))
          due.add(new Due(part.placed(), last.placed().id(), owed));
    }
    return due;
  }

  /** Or a member could make others' talk unreadable to latecomers, by overdrawing her badge. */
  private void addRetentions(DeviceId granter, EventId room, List<Due> due) {
    for (Shares.Found last : shares.in(room, each -> history.isVoid(each.id()))) {
      if (!hasWrittenUnder(last, granter) || hasNamed(last, granter)) continue;
      for (Shares.Found part : shares.partsUpTo(room, last.placed().id()))
        if (part.share().lists(granter))
          due.add(new Due(part.placed(), last.placed().id(), List.of()));
    }
  }

  private boolean hasNamed(Shares.Found share, DeviceId granter) {
    return shares.grantsOf(share.placed().room(), share.share().header().epoch()).stream()
        .filter(grant -> grant.author().equals(granter))
        .anyMatch(
            grant -> grant.placed().roomEvent().citations().after().contains(share.placed().id()));
  }

  /** Null if the source does not give the granter the secret. */
  public @Nullable Action actionFor(Device granter, Due due) {
    EventId room = due.source().room();
    KeyShare source = KeyShare.in(due.source());
    Epoch epoch = source == null ? null : Epoch.openedBy(granter, room, source);
    return epoch == null ? null : epoch.grantTo(due.devices()).asAction(room, due.follows());
  }

  boolean isOwed(DeviceId device, Room room, Shares.Found source) {
    if (!source.share().header().invited().contains(device.user())) return false;
    Audience audience = Audience.of(history, store, room, Audience.Exclusions.NONE);
    return owed(
            Set.of(device.user()),
            source,
            audience,
            joinersOf(room),
            grant -> !grant.share().lists(device))
        .stream()
        .anyMatch(each -> each.device().equals(device));
  }

  /**
   * The devices by which the invited have joined. Once one of a user's has the secret, no other is
   * owed it, or whoever copies a badge could get old keys by signing another join.
   */
  private List<Enrolment> owed(
      Collection<UserId> users,
      Shares.Found source,
      Audience audience,
      Set<DeviceId> joiners,
      Predicate<Shares.Found> grantCounts) {
    KeyShare.Header header = source.share().header();
    Set<UserId> invited = new HashSet<>(users);
    for (Shares.Found each : shares.in(audience.room(), it -> it.epoch().equals(header.epoch()))) {
      boolean isPart =
          each.share().header().equals(header) && each.author().equals(source.author());
      if (!isPart && !grantCounts.test(each)) continue;
      for (KeyShare.Wrap wrap : each.share().wraps())
        if (joiners.contains(wrap.device())) invited.remove(wrap.device().user());
    }
    return audience.devices().stream()
        .filter(each -> joiners.contains(each.device()) && invited.contains(each.author()))
        .limit(KeyShare.WRAPS_MAX)
        .collect(Collectors.toList());
  }

  private Set<DeviceId> joinersOf(Room room) {
    Set<DeviceId> joiners = new HashSet<>();
    for (Placed each : history.stateEvents(room.id()))
      if (each.kind() == Kind.JOIN) joiners.add(each.roomEvent().device());
    return joiners;
  }

  private boolean isAccepted(Shares.Found share) {
    return history.verdict(share.placed()).isAccepted();
  }

  private Set<EventId> sharesNamedAfter(Shares.Found share, DeviceId device) {
    EventId room = share.placed().room();
    Set<EventId> named = new HashSet<>();
    for (Placed each : store.pageOfSender(room, device.user(), share.placed().key(), POSTS_READ)) {
      EventId id = SealedBody.shareOf(each.roomEvent());
      if (id != null && each.roomEvent().device().equals(device)) named.add(id);
    }
    return named;
  }

  private boolean hasWrittenUnder(Shares.Found share, DeviceId device) {
    Set<EventId> named = sharesNamedAfter(share, device);
    EventId room = share.placed().room();
    EventId epoch = share.share().header().epoch();
    return !shares.in(room, it -> named.contains(it.id()) && it.epoch().equals(epoch)).isEmpty();
  }
}
