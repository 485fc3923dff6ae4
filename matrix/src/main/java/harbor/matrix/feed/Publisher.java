package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.session.Reader;
import harbor.matrix.view.ClientEvent;
import harbor.matrix.view.Ids;
import harbor.matrix.view.ReadCache;
import harbor.matrix.view.Removal;
import harbor.matrix.view.RoomView;
import harbor.matrix.view.StateKey;
import harbor.node.Replica;
import harbor.node.Status;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads each room's news once for all the streams that are up to date, with the {@link RoomReader}
 * that answers a sync. A stream for which that reading would be wrong is <em>dismissed</em> first:
 * it is then given a sync of its own, and admitted again. So the node's work for a message does not
 * grow with its readers. On the node's thread.
 */
final class Publisher {
  private static final long COUNTS_GAP_MILLIS = 1_000;

  /** Has sent nothing, and ignores nobody. */
  private static final SyncQuery ANY_MEMBER =
      Streams.query(Reader.keyless(new UserId(Integer.MAX_VALUE)), null);

  private final Replica replica;
  private final ReadCache cache;
  private final Feed feed;
  private final Resumption resumption;
  private final SubscriberIndex<Subscriber> subscribers = new SubscriberIndex<>();
  private final SubscriberIndex<Subscriber> ignorers = new SubscriberIndex<>();
  private final Map<Subscriber, EncodedCommit.Cursor> admittedAt = new HashMap<>();
  private final Set<Fanout> fanouts = new LinkedHashSet<>();

  /** The crowded rooms that have only gained members since their last news. */
  private final Map<EventId, RoomBatch> countsOwed = new LinkedHashMap<>();

  private long countsDueAt = Long.MIN_VALUE;
  private EncodedCommit.Cursor published;

  /** The line that lists the {@link Removal}s. Null until a stream needs it. */
  private byte @Nullable [] removals;

  Publisher(Replica replica, ReadCache cache, Feed feed, Resumption resumption) {
    this.resumption = resumption;
    this.replica = replica;
    this.cache = cache;
    this.feed = feed;
    this.published = new EncodedCommit.Cursor(feed.end(), feed.token());
  }

  boolean isIdle() {
    return admittedAt.isEmpty();
  }

  boolean serves(UserId user) {
    return !subscribers.of(user).isEmpty();
  }

  void admit(Subscriber subscriber, Batch batch, List<EventId> rooms) {
    UserId user = subscriber.session().user();
    EncodedCommit.Cursor cursor = present();
    if (isIdle()) published = cursor;
    admittedAt.put(subscriber, cursor);
    subscribers.add(subscriber, user, rooms);
    if (!cache.ignoredBy(replica, user).isEmpty()) ignorers.add(subscriber, user, rooms);
    fanouts.add(subscriber.fanout());
    subscriber.fanout().admit(subscriber, batch, cursor, rooms, removals());
  }

  /** For a stream that has ended. Returns how far it had come, if it was up to date. */
  EncodedCommit.@Nullable Cursor remove(Subscriber subscriber) {
    EncodedCommit.Cursor cursor = admittedAt.remove(subscriber);
    if (cursor == null) return null;
    subscribers.remove(subscriber);
    ignorers.remove(subscriber);
    subscriber.fanout().dismiss(subscriber);
    return cursor.orLater(published);
  }

  /** There is news for this user alone. */
  void dismiss(UserId user) {
    dismiss(subscribers.of(user));
  }

  private void dismiss(Collection<Subscriber> some) {
    if (some.isEmpty()) return;
    for (Subscriber each : new ArrayList<>(some))
      each.catchUp(requireNonNull(remove(each)).token());
  }

  /** Only a compact stream can be told more than the others without a sync of its own. */
  private void dismissUnlessCompact(UserId user) {
    List<Subscriber> plain = new ArrayList<>(subscribers.of(user));
    plain.removeIf(Subscriber::isCompact);
    dismiss(plain);
  }

