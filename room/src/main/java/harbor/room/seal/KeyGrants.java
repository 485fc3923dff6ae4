package harbor.room.seal;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.limit.Allowance;
import harbor.room.seal.KeyNeeds.Basis;
import harbor.room.seal.KeyNeeds.Need;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Late keys. Whoever writes to someone who is invited may not know the device with which they will
 * join. Any device that was given the epoch's secret then grants it to that one. The writer does
 * not wait for the join. A member who has signed out of all her devices is owed the secret in the
 * same way.
 */
public final class KeyGrants {
  /** Of each author's epochs in a room, only so many of the latest are still granted. */
  private static final int EPOCHS_PER_AUTHOR_MAX = 256;

  /**
   * After so many of one member's epochs, a device grants only those that it wrote under. Or she
   * could use up its allowance, by making epochs.
   */
  static final int FAVOURS_MAX = 32;

  /** Beyond as many grants in a room, favours leave a badge this much. */
  private static final long WEIGHT_RESERVED = Allowance.USUAL.honestShare() / 2;

  /** The rest are due once these are signed. */
  private static final int POST_KEYS_AT_ONCE = 16;

  private static final int ROOMS_KEPT = 1_024;

  /**
   * A grant that is to be signed.
   *
   * @param source the share from which the granter has the secret
   * @param follows the share that the grant is to name, and so to retain
   * @param devices none if the grant is only to retain an overdrawn badge's share
   * @param invitations of those whom the epoch overlooked, for a browser to check
   * @param post set if only this post's key is to be given: see {@link PostKeys}
   */
  public record Due(
      Placed source,
      EventId follows,
      List<Enrolment> devices,
      List<Placed> invitations,
      @Nullable Placed post) {}

  private final History history;
  private final EventStore store;
  private final Shares shares;
  private final Map<EventId, Survey> surveys = new HashMap<>();

  KeyGrants(History history, EventStore store, Shares shares) {
    this.history = history;
    this.store = store;
    this.shares = shares;
  }

  /** For a state event, an enrolment, a revocation or a share. */
  void reconsider(Placed placed) {
    if (placed.event() instanceof Enrolment enrolment) {
      reconsiderDevicesOf(enrolment.author());
      return;
    }
    if (placed.kind().revokes() || placed.kind() == Kind.BAN) surveys.clear();
    Survey survey = surveys.get(placed.room());
    if (survey == null) return;
    KeyShare share = KeyShare.in(placed);
    if (share != null && share.isPostKeyIn(placed)) return;
    if (share == null || !share.header().isGrant()) {
      surveys.remove(placed.room());
      return;
    }
    survey.ungranted.remove(share.header().epoch());
    DeviceId granter = placed.roomEvent().device();
    if (share.lists(granter)) survey.settled.remove(granter);
  }

  /** A browser may bring a post long after it was signed. */
  void reconsiderPostsOf(DeviceId writer, EventId room) {
    Survey survey = surveys.get(room);
    if (survey != null) survey.settled.remove(writer);
  }

  void reconsiderDevicesOf(UserId user) {
    surveys.values().removeIf(each -> each.audience.readers().contains(user));
  }

  /**
   * What a device should grant now. That includes the members whom its own posts missed, because
   * its node was behind.
   */
  public List<Due> dueFrom(DeviceId granter, Room room) {
    if (room.membership(granter.user()) != Membership.JOINED) return List.of();
    if (!history.couldPost(room.id(), granter)) return List.of();
    Survey survey = surveyOf(room);
    if (survey.settled.contains(granter)) return List.of();
    // A host still grants for a device that has signed out, which may be the only holder.
    if (!survey.audience.readers().contains(granter.user()) || history.isRevoked(granter))
      return List.of();
    if (survey.audience.isTooDearFor(granter.user(), history)) return List.of();
    List<Due> due = new ArrayList<>();
    Set<EventId> granted = new HashSet<>();
    for (ShareSummary grant : shares.grantsBy(granter, room.id())) granted.add(grant.epoch);
    Map<UserId, Integer> favours = new HashMap<>();
    for (KeyNeeds.OfEpoch epoch : survey.epochs())
      if (granted.contains(epoch.last().epoch))
        favours.merge(epoch.last().author.user(), 1, Integer::sum);
    int favoursLeft = FAVOURS_MAX;
    if (!history.affords(granter.user(), WEIGHT_RESERVED))
      favoursLeft -= shares.grantsBy(granter, room.id()).size();
    Set<EventId> followed = new HashSet<>();
    for (KeyNeeds.OfEpoch epoch : survey.epochs()) {
      ShareSummary last = epoch.last();
      UserId maker = last.author.user();
      boolean isOptional =
          followed.contains(last.id)
              || due.size() >= favoursLeft
              || favours.getOrDefault(maker, 0) >= FAVOURS_MAX;
      for (ShareSummary part : epoch.parts()) followed.add(part.id);
      boolean isVoid = history.isVoid(last.id);
      if (epoch.needs().isEmpty() && !isVoid) continue;
      boolean isHeir = !inherited(granter, room.id(), last).isEmpty();
      if (!isHeir && !KeyNeeds.listsAny(epoch.parts(), Set.of(granter))) continue;
      boolean hasWritten = isHeir || shares.hasWrittenUnder(granter, room.id(), last.id);
      if (isOptional && !hasWritten) continue;
      // A grant may be rubbish, so whoever wrote under the epoch relies on nobody else's.
      List<Enrolment> devices =
          survey.devicesIn(
              unmet(
                  hasWritten ? withFirstComers(epoch, room.id()) : survey.ungranted(epoch),
                  room.id(),
                  last.epoch,
                  grant -> granter.equals(grant.author)));
      // Or a member could make others' talk unreadable to latecomers, by overdrawing her badge.
      boolean mustRetain =
          isVoid
              && hasWritten
              && shares.grantsBy(granter, room.id()).stream()
                  .noneMatch(grant -> grant.epoch.equals(last.epoch));
      if (devices.isEmpty() && !mustRetain) continue;
      for (Placed source : sourcesOf(granter, room.id(), epoch))
        due.add(new Due(source, last.id, devices, epoch.invitations(), null));
    }
    due.addAll(postKeysDue(granter, survey));
    if (due.isEmpty() && !history.hasOverdrafts()) survey.settled.add(granter);
    return due;
  }

