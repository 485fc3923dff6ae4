package harbor.sync.fetch;

import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.KeptLists;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.sync.coding.PieceVerifier;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Arrival;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.parcel.FecSender;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers one lane's requests. On a broadcast lane one answer serves all who listen. */
public final class FetchServer implements Lane.Backlog {
  /** One in so many passes over a proof sends its events, where the others only name them. */
  private static final int PROOF_PASSES_PER_PUSH = 4;

  private static final int ORDERS_MAX = 6_000;

  /** Further places for talk and what it waits for, so that a full backlog does not shut it out. */
  private static final int ORDERS_FOR_TALK = 500;

  private static final int CATCH_UP_FROM = 60;

  private static final int LONG_FROM_ORDERS = 12;
  private static final int LIVE_FRAMES_MAX = 48;
  private static final int PIECES_TO_REPEAT = 4;
  private static final int RELAYED_PER_FULL_PARCEL = 4;
  private static final int PARCEL_FROM_EVENTS = 4;
  private static final int OWN_SHARE = 64;
  private static final int SHARED_MIN = 32;
  private static final int SHARED_MAX = 110;
  private static final int FAVOURED_MAX = 4_096;
  private static final long FAVOURED_BYTES = 64;

  private final Lane lane;
  private final SyncContext context;
  private final Map<EventId, RequestedEvent> live = new LinkedHashMap<>();
  private final Map<EventId, RequestedEvent> bulk = new LinkedHashMap<>();
  private final FecSender fecSender;
  private final Timers.Alarm gather;
  private final Timers.Alarm gatherBulk;
  private final CatchUpDelegation catchUpDelegation;
  private final Timers.Alarm share;
  private final List<RequestedEvent> toShare = new ArrayList<>(0);
  private Lane.@Nullable Backlog roster;
  private @Nullable Lane source;
  private int turns;
  private boolean draining;
  private boolean volunteering;

  /** Whether a stream has an order that must not wait for the backlog. */
  private boolean hasPressingOrder;

  private final Map<DeviceId, Long> servedAt = new BoundedMap<>(16);
  private final Map<Integer, Boolean> favoured = new BoundedMap<>(FAVOURED_MAX);
  private final Map<Integer, Integer> proofPartsOffered = new BoundedMap<>(64);

  public FetchServer(Lane lane, SyncContext context) {
    this.lane = lane;
    this.context = context;
    this.fecSender = new FecSender(lane, context);
    this.gatherBulk = context.timers.alarm(this::drain);

    this.catchUpDelegation = new CatchUpDelegation(lane, context, this::queue);
    this.share = context.timers.alarm(this::shareOut);
    this.gather = context.timers.alarm(this::answerLive);
  }

  public boolean isSendingCatchUp() {
    return bulk.size() + fecSender.sharesOwed() > CATCH_UP_FROM;
  }

  public void take(Item.Want want, Neighbour asker) {
    Map<Integer, List<Piece>> wanted = new LinkedHashMap<>();
    for (int hint : want.hints()) wanted.put(hint, new ArrayList<>());
    for (Piece piece : new LinkedHashSet<>(want.pieces())) {
      wanted.computeIfAbsent(piece.hint(), hint -> new ArrayList<>()).add(piece);
    }
    if (asker.isAsleep()) {
      wanted.forEach((hint, pieces) -> answerPlainly(hint, pieces, want, asker));
      return;
    }
    wanted.forEach((hint, pieces) -> take(hint, pieces, want, asker));
    if (!live.isEmpty()) gather.within(lane.isBroadcast() ? lane.roundTripMillis() / 8 : 0);
    if (bulk.isEmpty()) return;
    if (want.manner() == Item.Manner.LOST && lane.isBroadcast())
      gatherBulk.within(lane.roundTripMillis() / 4);
    else drain();
  }

  /** For an asker that would hear too little of a parcel or of mixes to decode them. */
  private void answerPlainly(int hint, List<Piece> pieces, Item.Want want, Neighbour asker) {
    if (!lane.hasRoomToRepeat() || !lane.hintLog.mayServe(hint, lane.roundTripMillis())) return;
    for (Event event : context.withHint(hint)) {
      boolean someOfIt = !pieces.isEmpty() && pieces.stream().allMatch(piece -> piece.fits(event));
      List<Piece> lacking = new ArrayList<>(someOfIt ? pieces : Piece.allOf(event));
      lacking.removeIf(piece -> !affords(piece, event, null, want));
      if (lacking.isEmpty()) continue;
      RequestedEvent requestedEvent = new RequestedEvent(event, asker.device, context.timers.now());
      requestedEvent.pieces.addAll(lacking);
      lane.hintLog.served(hint);
      sendPlain(requestedEvent, want.bulk());
    }
  }

