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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Late keys. Whoever writes to someone who is invited may not know the device with which they will
 * join. Any device that was given the epoch's secret then grants it to that one.
 */
public final class KeyGrants {
  /** A device writes under an epoch soon after it was made, or never. */
  private static final int POSTS_READ = 64;

  /** Of each author's epochs in a room, only so many of the latest are still granted. */
  private static final int EPOCHS_PER_AUTHOR_MAX = 256;

  /**
   * After so many grants in a room, a device grants only what it wrote under. Or a member could use
   * up its allowance, by making epochs.
   */
  static final int FAVOURS_MAX = 32;

  private static final int ROOMS_KEPT = 1_024;

  /**
   * A grant that is to be signed.
   *
   * @param source the share from which the granter has the secret
   * @param follows the share that the grant is to name, and so to retain
   * @param devices none if the grant is only to retain an overdrawn badge's share
   * @param invitations of those whom the epoch overlooked, for a browser to check
   */
  public record Due(
      Placed source, EventId follows, List<Enrolment> devices, List<Placed> invitations) {}

  /**
   * Holds for as long as the room's state and its shares stay as they are.
   *
   * @param joiners the devices that have signed each user's joins
   * @param settled the devices that were found to owe nothing
   */
  private record Survey(
      EventId state,
      Map<UserId, Set<DeviceId>> joiners,
      Invitations invitations,
      Set<DeviceId> settled) {}

  private final History history;
  private final EventStore store;
  private final Shares shares;
  private final Map<EventId, Survey> surveys = new HashMap<>();

  KeyGrants(History history, EventStore store, Shares shares) {
    this.history = history;
    this.store = store;
    this.shares = shares;
  }

  void reconsider(EventId room) {
    surveys.remove(room);
  }

  /**
   * What a device should grant now. That includes the members whom its own posts missed, because
   * its node was behind.
   */
  public List<Due> dueFrom(DeviceId granter, Room room) {
    if (room.membership(granter.user()) != Membership.JOINED) return List.of();
    if (!history.couldPost(room.id(), granter)) return List.of();
    Survey survey = surveyOf(room);
    if (survey.settled().contains(granter)) return List.of();
    Audience audience = Audience.of(history, store, room, Audience.Exclusions.NONE);
    if (!audience.includes(granter)) return List.of();
    List<Due> due = new ArrayList<>();
    Set<UserId> insiders = survey.invitations().everInvited();
    int favoursLeft = FAVOURS_MAX - shares.grantCountOf(granter, room.id());
    Set<EventId> followed = new HashSet<>();
    for (Shares.Found last :
        shares.latest(
            room.id(), EPOCHS_PER_AUTHOR_MAX, each -> insiders.contains(each.author.user()))) {
      List<Shares.Found> parts = shares.partsUpTo(room.id(), last.placed().id());
      Holder holder = new Holder(granter, parts);
      boolean isOptional = followed.contains(last.placed().id()) || due.size() >= favoursLeft;
      if (isOptional && !holder.hasWritten()) continue;
      for (Shares.Found part : parts) {
        followed.add(part.placed().id());
        if (!part.share().lists(granter)) continue;
        Set<UserId> users = new HashSet<>(part.share().header().invited());
        Map<UserId, Placed> overlooked = holder.overlooked(survey.invitations());
        users.addAll(overlooked.keySet());
        Set<DeviceId> owed = owed(users, parts, survey, holder::reliesOn);
        List<Enrolment> devices =
            audience.devices().stream()
                .filter(each -> owed.contains(each.device()))
                .limit(KeyShare.WRAPS_MAX)
                .collect(Collectors.toList());
        if (!devices.isEmpty() || holder.mustRetain())
          due.add(
              new Due(
                  part.placed(), last.placed().id(), devices, List.copyOf(overlooked.values())));
      }
    }
    if (due.isEmpty() && !history.hasOverdrafts()) survey.settled().add(granter);
    return due;
  }