  /**
   * @param senders those whose events have come further
   */
  void publish(Set<EventId> touched, Set<UserId> senders) {
    if (!feed.reaches(published.position())) dismiss(subscribers.all());
    if (isIdle()) {
      countsOwed.clear();
      return;
    }
    if (feed.end() == published.position()) return;
    List<EncodedCommit.Part> parts = new ArrayList<>();
    for (EventId room : touched) {
      if (subscribers.in(room).isEmpty()) countsOwed.remove(room);
      // If it cannot be read, only the syncs of those who are in it fail.
      else if (!replica.readers().run(() -> read(room, parts))) dismiss(subscribers.in(room));
    }
    Map<UserId, byte[]> deliveries = new HashMap<>();
    for (UserId sender : senders) {
      dismissUnlessCompact(sender);
      if (serves(sender))
        deliveries.put(sender, EncodedCommit.itemOf(feed.about(sender, published.position())));
    }
    published = present();
    if (!parts.isEmpty() || !deliveries.isEmpty())
      distribute(EncodedCommit.ofNews(published, parts, deliveries));
  }

  private void read(EventId room, List<EncodedCommit.Part> parts) {
    RoomView view = cache.view(replica, requireNonNull(replica.room(room)), ANY_MEMBER.reader());
    RoomBatch part = readForAll(view.asAnyMember());
    if (part == null || part.summary() != null) countsOwed.remove(room);
    if (part == null) {
      dismiss(subscribers.in(room));
    } else if (!part.isEmpty()) {
      TalkRows rows =
          TalkRows.of(part, line -> hasCompact(line.sender()) ? replica.own(line.id()) : null);
      for (ClientEvent line : part.timeline()) dismissThoseConcerned(line, rows != null);
      for (ClientEvent line : part.superseded()) dismissThoseConcerned(line, false);
      parts.add(new EncodedCommit.Part(part, rows));
    } else if (part.summary() != null) {
      countsOwed.put(room, part);
    }
  }

  private boolean hasCompact(UserId user) {
    for (Subscriber each : subscribers.of(user)) if (each.isCompact()) return true;
    return false;
  }

  /** Null if it may differ for anyone. */
  private @Nullable RoomBatch readForAll(RoomView view) {
    if (view.room().isSealed()) return null;
    RoomReader reader =
        new RoomReader(view, ANY_MEMBER, new TimelineBudget(EncodedCommit.ROOMS_PER_PAGE));
    for (FeedItem item : feed.about(view.room().id(), published.position())) {
      if (!(item instanceof FeedItem.Touched news)) return null;
      reader.note(news);
    }
    for (FeedItem item : feed.about(FeedItem.PEOPLE, published.position()))
      reader.note((FeedItem.Personal) item);
    // Anyone is taken to follow the announcements, and so would be listed among their members.
    RoomBatch part = reader.changes().without(StateKey.member(ANY_MEMBER.user()));
    return part.timeline().stream().anyMatch(line -> line.thread() != null) ? null : part;
  }

  /**
   * Its sender is told more of it than others are, and whoever ignores the sender is told less. A
   * follower who is invited stays a member in her own eyes.
   */
  private void dismissThoseConcerned(ClientEvent line, boolean isRow) {
    UserId sender = line.placed().roomEvent().sender();
    if (isRow) dismissUnlessCompact(sender);
    else dismiss(sender);
    UserId subject = line.placed().subject();
    if (subject != null) dismiss(subject);
    String id = Ids.user(sender);
    List<Subscriber> deaf = new ArrayList<>(ignorers.in(line.placed().room()));
    deaf.removeIf(each -> !cache.ignoredBy(replica, each.session().user()).contains(id));
    dismiss(deaf);
  }

  void publishCounts(long nowMillis) {
    if (countsOwed.isEmpty() || nowMillis < countsDueAt) return;
    countsDueAt = nowMillis + COUNTS_GAP_MILLIS;
    distribute(EncodedCommit.ofCounts(countsOwed.values()));
    countsOwed.clear();
  }

  /** They may have changed. */
  void publishRemovals() {
    removals = null;
    if (!isIdle()) for (Fanout fanout : fanouts) fanout.tellOfRemovals(removals());
  }

  private byte[] removals() {
    if (removals == null) removals = EncodedCommit.line(Removal.allIn(replica.history()));
    return removals;
  }

  void publish(Status status) {
    if (!isIdle()) distribute(EncodedCommit.ofStatus(status));
  }

  private EncodedCommit.Cursor present() {
    return new EncodedCommit.Cursor(feed.end(), SyncToken.of(feed.token(), resumption.arrivals()));
  }

  private void distribute(EncodedCommit encodedCommit) {
    for (Fanout fanout : fanouts) fanout.distribute(encodedCommit);
  }
}