  /** These go ahead of whatever else their asker has on order. */
  public void favour(List<Integer> hints) {
    for (int hint : hints) favoured.put(hint, true);
  }

  private boolean isFavoured(RequestedEvent requestedEvent) {
    return requestedEvent.isKeptList || favoured.containsKey(requestedEvent.event.id().hint());
  }

  /** Each hop must have all of a parcel before it can pass any on, so these are small. */
  public void relay(List<Event> events) {
    List<Event> due = new ArrayList<>(events);
    due.removeIf(event -> fecSender.isCarrying(event.id().hint()));
    while (!due.isEmpty()) {
      int count = 0;
      for (int room = fecSender.capacity() / RELAYED_PER_FULL_PARCEL;
          room > 0 && count < due.size(); ) room -= FecSender.bytesOf(due.get(count++));
      fecSender.pack(List.copyOf(due.subList(0, count)), true);
      due.subList(0, count).clear();
    }
    lane.drain(this);
  }

  public void take(Item.Shortage shortage) {
    if (fecSender.heard(shortage)) drain();
  }

  /** These go ahead of the catch-up that cannot be checked without them. */
  public void take(Item.WhoIs question) {
    Priority usual = question.bulk() ? Priority.RECONCILIATION : Priority.LIVE;
    boolean isBehind = question.bulk() && lane.queuedBytes(usual) > 0;
    for (DeviceId device : question.devices()) {
      List<Enrolment> enrolments = context.enrolments(device);
      // A hostile badge can enrol one key hundreds of times.
      Priority priority = enrolments.size() == 1 ? usual : Priority.BULK;
      for (Enrolment enrolment : enrolments) {
        int hint = enrolment.id().hint();
        if (!lane.hintLog.mayServe(hint, lane.roundTripMillis())) continue;
        boolean isQueued = isBehind || (lane.mayBeInACrowd() && lane.queuedBytes(usual) > 0);
        if (isQueued && lane.isStillDelivering(hint)) continue;
        if (lane.queuedBytes(usual) > 4 * LIVE_FRAMES_MAX * lane.room() || !affordsWhole(enrolment))
          return;
        lane.hintLog.served(hint);
        lane.sendEvent(priority, enrolment, true, false, Item.Slice.HOPS_MAX);
      }
    }
  }

  /** As {@link #volunteer}, for a hub whose leaves rely on it for all of a rush. */
  public void passOnRush(Event event) {
    RequestedEvent requestedEvent =
        RequestedEvent.forAllOf(event, context.self(), context.timers.now());
    requestedEvent.volunteered = true;
    requestedEvent.regardless = true;
    requestedEvent.ofRush = true;
    if (isSendingBacklog()) favour(List.of(event.id().hint()));
    queue(requestedEvent);
  }

  /** Catch-up that the lane surely lacks. It waits a moment, for more to share its parcel. */
  public void volunteer(Arrival arrival, boolean regardless) {
    RequestedEvent requestedEvent =
        RequestedEvent.forAllOf(arrival.event(), context.self(), context.timers.now());
    requestedEvent.volunteered = true;
    requestedEvent.regardless = regardless;
    requestedEvent.backlog = arrival.bulk();
    // Talk that found no room as talk must not wait for minutes of catch-up.
    if (!arrival.bulk() && isSendingBacklog()) favour(List.of(arrival.event().id().hint()));
    queue(requestedEvent);
    Neighbour from = arrival.from();
    if (from == null || regardless || lane.isHurried() || !arrival.cameQuickly()) return;
    if (toShare.size() < ORDERS_MAX) toShare.add(requestedEvent);
    if (!share.isSet()) share.after(lane.roundTripMillis() / 4);
    source = from.lane;
  }

  /** A flood begins as talk, so most of the line may be a backlog while its head is not. */
  private boolean isSendingBacklog() {
    if (bulk.size() <= CATCH_UP_FROM) return false;
    return bulk.values().iterator().next().backlog
        || 2 * bulk.values().stream().filter(requestedEvent -> requestedEvent.backlog).count()
            > bulk.size();
  }