  /** Null if the source does not give the granter the secret. */
  public @Nullable Action actionFor(Device granter, Due due) {
    EventId room = due.source().room();
    KeyShare source = KeyShare.in(due.source());
    Epoch epoch = source == null ? null : Epoch.openedBy(granter, room, source);
    return epoch == null ? null : epoch.grantTo(due.devices()).asAction(room, due.follows());
  }

  boolean isOwed(DeviceId device, Room room, List<Shares.Found> parts) {
    return parts.get(0).share().header().invited().contains(device.user())
        && owed(Set.of(device.user()), parts, surveyOf(room), grant -> !grant.lists(device))
            .contains(device);
  }

  /**
   * The devices by which these users have joined. Once one of a user's has the secret, no other is
   * owed it, or whoever copies a badge could get old keys by signing another join.
   */
  private Set<DeviceId> owed(
      Set<UserId> users, List<Shares.Found> parts, Survey survey, Predicate<ShareSummary> counts) {
    Shares.Found first = parts.get(0);
    List<ShareSummary> grants =
        shares.grantsOf(first.placed().room(), first.share().header().epoch());
    Predicate<DeviceId> hasSecret =
        device ->
            parts.stream().anyMatch(part -> part.share().lists(device))
                || grants.stream().anyMatch(grant -> grant.lists(device) && counts.test(grant));
    Set<DeviceId> owed = new HashSet<>();
    for (UserId user : users) {
      Set<DeviceId> joiners = survey.joiners().getOrDefault(user, Set.of());
      if (joiners.stream().noneMatch(hasSecret)) owed.addAll(joiners);
    }
    return owed;
  }

  private Survey surveyOf(Room room) {
    Survey known = surveys.get(room.id());
    if (known != null && known.state().equals(room.stateDigest())) return known;
    Map<UserId, Set<DeviceId>> joiners = new HashMap<>();
    for (Placed each : history.stateEvents(room.id())) {
      DeviceId device = each.roomEvent().device();
      if (each.kind() == Kind.JOIN)
        joiners.computeIfAbsent(device.user(), none -> new HashSet<>()).add(device);
    }
    if (surveys.size() > ROOMS_KEPT) surveys.clear();
    Survey survey =
        new Survey(room.stateDigest(), joiners, new Invitations(room, history), new HashSet<>());
    surveys.put(room.id(), survey);
    return survey;
  }

  /** A device that one epoch's shares list. */
  private final class Holder {
    private final DeviceId device;
    private final List<Shares.Found> parts;
    private final Placed last;
    private @Nullable Boolean hasWritten;

    Holder(DeviceId device, List<Shares.Found> parts) {
      this.device = device;
      this.parts = parts;
      last = parts.get(parts.size() - 1).placed();
    }

    /** A grant may be rubbish, so whoever wrote under the epoch relies on nobody else's. */
    boolean reliesOn(ShareSummary grant) {
      return grant.author.equals(device)
          || (!hasWritten()
              && history.verdict(Objects.requireNonNull(history.placed(grant.id))).isAccepted());
    }

    /** Only a writer has checked that these shares are the epoch's own. */
    Map<UserId, Placed> overlooked(Invitations invitations) {
      Set<UserId> known = new HashSet<>(parts.get(0).share().header().invited());
      for (Shares.Found part : parts)
        for (KeyShare.Wrap wrap : part.share().wraps()) known.add(wrap.device().user());
      Map<UserId, Placed> overlooked = invitations.overlookedAt(last.key(), known);
      return overlooked.isEmpty() || hasWritten() ? overlooked : Map.of();
    }

    /** Or a member could make others' talk unreadable to latecomers, by overdrawing her badge. */
    boolean mustRetain() {
      if (!history.isVoid(last.id()) || !hasWritten()) return false;
      return shares.grantsOf(last.room(), parts.get(0).share().header().epoch()).stream()
          .noneMatch(grant -> grant.author.equals(device));
    }

    boolean hasWritten() {
      if (hasWritten == null) {
        hasWritten =
            store.pageOfSender(last.room(), device.user(), last.key(), POSTS_READ).stream()
                .map(Placed::roomEvent)
                .anyMatch(
                    post ->
                        post.device().equals(device) && last.id().equals(SealedBody.shareOf(post)));
      }
      return hasWritten;
    }
  }
}
