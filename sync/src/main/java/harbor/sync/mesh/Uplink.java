package harbor.sync.mesh;

import harbor.sync.frame.Item;
import harbor.sync.held.HeldRooms;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Attachments;
import harbor.sync.link.Demand;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A phone's subscription at the home server. Once it is partial, or other talk is heavy, it asks
 * only for its own rooms and for those of the nodes that depend on it.
 */
final class Uplink {
  private static final long REVIEW_MILLIS = 1_000;
  private static final long SPARED_SPAN_MILLIS = 60_000;

  /** A child that has gone is mostly back in seconds, and a stream repeats nothing. */
  private static final long LINGER_MILLIS = 60_000;

  private static final long CHANGEOVER_MILLIS = 30_000;

  private final SyncContext context;
  private final List<MeshPeer> streams;
  private final Attachments attachments;
  private final Topics topics;
  private final Timers.Alarm review;

  /** The events that the server has gained and this phone has not. */
  private final DecayingCounter spared;

  private final Map<Integer, Long> wantedAt = new BoundedMap<>(Demand.ROOMS_MAX);
  private long serversLead = Long.MAX_VALUE;
  private boolean subscribes;
  private @Nullable MeshPeer greeted;

  Uplink(SyncContext context, List<MeshPeer> streams, Attachments attachments) {
    this.context = context;
    this.streams = streams;
    this.attachments = attachments;
    this.topics = new Topics(context);
    this.review = context.timers.alarm(this::review);
    this.spared = new DecayingCounter(context.timers, SPARED_SPAN_MILLIS);
  }

  void note(Arrival arrival) {
    boolean hasChanged = topics.note(arrival);
    subscribes |= topics.isHeavy() || context.mobileData.isUsedUp();
    if (subscribes) review.within(hasChanged ? 0 : REVIEW_MILLIS);
  }

  void reviewNow() {
    if (subscribes) review.within(0);
  }

  void heard(Item.Summary servers, MeshPeer stream) {
    // What was said as the networks changed has gone into a dead link, and is too new for a sweep.
    if (stream != greeted && context.hasInbox())
      stream.nameSurely(topics.lately(CHANGEOVER_MILLIS, room -> true));
    greeted = stream;
    subscribes |= context.hasInbox();
    reviewNow();
    long lead = 0;
    for (Item.Digest digest : servers.digests())
      lead += digest.count() - (long) context.held.count(digest.range());
    if (lead > serversLead) spared.add((double) (lead - serversLead));
    serversLead = lead;
  }

  boolean isSparedHeavyTalk() {
    return subscribes && spared.perSecond() > Topics.HEAVY_PER_SECOND;
  }

  private void review() {
    Demand wanted = attachments.wantedOnRadios();
    Demand rooms = new Demand();
    rooms.setAll(wanted.wantsAll() || streams.stream().anyMatch(MeshPeer::isOnTrunk));
    // The server has no use for the counts of readers, which change all the time.
    rooms.set(HeldRooms.VENUE, 1);
    for (int room : wanted.rooms()) wantedAt.put(room, context.timers.now());
    wantedAt.values().removeIf(at -> context.timers.since(at) > LINGER_MILLIS);
    for (int room : wantedAt.keySet()) rooms.set(room, 1);
    for (int room : topics.own()) rooms.set(room, 1);
    for (MeshPeer stream : streams) stream.treePeer.want(rooms);
    review.within(REVIEW_MILLIS);
  }
}