  private void queue(RequestedEvent volunteered) {
    if (bulk.size() >= ORDERS_MAX + (isFavoured(volunteered) ? ORDERS_FOR_TALK : 0)) return;
    volunteering = true;
    bulk.putIfAbsent(volunteered.event.id(), volunteered);
    gatherBulk.within(lane.roundTripMillis() / (volunteered.ofRush ? 4 : 8));
  }

  /** What has not found room in a parcel by now would wait for seconds. */
  private void shareOut() {
    toShare.removeIf(requestedEvent -> !requestedEvent.equals(bulk.get(requestedEvent.event.id())));
    while (source != null && toShare.size() >= SHARED_MIN) {
      List<RequestedEvent> some = toShare.subList(0, Math.min(SHARED_MAX, toShare.size()));
      if (catchUpDelegation.take(List.copyOf(some), source))
        for (RequestedEvent requestedEvent : some) bulk.remove(requestedEvent.event.id());
      some.clear();
    }
  }

  /** Whether it is in the middle of much that it has volunteered. */
  public boolean isVolunteering() {
    return volunteering && isLong();
  }

  /** About how much memory the orders take. */
  public long memoryBytes() {
    long bytes = fecSender.memoryBytes() + FAVOURED_BYTES * favoured.size();
    for (RequestedEvent requestedEvent : live.values()) bytes += requestedEvent.memoryBytes;
    for (RequestedEvent requestedEvent : bulk.values()) bytes += requestedEvent.memoryBytes;
    return bytes;
  }

  /** For when memory is short. The askers get the earlier half, and ask again for the rest. */
  public void dropLaterHalf() {
    for (Map<EventId, RequestedEvent> orders : List.of(live, bulk)) {
      List<EventId> ids = new ArrayList<>(orders.keySet());
      ids.subList(ids.size() / 2, ids.size()).forEach(orders::remove);
    }
    favoured.clear();
    fecSender.dropAll();
  }

  public void dropAll() {
    live.clear();
    bulk.clear();
    toShare.clear();
    favoured.clear();
    fecSender.dropAll();
  }

  private void take(int hint, List<Piece> pieces, Item.Want want, Neighbour asker) {
    lane.offers.withdraw(hint);
    int roundTrip = want.bulk() ? lane.bulkRoundTripMillis() : lane.roundTripMillis();
    // An earlier answer may still be in this node's own queue, which a second would only lengthen.
    roundTrip += lane.liveQueueMillis();
    if (!lane.hintLog.mayServe(hint, roundTrip) || (want.bulk() && fecSender.isCarrying(hint)))
      return;
    // The request has crossed another's parcel.
    if (lane.isBroadcast() && want.bulk() && lane.hintLog.wasParcelledWithin(roundTrip / 2, hint))
      return;
    if (context.overdraftProofs.markers().contains(hint)) offerProof(hint, asker);
    else if (lane.isStillDelivering(hint) && (want.bulk() || !lane.mayBeInBacklog(hint))) return;
    boolean oneOfMany = lane.isStream() && want.bulk();
    for (Event event : oneOfMany ? context.inDemand.withHint(hint) : context.withHint(hint)) {
      boolean isAwaitedList = false;
      if (lane.isBroadcast() && KeptLists.isList(event)) {
        orderInParcel(event, asker.device);
        continue;
      }
      if (lane.isStream() && KeptLists.isList(event)) {
        if (lane.hasJustSent(hint)) continue;
        isAwaitedList = !want.bulk();
      }
      Map<EventId, RequestedEvent> orders =
          want.bulk() || isAwaitedList || context.authorRates.isFlooding(event) ? bulk : live;
      if (orders.size() >= ORDERS_MAX + (isAwaitedList ? ORDERS_FOR_TALK : 0)) return;
      // It is on its way to everyone, and to send it to one first would only delay the rest.
      RequestedEvent queued = bulk.get(event.id());
      if ((queued != null && queued.volunteered)
          || ((volunteering || favoured.containsKey(hint)) && fecSender.isCarrying(hint))) continue;
      // Several who insist on different pieces would otherwise be answered a round apart.
      boolean whole =
          want.manner() == Item.Manner.INSISTENT
              && want.bulk()
              && Piece.countFor(event.bytes().length) <= PIECES_TO_REPEAT;
      boolean someOfIt =
          !whole && !pieces.isEmpty() && pieces.stream().allMatch(piece -> piece.fits(event));
      List<Piece> lacking = new ArrayList<>(someOfIt ? pieces : Piece.allOf(event));
      // Were it always the first pieces that could be afforded, a long event would never be whole.
      if (lacking.size() > 1) Collections.rotate(lacking, context.random.nextInt(lacking.size()));
      boolean cutShort =
          lacking.removeIf(piece -> !affords(piece, event, orders.get(event.id()), want));
      if (lacking.isEmpty()) continue;
      hasPressingOrder |= lane.isStream() && favoured.containsKey(hint);
      RequestedEvent requestedEvent =
          orders.computeIfAbsent(
              event.id(), id -> new RequestedEvent(event, asker.device, context.timers.now()));
      requestedEvent.pieces.addAll(lacking);
      requestedEvent.insisted |= want.manner() == Item.Manner.INSISTENT;
      requestedEvent.cutShort |= cutShort;
      hasPressingOrder |= isAwaitedList && !requestedEvent.awaited;
      requestedEvent.awaited |= isAwaitedList;
    }
  }