  private List<Due> postKeysDue(DeviceId writer, Survey survey) {
    int left = PostKeys.PER_DEVICE_MAX - shares.postKeyCountOf(writer, survey.room);
    List<Due> due = new ArrayList<>();
    for (KeyNeeds.OfEpoch epoch : survey.epochs()) {
      if (epoch.outdatedAt() == null || !KeyNeeds.listsAny(epoch.parts(), Set.of(writer))) continue;
      for (OrderKey post :
          shares.postsUnder(writer, survey.room, epoch.last().id).tailSet(epoch.outdatedAt())) {
        if (due.size() >= Math.min(left, POST_KEYS_AT_ONCE)) return due;
        KeyNeeds.OfPost missed = survey.needs.of(epoch, post);
        List<Enrolment> devices = survey.devicesIn(lackingPostKey(missed, survey.room, post.id()));
        Placed placed = devices.isEmpty() ? null : history.placed(post.id());
        if (placed == null || placed.event().isStub()) continue;
        for (Placed source : sourcesOf(writer, survey.room, epoch))
          due.add(new Due(source, post.id(), devices, missed.invitations(), placed));
      }
    }
    return due;
  }

  /**
   * A browser keeps a {@linkplain LoneKeys lone key} through a sign-out. Its next device grants
   * that to itself, and so takes over what the writer owed.
   */
  private List<ShareSummary> inherited(DeviceId heir, EventId room, ShareSummary share) {
    if (!share.author.user().equals(heir.user()) || !shares.loneIn(room).containsKey(share.id))
      return List.of();
    List<ShareSummary> grants = new ArrayList<>(shares.grantsTo(heir, room, share.epoch));
    grants.removeIf(grant -> !grant.author.equals(heir));
    return grants;
  }

  /**
   * A writer repeats another's grant, but to no further device of someone who has had one. Or a
   * copy of a badge would open what its owner had read.
   */
  private List<Need> withFirstComers(KeyNeeds.OfEpoch epoch, EventId room) {
    List<Need> needs = new ArrayList<>();
    for (Need need : epoch.needs()) {
      Set<DeviceId> given = grantees(need, room, epoch.last().epoch, any -> true);
      needs.add(
          given.isEmpty() || need.basis() == Basis.INVITED ? need : new Need(given, need.basis()));
    }
    return needs;
  }

  private List<Placed> sourcesOf(DeviceId holder, EventId room, KeyNeeds.OfEpoch epoch) {
    List<Placed> sources = new ArrayList<>();
    List<ShareSummary> inherited = inherited(holder, room, epoch.last());
    for (ShareSummary part : inherited.isEmpty() ? epoch.parts() : inherited.subList(0, 1)) {
      Placed source = part.lists(holder) ? history.placed(part.id) : null;
      if (source != null) sources.add(source);
    }
    return sources;
  }

  /** Null if the source does not give the granter the secret. */
  public @Nullable Action actionFor(Device granter, Due due) {
    EventId room = due.source().room();
    KeyShare source = KeyShare.in(due.source());
    Epoch epoch = source == null ? null : Epoch.openedBy(granter, room, source);
    if (epoch == null) return null;
    Placed post = due.post();
    KeyShare grant =
        post == null
            ? epoch.grantTo(due.devices())
            : epoch.postKeyTo(post.roomEvent(), due.devices());
    return grant.asAction(room, due.follows());
  }

  /** Whether a device is yet to be given the key of a post that names this share. */
  boolean isOwedPostKey(DeviceId device, Room room, EventId share, OrderKey post) {
    Survey survey = surveyOf(room);
    KeyNeeds.OfEpoch epoch = survey.epochEndingIn(share);
    return epoch != null
        && lackingPostKey(survey.needs.of(epoch, post), room.id(), post.id()).stream()
            .anyMatch(need -> need.devices().contains(device));
  }

