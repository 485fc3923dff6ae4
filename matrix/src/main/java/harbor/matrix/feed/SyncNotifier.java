package harbor.matrix.feed;

import static java.util.Objects.requireNonNull;

import harbor.matrix.session.AccountData;
import harbor.matrix.session.PushRules;
import harbor.matrix.view.Ids;
import harbor.matrix.view.ReadCache;
import harbor.node.Listener;
import harbor.node.Replica;
import harbor.node.store.Delivery;
import harbor.node.time.Clock;
import harbor.room.Change;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a replica reports into syncs, and wakes those who wait. On the node's thread, but
 * where noted.
 */
final class SyncNotifier implements Listener {
  /** Some 30 ms. One room may take several times that. */
  private static final long COUNTING_WORK_PER_TURN = 4 << 20;

  private final Replica replica;
  private final ReadCache cache;
  private final WindowWatch windows;
  private final Feed feed;
  private final MembershipTracker memberships;
  private final AccountChanges accounts;
  private final UnreadCounter unread;
  private final Resumption resumption;
  private final Publisher publisher;
  private final PlainTalk plainTalk;
  private final LongPolls longPolls = new LongPolls();
  // The news since the waiters were last looked at.
  private final Set<EventId> roomsTouched = new HashSet<>();
  private final Set<UserId> usersChanged = new HashSet<>();
  private final Set<UserId> departedAgain = new HashSet<>();
  private final Set<UserId> sendersWithNews = new HashSet<>();
  private boolean haveSanctionsChanged;

  private Set<UserId> banned;
  private List<EventId> announcements;
  private final StatusWatch statusWatch;
  private long statusPosition = -1;

  SyncNotifier(Replica replica, ReadCache cache, int capacity) {
    this.replica = replica;
    this.cache = cache;
    this.windows = new WindowWatch(replica);
    this.feed = new Feed(capacity);
    this.memberships = new MembershipTracker(feed);
    this.accounts = new AccountChanges(feed);
    this.unread = new UnreadCounter(replica, cache, feed);
    this.resumption = new Resumption(replica);
    this.plainTalk = new PlainTalk(replica, cache, feed, unread);
    this.publisher = new Publisher(replica, cache, feed, resumption);
    this.statusWatch = new StatusWatch(replica.status());
    this.banned = replica.history().bannedUsers();
    this.announcements = replica.followers().followedByAll();
    cache.names().watch(this::notePersonal);
  }

  Batch read(SyncQuery query) {
    plainTalk.takeBookmark(query.user());
    // These two may add to the feed, so they come before the token is looked at.
    Map<EventId, MembershipTracker.Tracked> rooms = memberships.refresh(replica, query.user());
    refreshStatus();
    Long position = feed.positionOf(query.since());
    BatchReader reader =
        position == null
            ? new BatchReader(replica, cache, resumption, query.afterABreak(), List.of())
            : new BatchReader(
                replica, cache, resumption, query, newsFor(query.user(), rooms.keySet(), position));
    return new Batch(
        feed.token(),
        position == null,
        reader.rooms(rooms, position),
        reader.deliveries(),
        statusWatch.status(),
        position != null && statusPosition >= position,
        query.filter().select(accountData(query, position, rooms), query.user()),
        List.of(),
        Map.of());
  }

  private List<FeedItem> newsFor(UserId user, Set<EventId> rooms, long position) {
    List<FeedItem> news = new ArrayList<>(feed.about(user, position));
    news.addAll(feed.about(FeedItem.PEOPLE, position));
    for (EventId room : rooms) news.addAll(feed.about(room, position));
    return news;
  }

  /** A stock client's first sync has the push rules, even if they are only the defaults. */
  private List<AccountData.Item> accountData(
      SyncQuery query, @Nullable Long position, Map<EventId, MembershipTracker.Tracked> rooms) {
    List<AccountData.Item> items =
        new ArrayList<>(accounts.since(position, replica, query.user(), rooms));
    if (position == null
        && query.isStock()
        && AccountData.find(items, AccountData.GLOBAL, PushRules.TYPE).isMissingNode()) {
      items.add(AccountData.of(replica, query.user()).pushRules().item());
    }
    return items;
  }

  /** The joined rooms that the batch speaks of, whose unread notifications go with it. */
  Set<EventId> roomsToCount(Batch batch) {
    Set<EventId> rooms = new HashSet<>();
    for (SyntheticEvent synthetic : batch.synthetics()) rooms.add(synthetic.about().room());
    for (RoomBatch room : batch.rooms()) {
      if (room.membership() == Membership.JOINED) rooms.add(room.id());
      else rooms.remove(room.id());
    }
    for (AccountData.Item item : batch.accountData())
      if (!item.room().equals(AccountData.GLOBAL)) rooms.add(Ids.parseRoom(item.room()));
    return rooms;
  }