  /**
   * A stream has no parcels, and serves its catch-up in the order of the line. The lists that talk
   * waits for go first, and then the pages that users wait for.
   */
  private void putAheadOfBacklog() {
    hasPressingOrder = false;
    List<RequestedEvent> orders = new ArrayList<>(bulk.values());
    orders.sort(
        Comparator.comparing((RequestedEvent requestedEvent) -> !requestedEvent.awaited)
            .thenComparing(
                requestedEvent -> !favoured.containsKey(requestedEvent.event.id().hint())));
    bulk.clear();
    for (RequestedEvent requestedEvent : orders)
      bulk.put(requestedEvent.event.id(), requestedEvent);
  }

  /**
   * Many wait for it, as a ban does for a list. Piece by piece, it would take many rounds to reach
   * everyone.
   */
  private void orderInParcel(Event event, DeviceId asker) {
    if (bulk.size() >= ORDERS_MAX + ORDERS_FOR_TALK
        || bulk.containsKey(event.id())
        || fecSender.isCarrying(event.id().hint())
        || !affordsWhole(event)) return;
    RequestedEvent requestedEvent = RequestedEvent.forAllOf(event, asker, context.timers.now());
    requestedEvent.regardless = true;
    bulk.put(event.id(), requestedEvent);
  }

  /** The asker has yet to find a badge overdrawn. The next part of the proof waits for the last. */
  private void offerProof(int marker, Neighbour asker) {
    if (!bulk.isEmpty() || lane.queuedBytes(Priority.BULK) > 0) return;
    lane.hintLog.served(marker);
    List<Integer> hints = context.overdraftProofs.nextPart(marker);
    int offered = proofPartsOffered.getOrDefault(marker, 0);
    // A connection may not last for four passes, so the count goes on from the asker's last one.
    if (!lane.isBroadcast())
      offered = context.overdraftProofs.countOffer(marker, asker.device, offered);
    proofPartsOffered.put(marker, offered + 1);
    int pass = offered / context.overdraftProofs.partsOf(marker);
    // An asker that holds another event with the same hint never asks for this one. This node
    // holds most such pairs too, but not those of which one event is void and came too late.
    boolean pushesAll = pass % PROOF_PASSES_PER_PUSH == PROOF_PASSES_PER_PUSH - 1;
    List<Integer> pushed = new ArrayList<>(hints);
    if (!pushesAll) pushed.removeIf(hint -> !context.held.isShared(hint));
    pushProof(pushed, asker);
    if (pushesAll) return;
    int perItem = Math.min(200, (lane.room() - 4) / 4);
    for (int at = 0; at < hints.size(); at += perItem) {
      List<Integer> some = hints.subList(at, Math.min(hints.size(), at + perItem));
      if (!lane.budget.affordsNames(Integer.BYTES * some.size())) return;
      lane.send(Priority.BULK, new Item.Have(Item.Tone.BULK, some));
    }
  }

  private void pushProof(List<Integer> hints, Neighbour asker) {
    if (hints.isEmpty()) return;
    // Were it always the same ones that could not be afforded, the proof would never be whole.
    Collections.rotate(hints, context.random.nextInt(hints.size()));
    for (int hint : hints) {
      for (Event event : context.withHint(hint)) {
        if (bulk.size() >= ORDERS_MAX || !affordsWhole(event)) continue;
        RequestedEvent requestedEvent =
            RequestedEvent.forAllOf(event, asker.device, context.timers.now());
        bulk.put(event.id(), requestedEvent);
      }
    }
    drain();
  }

