package harbor.node.carry;

import harbor.room.History;
import harbor.room.event.EventId;
import harbor.room.graph.EventStore;
import harbor.room.graph.Links;
import harbor.room.graph.Placed;
import harbor.room.graph.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What another node must be given before it can show a held event, enrolments apart. */
public record Past(EventStore events, Supplier<History> history) {
  private static final int AMENDMENTS_READ_MAX = 64;

  /** The nearest of it. None, unless the event is placed. */
  public List<EventId> of(EventId id) {
    Placed placed = events.placed(id);
    if (placed == null) return List.of();
    List<EventId> past = lateOf(placed);
    past.addAll(earlyOf(placed));
    return past;
  }

  /** What was placed before it. */
  static List<EventId> earlyOf(Placed placed) {
    List<EventId> past = new ArrayList<>(placed.event().needs());
    if (placed.previous() != null) past.add(placed.previous());
    return past;
  }

  /** What came after it: a link that it did not wait for, and the order that warrants a stub. */
  List<EventId> lateOf(Placed placed) {
    List<EventId> past = new ArrayList<>(0);
    Placed link = placed.previous() == null ? previousOf(placed) : null;
    if (link != null) past.add(link.id());
    if (placed.event().isStub())
      events.pageOfRelated(Relation.AMENDMENT, placed.id(), null, AMENDMENTS_READ_MAX).stream()
          .filter(each -> history.get().erasures().isOrder(each.event()))
          .findFirst()
          .ifPresent(order -> past.add(order.id()));
    return past;
  }

  /** The event before it in its device's chain. */
  public @Nullable Placed previousOf(Placed placed) {
    if (placed.previous() != null) return events.placed(placed.previous());
    return placed.event().isTalk()
        ? Links.follow(events, placed.roomEvent(), placed.time(), placed.room()::equals)
        : null;
  }
}