  /** Takes rooms out of the set and counts them, for as long as one turn of the node allows. */
  Map<EventId, Map<String, UnreadCounter.Counts>> countSome(Set<EventId> rooms, SyncQuery query) {
    Map<EventId, Map<String, UnreadCounter.Counts>> counts = new HashMap<>();
    long workMax = unread.workDone() + COUNTING_WORK_PER_TURN;
    for (Iterator<EventId> each = rooms.iterator();
        each.hasNext() && unread.workDone() < workMax; ) {
      EventId room = each.next();
      each.remove();
      // The user's membership may have been withdrawn since an earlier turn.
      if (replica.followers().member(requireNonNull(replica.room(room)), query.user()) != null)
        counts.put(room, unread.count(query.reader(), room, query.filter().countsByThread()));
    }
    return counts;
  }

  /** The ids of the events that have appeared in a room since a token; null if that has expired. */
  @Nullable Set<EventId> appearedSince(String token, EventId room) {
    Long position = feed.positionOf(token);
    if (position == null) return null;
    Set<EventId> ids = new HashSet<>();
    for (FeedItem item : feed.about(room, position)) {
      if (item instanceof FeedItem.Touched news && news.before() != Verdict.ACCEPTED)
        ids.add(news.id());
    }
    return ids;
  }

  boolean knows(String token) {
    return feed.positionOf(token) != null;
  }

  void announce(UserId user, List<AccountData.Item> items) {
    plainTalk.takeBookmark(user);
    accounts.note(replica, user, items);
    cache.forgetAccount(user);
    unread.note(user, items);
    wake(longPolls.takeOf(user));
    publisher.dismiss(user);
  }

  Publisher publisher() {
    return publisher;
  }

  /**
   * Gives a stream the answer that was just {@link #read} for it, and from then on its rooms' news.
   */
  void subscribe(Subscriber subscriber, Batch batch) {
    publisher.admit(subscriber, batch, memberships.joinedBy(subscriber.session().user()));
  }

  /** Runs {@code wake} once, when there may be more for the user than was just {@link #read}. */
  void await(UserId user, Runnable wake) {
    longPolls.add(wake, user, memberships.joinedBy(user));
  }

  /** Lets the client's next polls be answered elsewhere, after the sync that was just read. */
  void leaveBookmark(SyncQuery query, Batch batch) {
    UserId user = query.user();
    if (PlainSync.suits(query) && cache.ignoredBy(replica, user).isEmpty())
      plainTalk.leaveBookmark(user, batch.next(), memberships.joinedBy(user));
  }

  // Any thread may call these three.

  /** Null if the node must {@link #read} it. */
  @Nullable PlainSync readPlainly(SyncQuery query) {
    return PlainSync.of(plainTalk, query);
  }

  /** As {@link #await}. Returns false, and does not, if there may be more already. */
  boolean awaitMoreThan(PlainSync read, UserId user, Runnable wake) {
    longPolls.add(wake, user, read.syncCursor.rooms());
    boolean isCurrent =
        plainTalk.present().position() == read.present.position()
            && read.syncCursor.equals(plainTalk.bookmarkOf(user));
    if (!isCurrent) longPolls.remove(wake);
    return isCurrent;
  }

  void forget(Runnable wake) {
    longPolls.remove(wake);
  }

  @Override
  public void placed(Placed placed) {
    Kind kind = placed.kind();
    if (kind.isState() && placed.subject() != null) memberships.doubt(placed.subject());
    if (kind.governs() || kind.revokes()) memberships.doubt(placed.room());
  }

  @Override
  public void changed(Change change) {
    Placed placed = change.placed();
    if (change.before() != null) noteChangeOfVerdict(placed.room());
    if (placed.room().equals(EventId.VENUE)) {
      haveSanctionsChanged |= placed.kind() == Kind.BAN || placed.kind().revokes();
      if (placed.subject() != null && !SignOut.is(placed.event())) notePersonal(placed.subject());
      return;
    }
    boolean unsettles = placed.kind().governs() || (placed.kind().isState() && change.withdraws());
    if (!change.shows() && !change.withdraws() && !change.foldsOrUnfolds() && !unsettles) return;
    if (windows.fillsGap(change)) {
      if (placed.subject() != null) notePersonal(placed.subject());
      return;
    }
    feed.add(new FeedItem.Touched(placed.room(), placed.id(), change.before(), unsettles));
    roomsTouched.add(placed.room());
    if (change.before() != null && change.now().shows(placed.kind())) {
      UserId author = placed.roomEvent().sender();
      if (memberships.repeatDeparture(author, placed.room())) departedAgain.add(author);
    }
    if (placed.kind().amends() && hasCeasedToApply(change)) {
      // What it had changed reads differently now, and the client may never have seen that text.
      EventId target = requireNonNull(placed.target());
      feed.add(new FeedItem.Touched(placed.room(), target, null, false));
      for (EventId edit : requireNonNull(replica.room(placed.room())).editsOf(target)) {
        feed.add(new FeedItem.Touched(placed.room(), edit, null, false));
      }
    }
  }