  private boolean affords(
      Piece piece, Event event, @Nullable RequestedEvent known, Item.Want want) {
    if (known != null && known.pieces.contains(piece)) return true;
    int bytes = Math.min(Piece.BYTES, event.bytes().length - piece.index() * Piece.BYTES);
    int copies = want.manner() == Item.Manner.INSISTENT ? 2 : 1;
    lane.budget.allowFor(event);
    return lane.budget.affordsEvents(copies, bytes);
  }

  private boolean affordsWhole(Event event) {
    lane.budget.allowFor(event);
    return lane.budget.affordsEvents(1, event.bytes().length);
  }

  private void answerLive() {
    // Answers share a queue with talk, which must never wait long behind them.
    while (!live.isEmpty() && lane.queuedBytes(Priority.LIVE) < LIVE_FRAMES_MAX * lane.room())
      answerNext(live, false);
    if (!live.isEmpty()) gather.within(lane.roundTripMillis() / 8);
    if (lane.isSpeaker()) lane.pingIfDue();
  }

  /** The lane takes one backlog, so the roster goes out through this one. */
  public void shareWith(Lane.Backlog backlog) {
    roster = backlog;
  }

  @Override
  public boolean isEmpty() {
    return isDone() && (roster == null || roster.isEmpty());
  }

  /** Only a rush goes first. What is asked for gets one frame in four. */
  private boolean isRostersTurn() {
    return !volunteering && ++turns % 4 != 0;
  }

  private boolean isDone() {
    draining &= !bulk.isEmpty();
    volunteering &= !bulk.isEmpty() || fecSender.sharesOwed() > 0;
    return !draining && fecSender.sharesOwed() == 0;
  }

  @Override
  public boolean isLong() {
    return bulk.size() + fecSender.sharesOwed() > LONG_FROM_ORDERS;
  }

  @Override
  public void cancel(EventId id) {
    bulk.remove(id);
  }

  @Override
  public void refill() {
    if (roster != null && !roster.isEmpty() && (isDone() || isRostersTurn())) {
      roster.refill();
      return;
    }
    if (fecSender.sharesOwed() > 0) {
      fecSender.sendNext();
      return;
    }
    if (hasPressingOrder) putAheadOfBacklog();
    RequestedEvent first = bulk.values().iterator().next();
    // Whoever comes next may want none of it, and would have it on the air for minutes.
    if (first.volunteered && lane.isSlow() && !lane.hasListeners()) {
      bulk.values().removeIf(requestedEvent -> requestedEvent.volunteered);
      return;
    }
    // Another neighbour, who was asked too, may have sent it meanwhile.
    if (first.isForParcel() && first.wasParcelledSince(lane.hintLog, context.timers))
      bulk.remove(first.event.id());
    else if (!packParcel()) answerNext(bulk, true);
  }

  /** Returns false if the first in line is not for a parcel, or has too little company. */
  private boolean packParcel() {
    // A parcel is only as good as the spare shares that can be afforded for it.
    if (lane.isStream()
        || lane.budget.isShortOfEvents()
        || !bulk.values().iterator().next().isForParcel()) return false;
    List<Event> events = new ArrayList<>();
    int room = fecSender.capacity();
    boolean pressing = false;
    boolean ofRush = false;
    for (RequestedEvent requestedEvent : inTurn()) {
      // This radio has the live talk to carry too, so the first parcel leaves most to deputies.
      if (share.isSet() && events.size() == OWN_SHARE) break;
      if (!requestedEvent.isForParcel()
          || requestedEvent.wasParcelledSince(lane.hintLog, context.timers)) continue;
      // A parcel is of use only once it is whole, so what is awaited takes no ballast.
      if (pressing && !isFavoured(requestedEvent) && events.size() >= PARCEL_FROM_EVENTS) break;
      pressing |= isFavoured(requestedEvent);
      room -= FecSender.bytesOf(requestedEvent.event);
      if (room < 0 || (ofRush && room < fecSender.capacity() / 4)) break;
      ofRush |= requestedEvent.ofRush;
      events.add(requestedEvent.event);
    }
    boolean isForAll = lane.isBroadcast() && bulk.values().iterator().next().volunteered;
    if (events.size() < PARCEL_FROM_EVENTS
        && !isForAll
        && room >= 0
        && events.stream().noneMatch(KeptLists::isList)) return false;
    for (Event event : events) {
      bulk.remove(event.id());
      lane.hintLog.served(event.id().hint());
      // All of a small parcel can be lost, and then nobody would miss it.
      if (isForAll && events.size() < PARCEL_FROM_EVENTS)
        lane.mentionWithin(lane.roundTripMillis() / 4, Item.Tone.BULK, event.id().hint());
    }
    if (ofRush) fecSender.packRush(events);
    else fecSender.pack(events, bulk.isEmpty() || (pressing && (room >= 0 || !lane.isBroadcast())));
    return true;
  }

