package harbor.lab.sim;

import harbor.node.Replica;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.wire.Malformed;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Range;
import harbor.sync.frame.SignedIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Holds what one node says against what its disk would keep through a power cut. */
final class NodeAudit implements Audit {
  private final String node;
  private final SlowDisk disk;
  private final Auditor auditor;
  private final RecentEvictions evictions;
  private final List<EventStore> lostDisks = new ArrayList<>();

  /** Since the last advance. */
  private final List<Frame> heard = new ArrayList<>();

  private final Fragments outgoing = new Fragments();
  private boolean destroyed;
  private @Nullable Device device;

  NodeAudit(String node, SlowDisk disk, Auditor auditor, RecentEvictions evictions) {
    this.evictions = evictions;
    this.node = node;
    this.disk = disk;
    this.auditor = auditor;
  }

  @Override
  public void tellsOf(EventId id) {
    if (!keeps(durable(), id))
      breach("tells its client of an event that is not synced, with all it needs");
  }

  @Override
  public void showsLeft(EventId id) {
    if (auditor.others(this).flatMap(NodeAudit::disks).noneMatch(other -> secures(other, id)))
      breach("shows 'left' for a message that nobody else keeps, with all it needs");
  }

  @Override
  public void sends(byte[] bytes) {
    byte[] frame = outgoing.reassemble(bytes);
    if (frame == null) return;
    for (Item item : Frame.decode(frame).items()) {
      if (item instanceof Item.Receipt receipt) {
        EventStore events = durable();
        if (events.placedWithHint(receipt.hint()).stream()
            .noneMatch(each -> keeps(events, each.id()))) {
          breach("gives a receipt for an event that is not synced, with all it needs");
        }
      } else if (item instanceof Item.ServerReceipt receipt) {
        if (device != null
            && receipt.ids().signer().equals(device.id())
            && !keepsAll(receipt.ids()))
          breach("signs a receipt for an event that is not synced, with all it needs");
      } else if (item instanceof Item.Have have && lacksAny(durable(), have.hints())) {
        breach("offers an event that is not synced");
      }
    }
  }

  @Override
  public void hears(byte[] frame) {
    try {
      heard.add(Frame.decode(frame));
    } catch (Malformed garbage) { // Or a fragment, which alone tells the node nothing.
    }
  }

  @Override
  public void advanced(Replica replica) {
    Device self = replica.device();
    device = self;
    reviewEvictions();
    boolean behind =
        heard.stream()
            .filter(
                frame ->
                    frame.venueTag() == Frame.tagOf(self.venue())
                        && !frame.sender().equals(self.id()))
            .flatMap(frame -> frame.items().stream())
            .anyMatch(item -> item instanceof Item.Summary summary && countsMore(summary));
    // A count does not show the rooms, so it tells nothing to a phone that leaves some rooms out.
    if (behind && !replica.isPartial() && !replica.status().catchingUp()) {
      breach("has been told of events that it lacks, and does not say that it is catching up");
    }
    heard.clear();
  }

  @Override
  public void losesDisk() {
    lostDisks.add(disk.copy().events());
  }

  @Override
  public void wasDestroyed() {
    destroyed = true;
  }

  boolean isDestroyed() {
    return destroyed;
  }

  /** A disk that has since been lost counts: the receipt was true when it was given. */
  private Stream<EventStore> disks() {
    return Stream.concat(Stream.of(durable()), lostDisks.stream());
  }

  /** Whether that one disk has the event, and all of its needs that no server has. */
  private boolean secures(EventStore other, EventId id) {
    return everyNeed(
        durable(),
        id,
        each -> holds(other, each.event()) || (!each.id().equals(id) && isAtAServer(each.event())));
  }

  private boolean isAtAServer(Event event) {
    return auditor.isOfTheSetUp(event)
        || auditor
            .others(this)
            .filter(NodeAudit::isServer)
            .flatMap(NodeAudit::disks)
            .anyMatch(events -> holds(events, event));
  }

  private boolean isServer() {
    Role role = device == null ? null : device.enrolment().badge().role();
    return role == Role.GATEWAY || role == Role.HOME;
  }