  private static boolean hasCeasedToApply(Change amendment) {
    Verdict before = amendment.before();
    if (before == null || !before.amends()) return false;
    return amendment.placed().kind() == Kind.EDIT ? !amendment.shows() : !amendment.now().amends();
  }

  private void noteChangeOfVerdict(EventId room) {
    memberships.doubt(room);
    resumption.noteChangeOfVerdict(room);
  }

  private void notePersonal(UserId user) {
    feed.add(new FeedItem.Personal(user));
    usersChanged.add(user);
    unread.forgetName(user);
  }

  @Override
  public void reset(EventId room) {
    haveSanctionsChanged |= room.equals(EventId.VENUE);
    noteChangeOfVerdict(room);
    feed.add(new FeedItem.Reset(room));
    roomsTouched.add(room);
  }

  @Override
  public void gapChanged(EventId room) {
    feed.add(windows.gapChanged(room));
    roomsTouched.add(room);
  }

  @Override
  public void erased(EventId id) {
    Placed placed = replica.history().placed(id);
    if (placed != null) plainTalk.forget(placed.room());
  }

  @Override
  public void delivered(EventId id, Delivery delivery) {
    Placed placed = replica.history().placed(id);
    if (placed == null || placed.room().equals(EventId.VENUE)) return;
    UserId sender = placed.roomEvent().sender();
    feed.add(new FeedItem.Delivered(sender, id, delivery));
    sendersWithNews.add(sender);
  }

  @Override
  public void followed(UserId user) {
    memberships.doubt(user);
  }

  @Override
  public void settled() {
    noteAnnouncements();
    noteVenueBans();
    if (haveSanctionsChanged) publisher.publishRemovals();
    haveSanctionsChanged = false;
    Set<UserId> users =
        memberships.findChanges(
            replica,
            user ->
                plainTalk.bookmarkOf(user) != null
                    || longPolls.has(user)
                    || publisher.serves(user));
    users.addAll(departedAgain);
    // Only she is shown herself in a room that she follows.
    users.addAll(usersChanged);
    if (isHeard())
      for (UserId user : usersChanged) roomsTouched.addAll(replica.history().roomsConcerning(user));
    users.forEach(publisher::dismiss);
    users.addAll(sendersWithNews);
    users.forEach(plainTalk::takeBookmark);
    plainTalk.publish(
        roomsTouched, plainTalk.isIdle() ? statusWatch.status() : replica.status(), statusPosition);

    for (UserId user : users) wake(longPolls.takeOf(user));
    for (EventId room : roomsTouched) wake(longPolls.takeIn(room));
    publisher.publish(roomsTouched, sendersWithNews);
    roomsTouched.clear();
    usersChanged.clear();
    departedAgain.clear();
    sendersWithNews.clear();
  }

  private void noteAnnouncements() {
    List<EventId> before = announcements;
    announcements = replica.followers().followedByAll();
    if (!announcements.equals(before)) memberships.doubtEveryone();
  }

  /** A ban from the venue also ends invitations, and that changes no event's verdict. */
  private void noteVenueBans() {
    Set<UserId> before = banned;
    banned = replica.history().bannedUsers();
    if (banned.equals(before)) return;
    haveSanctionsChanged = true;
    memberships.doubt(EventId.VENUE);
    for (UserId user : banned) if (!before.contains(user)) notePersonal(user);
    for (UserId user : before) if (!banned.contains(user)) notePersonal(user);
  }

  /** Returns when to look again: a change may have been held back, or come of time alone. */
  long watchStatus() {
    if (!isHeard()) return Long.MAX_VALUE;
    refreshStatus();
    publisher.publishCounts(Clock.SYSTEM.steadyMillis());
    plainTalk.sweep(longPolls::has, Clock.SYSTEM.steadyMillis());
    return Clock.SYSTEM.steadyMillis() + StatusWatch.GAP_MILLIS;
  }

  private boolean isHeard() {
    return !plainTalk.isIdle() || !longPolls.isEmpty() || !publisher.isIdle();
  }

  private void refreshStatus() {
    if (!statusWatch.see(replica.status(), Clock.SYSTEM.steadyMillis())) return;
    statusPosition = feed.mark();
    plainTalk.publish(Set.of(), statusWatch.status(), statusPosition);
    wake(longPolls.takeAll());
    publisher.publish(statusWatch.status());
  }

  private void wake(List<Runnable> woken) {
    woken.forEach(replica.readers()::run);
  }
}
