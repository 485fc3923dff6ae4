package harbor.room;

import static java.util.Objects.requireNonNull;

import harbor.room.event.Body;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.graph.EventStore;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Flips;
import harbor.room.state.Member;
import harbor.room.state.Membership;
import harbor.room.state.Revocations;
import harbor.room.state.RoomState;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A room whose state is in memory, and follows each event that is placed. */
final class LiveRoom implements Room {
  private final EventStore store;
  private RoomState state;

  /** Kept, since after a join each of a host's guests is told it. Null if it may have changed. */
  private @Nullable EventId digest;

  LiveRoom(EventStore store, RoomState state) {
    this.store = store;
    this.state = state;
  }

  RoomState state() {
    return state;
  }

  /** Takes in an event that was just placed here, and returns its verdict and all that flipped. */
  List<Change> add(Placed placed) {
    if (placed.kind().isState()) digest = null;
    RoomState next = state.plus(placed);
    List<Change> changes = next.equals(state) ? new ArrayList<>(1) : moveTo(next, Set.of());
    changes.add(new Change(placed, null, state.verdict(placed)));
    return changes;
  }

  List<Change> revoke(Set<UserId> users, Revocations all) {
    return moveTo(state.under(all), users);
  }

  private List<Change> moveTo(RoomState next, Set<UserId> newlyRevoked) {
    List<Change> changes = new ArrayList<>();
    for (Placed flipped : Flips.between(state, next, newlyRevoked, store)) {
      changes.add(new Change(flipped, state.verdict(flipped), next.verdict(flipped)));
    }
    state = next;
    digest = null;
    return changes;
  }

  @Override
  public EventId id() {
    return creation().id();
  }

  @Override
  public Placed creation() {
    return state.creation();
  }

  @Override
  public PowerLevels levels() {
    return state.levels();
  }

  @Override
  public Placed levelsEvent() {
    return state.levelsEvent();
  }

  @Override
  public JoinRule joinRule() {
    return state.joinRule();
  }

  @Override
  public Placed joinRuleEvent() {
    return state.joinRuleEvent();
  }

  @Override
  public SortedMap<String, Placed> settings() {
    return new TreeMap<>(state.settings());
  }

  @Override
  public @Nullable String setting(String key) {
    Placed winner = state.settings().get(key);
    return winner == null || entry(winner).redaction() != null
        ? null
        : ((Body.Setting) winner.roomEvent().body()).value();
  }

  @Override
  public Membership membership(UserId user) {
    return state.roster().membership(user);
  }

  @Override
  public @Nullable Member member(UserId user) {
    return state.roster().member(user);
  }

  @Override
  public List<Member> members() {
    return state.roster().members();
  }

  @Override
  public int joinedCount() {
    return state.roster().joinedCount();
  }

  @Override
  public EventId stateDigest() {
    if (digest == null) digest = digestOfState();
    return digest;
  }

  private EventId digestOfState() {
    Set<EventId> ids = new TreeSet<>(List.of(id(), levelsEvent().id(), joinRuleEvent().id()));
    for (Placed setting : state.settings().values()) ids.add(setting.id());
    for (Member member : members()) ids.add(member.since().id());
    WireWriter out = new WireWriter();
    for (EventId id : ids) id.write(out);
    return EventId.hashOf(out.toBytes());
  }

  @Override
  public Entry entry(Placed placed) {
    List<Placed> annotations = annotationsOf(placed);
    Placed redaction = firstRedaction(annotations);
    if (redaction == null && placed.kind() == Kind.EDIT) {
      redaction = firstRedaction(store.annotationsOf(requireNonNull(placed.target())));
    }
    return new Entry(
        placed, state.verdict(placed), redaction == null ? lastEdit(annotations) : null, redaction);
  }

  @Override
  public List<Placed> editsOf(EventId message) {
    List<Placed> edits = new ArrayList<>(store.annotationsOf(message));
    edits.removeIf(each -> !counts(each, Kind.EDIT));
    return edits;
  }

  private List<Placed> annotationsOf(Placed placed) {
    return placed.isRedactable() ? store.annotationsOf(placed.id()) : List.of();
  }

  private @Nullable Placed lastEdit(List<Placed> annotations) {
    for (int i = annotations.size() - 1; i >= 0; i--) {
      Placed each = annotations.get(i);
      if (counts(each, Kind.EDIT) && firstRedaction(annotationsOf(each)) == null) return each;
    }
    return null;
  }

  private @Nullable Placed firstRedaction(List<Placed> annotations) {
    for (Placed each : annotations) if (counts(each, Kind.REDACTION)) return each;
    return null;
  }

  /** An annotation from another room is never accepted, and this room could not judge it. */
  private boolean counts(Placed annotation, Kind kind) {
    return annotation.kind() == kind
        && annotation.room().equals(id())
        && state.verdict(annotation).isAccepted();
  }

  @Override
  public List<Entry> pageBefore(@Nullable OrderKey before, int limit) {
    return entries(store.pageBefore(id(), before, limit));
  }

  @Override
  public List<Entry> pageAfter(@Nullable OrderKey after, int limit) {
    return entries(store.pageAfter(id(), after, limit));
  }

  private List<Entry> entries(List<Placed> page) {
    List<Entry> entries = new ArrayList<>(page.size());
    for (Placed each : page) entries.add(entry(each));
    return entries;
  }
}