  private static boolean holds(EventStore events, Event event) {
    return events.holds(event.id()) && isEnrolled(events, event);
  }

  Map<EventId, Placed> placed() {
    Map<EventId, Placed> all = new HashMap<>();
    durable().forEachHeld((clock, id) -> all.computeIfAbsent(id, durable()::placed));
    return all;
  }

  /**
   * A server wants every event. A phone wants the venue's sanctions, and each room that concerns
   * its user.
   */
  long countLacking(Collection<Placed> all) {
    Device self = Objects.requireNonNull(device);
    Map<EventId, Placed> lastActs = new HashMap<>();
    for (Placed each : all)
      if (self.user().equals(each.subject()))
        lastActs.merge(each.room(), each, BinaryOperator.maxBy(Comparator.comparing(Placed::key)));
    lastActs.remove(EventId.VENUE);
    return all.stream()
        .filter(each -> isServer() || isOwed(each, lastActs.get(each.room())) || isSanction(each))
        .filter(each -> durable().placed(each.id()) == null)
        .count();
  }

  /** A phone fetches a room that its user has left only for an hour, by its own clock. */
  private static boolean isOwed(Placed event, @Nullable Placed lastAct) {
    if (lastAct == null) return false;
    boolean hasLeft = lastAct.kind() == Kind.LEAVE;
    return !hasLeft || !event.event().isTalk() || event.key().compareTo(lastAct.key()) < 0;
  }

  private boolean keepsAll(SignedIds ids) {
    return ids.hints().stream()
        .allMatch(
            hint ->
                durable().placedWithHint(hint).stream()
                    .anyMatch(each -> ids.names(each.id()) && keeps(durable(), each.id())));
  }

  private boolean countsMore(Item.Summary summary) {
    List<Item.Digest> digests = summary.digests();
    int[] lacking = digests.stream().mapToInt(Item.Digest::count).toArray();
    disk.events()
        .forEachHeld(
            (clock, id) -> {
              long position = Range.positionOf(clock, id.hint());
              for (int i = 0; i < lacking.length; i++)
                if (digests.get(i).range().contains(position)) lacking[i]--;
            });
    return Arrays.stream(lacking).anyMatch(count -> count > 0);
  }

  private EventStore durable() {
    return disk.durable().events();
  }

  private void breach(String what) {
    auditor.breach(node, what);
  }

  private void reviewEvictions() {
    if (auditor.expectsEvictions && !isServer()) evictions.review();
  }

  private boolean lacksAny(EventStore events, List<Integer> hints) {
    reviewEvictions();
    return hints.stream()
        .anyMatch(hint -> events.heldWithHint(hint).isEmpty() && !evictions.include(hint));
  }

  /** Whether the event could be shown from this disk alone. */
  private static boolean keeps(EventStore events, EventId id) {
    return everyNeed(events, id, each -> isEnrolled(events, each.event()));
  }

  /** Whether the event and all its needs are placed, and pass. They are followed afresh. */
  private static boolean everyNeed(EventStore events, EventId id, Predicate<Placed> test) {
    Set<EventId> seen = new HashSet<>(Set.of(id, EventId.VENUE));
    Queue<EventId> due = new ArrayDeque<>(List.of(id));
    while (!due.isEmpty()) {
      Placed placed = events.placed(due.remove());
      if (placed == null || !test.test(placed)) return false;
      Stream.of(
              placed.room(),
              placed.previous(),
              placed.target(),
              placed.power(),
              placed.membership())
          .filter(Objects::nonNull)
          .filter(seen::add)
          .forEach(due::add);
    }
    return true;
  }

  private static boolean isEnrolled(EventStore events, Event held) {
    return !(held instanceof RoomEvent event)
        || events.about(event.sender()).stream()
            .anyMatch(
                each ->
                    each.event() instanceof Enrolment enrolment
                        && enrolment.device().equals(event.device()));
  }

  private static boolean isSanction(Placed placed) {
    return placed.event() instanceof Revocation
        || (placed.room().equals(EventId.VENUE)
            && (placed.kind() == Kind.BAN || placed.kind() == Kind.RETIRE));
  }
}
