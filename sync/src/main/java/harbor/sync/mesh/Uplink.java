package harbor.sync.mesh;

import harbor.sync.held.HeldRooms;
import harbor.sync.held.Local;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Attachments;
import harbor.sync.link.Demand;
import harbor.sync.time.Timers;
import java.util.List;

/**
 * A phone's subscription at the home server. A phone that has neighbours may be their only way
 * there, and takes everything. One that has none asks for its own rooms, once other talk is heavy.
 */
final class Uplink {
  private static final long REVIEW_MILLIS = 1_000;

  private final List<Partner> streams;
  private final Attachments attachments;
  private final Topics topics;
  private final Timers.Alarm review;
  private boolean isSelective;

  Uplink(Local local, List<Partner> streams, Attachments attachments) {
    this.streams = streams;
    this.attachments = attachments;
    this.topics = new Topics(local);
    this.review = local.timers.alarm(this::review);
  }

  void note(Arrival arrival) {
    boolean hasChanged = topics.note(arrival);
    if (isSelective || topics.isHeavy()) review.within(hasChanged ? 0 : REVIEW_MILLIS);
  }

  private void review() {
    boolean wasSelective = isSelective;
    isSelective = !attachments.hasNeighbours();
    if (!isSelective && !wasSelective) return;
    Demand wanted = new Demand();
    wanted.setAll(!isSelective);
    wanted.set(HeldRooms.VENUE, 1);
    for (int room : topics.own()) wanted.set(room, 1);
    for (Partner stream : streams) stream.tie.want(wanted);
    if (isSelective) review.within(REVIEW_MILLIS);
  }
}
