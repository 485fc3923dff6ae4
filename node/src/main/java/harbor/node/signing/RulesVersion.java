package harbor.node.signing;

import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.NotedIds;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which version of the rules the venue's staff have announced. A node that follows an older one
 * cannot read all that is said, and says that it needs an upgrade. It refuses nothing for that, or
 * one stolen gateway could stop the venue. A server announces its own version, if that is news.
 */
public final class RulesVersion implements BackgroundWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RulesVersion.class);
  private static final Note<List<EventId>> NOTE = new Note<>("rules", Codec.IDS);

  private final StoredHistory storage;
  private final Signing signing;
  private final Device device;
  private final Clock clock;
  private final NotedIds noted;

  /** By badge, so that a revocation takes back one badge's word and no other's. */
  private final Map<UserId, Placed> highest = new TreeMap<>();

  private boolean needsUpgrade;
  private boolean mayOweAnnouncement;
  private boolean hasSeenACut;

  public RulesVersion(StoredHistory storage, Signing signing, Device device, Clock clock) {
    this.storage = storage;
    this.signing = signing;
    this.device = device;
    this.clock = clock;
    noted = new NotedIds(storage.store, NOTE);
    load();
  }

  public boolean needsUpgrade() {
    return needsUpgrade;
  }

  @Override
  public void reload() {
    load();
  }

  private void load() {
    highest.clear();
    for (EventId id : noted.reload()) {
      Placed placed = storage.history().placed(id);
      if (placed != null) note(placed);
    }
    mayOweAnnouncement = storage.isHost;
    review();
  }

  @Override
  public long dueAt() {
    return mayOweAnnouncement ? clock.steadyMillis() : Timers.NEVER;
  }

  @Override
  public void write(boolean maySign) {
    if (maySign && mayOweAnnouncement) announceIfNews();
    boolean changed = storage.group().overdrawn;
    for (Placed placed : storage.group().placed) {
      if (placed.kind() == Kind.RULES) note(placed);
      changed |= placed.kind() == Kind.RULES || placed.kind().revokes();
      hasSeenACut |= mayWithdrawTalk(placed);
      mayOweAnnouncement |= storage.isHost && (mayWithdrawTalk(placed) || isOldRoom(placed));
    }
    if (!changed) return;
    Set<EventId> ids = new TreeSet<>();
    for (Placed each : highest.values()) ids.add(each.id());
    noted.write(ids);
    review();
  }

  private void note(Placed announcement) {
    if (!announcement.room().equals(EventId.VENUE) || !isByStaff(announcement)) return;
    highest.merge(
        announcement.id().author(),
        announcement,
        (known, other) -> counts(known) && versionOf(known) >= versionOf(other) ? known : other);
  }

  private void review() {
    boolean before = needsUpgrade;
    needsUpgrade = announced() > Body.Rules.LATEST;
    if (needsUpgrade && !before) {
      LOG.warn(
          "This node needs an upgrade: the venue follows version {} of the rules, and it knows only"
              + " version {}. Until then it may not show all that is said.",
          announced(),
          Body.Rules.LATEST);
    }
  }

  private int announced() {
    return highest.values().stream()
        .filter(this::counts)
        .mapToInt(RulesVersion::versionOf)
        .max()
        .orElse(0);
  }

  /** Until there is a cut, the versions that read today's events judge them alike. */
  private void announceIfNews() {
    mayOweAnnouncement = false;
    if (announced() >= Body.Rules.LATEST) return;
    EventStore events = storage.store.events();
    if (hasSeenACut
        || announced() > 0
        || events.revocations().stream().anyMatch(RulesVersion::mayWithdrawTalk)
        || events.creations().stream().anyMatch(RulesVersion::isOldRoom)) announce();
  }

  /** Before this server signs what only the latest rules judge as it means. */
  public void announce() {
    if (announced() >= Body.Rules.LATEST) return;
    Action action = new Action.AnnounceRules(Body.Rules.LATEST);
    try {
      Request request = new Request(device, EventId.VENUE, action, null);
      Placed placed = storage.history().placed(signing.sign(request).id());
      if (placed != null) note(placed);
    } catch (Refused refusal) {
      LOG.warn("Cannot announce the version of the rules: {}", refusal.getMessage());
    }
  }

  private static boolean mayWithdrawTalk(Placed placed) {
    if (placed.event() instanceof Revocation revocation) return !revocation.endsTheEvent();
    return switch (placed.kind()) {
      case BAN, KICK, RETIRE, SET_JOIN_RULE -> true;
      case SET_POWER -> !placed.event().cut().all().isEmpty();
      default -> false;
    };
  }

  private static boolean isOldRoom(Placed placed) {
    return placed.kind() == Kind.CREATE && placed.event().version() < Event.VERSION;
  }

  private boolean counts(Placed announcement) {
    History history = storage.history();
    return history.verdict(announcement).isAccepted()
        && !history.isRevoked(announcement.roomEvent().device());
  }

  private boolean isByStaff(Placed announcement) {
    for (Enrolment each : storage.history().enrolments(announcement.roomEvent().device()))
      if (each.badge().role() != Role.ATTENDEE) return true;
    return false;
  }

  private static int versionOf(Placed announcement) {
    return ((Body.Rules) announcement.roomEvent().body()).version();
  }
}