  private List<Need> lackingPostKey(KeyNeeds.OfPost missed, EventId room, EventId post) {
    List<ShareSummary> given = shares.postKeysIn(room).getOrDefault(post, List.of());
    List<Need> unmet = new ArrayList<>(missed.needs());
    for (ShareSummary key : given)
      unmet.removeIf(need -> need.candidates().stream().anyMatch(each -> need.isMetBy(key, each)));
    return unmet;
  }

  /** Whether a member's device is yet to be granted the epoch of this share. */
  boolean isOwed(DeviceId device, Room room, List<Shares.Found> found) {
    List<ShareSummary> parts = Shares.summariesOf(found);
    if (!parts.get(0).invited().contains(device.user())) return false;
    Need need = surveyOf(room).needs.ofInvitee(device.user(), parts.get(0).key);
    return !need.basis().takesWriter()
        && need.devices().contains(device)
        && !KeyNeeds.listsAny(parts, need.devices())
        && grantees(need, room.id(), parts.get(0).epoch, grant -> !grant.lists(device)).isEmpty();
  }

  private List<Need> unmet(
      List<Need> needs, EventId room, EventId epoch, Predicate<ShareSummary> counts) {
    List<Need> unmet = new ArrayList<>(needs);
    unmet.removeIf(need -> !grantees(need, room, epoch, counts).isEmpty());
    return unmet;
  }

  /** The devices whose grants meet the need. */
  private Set<DeviceId> grantees(
      Need need, EventId room, EventId epoch, Predicate<ShareSummary> counts) {
    Set<DeviceId> given = new HashSet<>();
    for (DeviceId device : need.candidates())
      for (ShareSummary grant : shares.grantsTo(device, room, epoch))
        if (need.isMetBy(grant, device) && counts.test(grant)) given.add(device);
    return given;
  }

  private Survey surveyOf(Room room) {
    Survey known = surveys.get(room.id());
    if (known != null && known.state.equals(room.stateDigest())) return known;
    if (surveys.size() > ROOMS_KEPT) surveys.clear();
    Survey survey = new Survey(room);
    surveys.put(room.id(), survey);
    return survey;
  }

  /**
   * What is the same for every granter, of whom a host may have a thousand. It holds for as long as
   * the room's state, its devices and its epochs stay as they are.
   */
  private final class Survey {
    final EventId room;
    final EventId state;
    final Audience audience;
    final KeyNeeds needs;

    /** The granters that were found to owe nothing. */
    final Set<DeviceId> settled = new HashSet<>();

    /** By epoch, and then by its last share. */
    final Map<EventId, Map<EventId, List<Need>>> ungranted = new HashMap<>();

    private final Map<EventId, KeyNeeds.OfEpoch> byLastShare = new HashMap<>();
    private @Nullable List<KeyNeeds.OfEpoch> epochs;

    Survey(Room of) {
      room = of.id();
      state = of.stateDigest();
      audience = Audience.of(history, store, of, Audience.Exclusions.NONE);
      needs = new KeyNeeds(of, history, audience);
    }

    /** The latest first. */
    List<KeyNeeds.OfEpoch> epochs() {
      if (epochs != null) return epochs;
      List<KeyNeeds.OfEpoch> all = new ArrayList<>();
      Set<UserId> insiders = needs.invitations.everInvited();
      for (ShareSummary last :
          shares.latest(
              room, EPOCHS_PER_AUTHOR_MAX, each -> insiders.contains(each.author.user()))) {
        List<ShareSummary> parts = shares.summariesUpTo(room, last);
        if (!parts.isEmpty()) all.add(needs.of(parts));
      }
      epochs = all;
      return all;
    }

    KeyNeeds.@Nullable OfEpoch epochEndingIn(EventId share) {
      return byLastShare.computeIfAbsent(
          share,
          same -> {
            List<ShareSummary> parts = Shares.summariesOf(shares.partsUpTo(room, share));
            return parts.isEmpty() ? null : needs.of(parts);
          });
    }

    /** The needs that any holder of the secret may meet, and that no accepted grant has met. */
    List<Need> ungranted(KeyNeeds.OfEpoch epoch) {
      ShareSummary last = epoch.last();
      return ungranted
          .computeIfAbsent(last.epoch, none -> new HashMap<>())
          .computeIfAbsent(
              last.id,
              same -> {
                List<Need> open = unmet(epoch.needs(), room, last.epoch, this::isAccepted);
                open.removeIf(need -> need.basis().takesWriter());
                return open;
              });
    }

    /** Those of the audience, and as many as one grant holds. */
    List<Enrolment> devicesIn(List<Need> unmet) {
      if (unmet.isEmpty()) return List.of();
      Set<DeviceId> owed = new HashSet<>();
      for (Need each : unmet) owed.addAll(each.devices());
      return audience.devices().stream()
          .filter(each -> owed.contains(each.device()))
          .limit(KeyShare.WRAPS_MAX)
          .collect(Collectors.toList());
    }

    private boolean isAccepted(ShareSummary grant) {
      Placed placed = history.placed(grant.id);
      return placed != null && history.verdict(placed).isAccepted();
    }
  }
}