  /** A bridge owes each side another backlog, and neither may wait for all of the other's. */
  private List<RequestedEvent> inTurn() {
    List<RequestedEvent> orders = new ArrayList<>(bulk.values());
    // A ban waits for its lists. They go after talk, and a badge that floods with lists goes last.
    Map<UserId, Integer> listBytes = new HashMap<>();
    for (RequestedEvent requestedEvent : orders) {
      if (requestedEvent.isKeptList)
        listBytes.merge(
            requestedEvent.event.id().author(), requestedEvent.event.bytes().length, Integer::sum);
    }
    orders.sort(
        Comparator.comparing(
                (RequestedEvent requestedEvent) ->
                    servedAt.getOrDefault(requestedEvent.asker, Timers.LONG_AGO))
            .thenComparing(requestedEvent -> !isFavoured(requestedEvent))
            .thenComparingInt(
                requestedEvent ->
                    requestedEvent.isKeptList
                        ? listBytes.getOrDefault(requestedEvent.event.id().author(), 0)
                        : 0));
    servedAt.put(orders.get(0).asker, context.timers.now());
    return orders;
  }

  private void answerNext(Map<EventId, RequestedEvent> orders, boolean isBulk) {
    RequestedEvent requestedEvent = orders.values().iterator().next();
    int hint = requestedEvent.event.id().hint();
    orders.remove(requestedEvent.event.id());
    if (!requestedEvent.cutShort) lane.hintLog.served(hint);
    sendPlain(requestedEvent, isBulk);
    // Nobody knows to expect it, so nobody would miss it.
    if (requestedEvent.volunteered)
      lane.mentionWithin(lane.roundTripMillis() / 4, Item.Tone.BULK, hint);
    if ((requestedEvent.insisted || requestedEvent.volunteered)
        && !lane.isCongested()
        && lane.isBroadcast()
        && requestedEvent.pieces.size() <= (isBulk ? PIECES_TO_REPEAT : 2)
        && lane.room() < 3 * Piece.BYTES) sendMoreCopies(requestedEvent, isBulk);
  }

  /** Two copies of a short event, or of a last piece, would share a frame, and be lost together. */
  private void sendMoreCopies(RequestedEvent requestedEvent, boolean isBulk) {
    int bytes =
        requestedEvent.pieces.stream()
            .mapToInt(piece -> piece.cutFrom(requestedEvent.event).length)
            .sum();
    if (2 * bytes > lane.room()) sendPlain(requestedEvent, isBulk);
    else
      context
          .timers
          .alarm(() -> sendPlain(requestedEvent, isBulk))
          .after(lane.roundTripMillis() / 16 + 1);
  }

  private void sendPlain(RequestedEvent requestedEvent, boolean isBulk) {
    if (requestedEvent.insisted && !lane.fitsWhole(requestedEvent.event)) {
      lane.hintLog.aired(requestedEvent.event.id().hint());
      for (Item.Bead bead : PieceVerifier.of(requestedEvent.event, isBulk)) {
        if (requestedEvent.pieces.contains(bead.piece()))
          lane.send(isBulk ? Priority.BULK : Priority.LIVE, bead);
      }
      return;
    }
    int hops = Item.Slice.HOPS_MAX;
    if (!requestedEvent.isWhole()) {
      for (Piece piece : requestedEvent.pieces) {
        Item slice =
            new Item.Slice(piece, piece.cutFrom(requestedEvent.event), isBulk, false, hops);
        lane.send(isBulk ? Priority.BULK : Priority.LIVE, slice);
      }
      return;
    }

    lane.sendEvent(requestedEvent.event, isBulk, false, hops);
  }

  private void drain() {
    draining = true;
    lane.drain(this);
  }
}
