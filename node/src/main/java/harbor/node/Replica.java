package harbor.node;

import harbor.node.carry.CargoNote;
import harbor.node.carry.Carrying;
import harbor.node.carry.CarryingSpace;
import harbor.node.commit.BackgroundWriter;
import harbor.node.commit.DiskProbe;
import harbor.node.commit.Group;
import harbor.node.commit.Imports;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.UnsignedWrite;
import harbor.node.commit.Write;
import harbor.node.cut.CutGuard;
import harbor.node.cut.TipChannel;
import harbor.node.cut.TipPoll;
import harbor.node.delivery.Deliveries;
import harbor.node.delivery.HeldAtHome;
import harbor.node.delivery.LinkGaps;
import harbor.node.delivery.UndeliveredCounts;
import harbor.node.erasure.Eraser;
import harbor.node.erasure.MissingTexts;
import harbor.node.erasure.OwedDeletions;
import harbor.node.erasure.StoreWiper;
import harbor.node.line.LineSharing;
import harbor.node.line.StreamProbe;
import harbor.node.line.TalkNeeds;
import harbor.node.moderation.KeepSigner;
import harbor.node.moderation.LinkReleaser;
import harbor.node.moderation.ModerationRetainer;
import harbor.node.moderation.TalkRestorer;
import harbor.node.partial.Backfill;
import harbor.node.partial.DataAllowance;
import harbor.node.partial.Departures;
import harbor.node.partial.Followers;
import harbor.node.partial.Searches;
import harbor.node.partial.UnfetchedRooms;
import harbor.node.partial.WaitingEvents;
import harbor.node.recovery.CatchUpState;
import harbor.node.recovery.ClockInquiry;
import harbor.node.recovery.Completeness;
import harbor.node.recovery.ContactTracker;
import harbor.node.recovery.DebtLedger;
import harbor.node.recovery.ForkGuard;
import harbor.node.recovery.HomeCount;
import harbor.node.recovery.HomeStanding;
import harbor.node.recovery.Recovery;
import harbor.node.recovery.SiblingsHost;
import harbor.node.recovery.Standing;
import harbor.node.replication.GatewayLogs;
import harbor.node.replication.Siblings;
import harbor.node.replication.StoredLog;
import harbor.node.showing.Showings;
import harbor.node.signing.Answer;
import harbor.node.signing.DraftTerms;
import harbor.node.signing.Drafting;
import harbor.node.signing.Readiness;
import harbor.node.signing.RequestQueue;
import harbor.node.signing.RoomCreation;
import harbor.node.signing.RulesVersion;
import harbor.node.signing.Signing;
import harbor.node.signing.Submission;
import harbor.node.signing.Upload;
import harbor.node.store.Delivery;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.store.ScrubSchedule;
import harbor.node.store.StorageException;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.node.time.OrderMarks;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.ArrivalOrder;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.Sync;
import harbor.sync.custody.Receipted;
import harbor.sync.held.Holdings;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import harbor.sync.link.Power;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node: a history, its store and its half of sync. Phones, gateways and the home server all run
 * this, and so does the simulator: it owns no thread, socket, clock or source of randomness.
 *
 * <p>The owner feeds it inputs, then calls {@link #advance}, which makes them durable with one sync
 * and only then lets anything out: answers, news for listeners, and frames. Read it only straight
 * after {@code advance}, or from its callbacks.
 */
public final class Replica implements Note.Source {
  private static final long RECOVERY_REVIEW_MILLIS = 1_000;
  private static final long OVERSLEPT_MILLIS = 5_000;

  /** A node that has lost its network goes on counting its neighbours for minutes. */
  private static final long SILENT_MILLIS_MAX = 30_000;

  private final Device device;
  private final Clock clock;
  private final StoredHistory storage;
  private final Followers followers;
  private final Backfill backfill;
  private final Searches searches;
  private final Sync sync;
  private final DiskProbe disk;
  private final Imports imports;
  private final Recovery recovery;
  private final HomeCount homeCount;
  private final CargoNote cargoNote;
  private final Readiness readiness;
  private final Signing signing;
  private final ContactTracker contactTracker;
  private final Siblings siblings;
  private final GatewayLogs logs;
  private final StreamProbe probe;
  private final TalkNeeds talkNeeds;
  private final LineSharing lineSharing;
  private final Standing standing;
  private final TipChannel servers;
  private final Showings showings;
  private final ClockInquiry inquiry;
  private final Deliveries deliveries;
  private final HeldAtHome heldAtHome;
  private final @Nullable Carrying carrying;
  private final DataAllowance dataAllowance;
  private final RulesVersion rulesVersion;
  private final Eraser eraser;
  private final StoreWiper storeWiper;
  private final OwedDeletions owedDeletions;
  private final List<BackgroundWriter> duties = new ArrayList<>();
  private final Readers readers = new Readers();
  private final RequestQueue requests;
  private Runnable beforeAnswers = () -> {};
  private final List<Write> chores = new ArrayList<>();
  private boolean enrolled;
  private long dueAt = Timers.NEVER;

  /** For a node that is never started again: its order marks are kept in memory. */
  public Replica(Device device, Store store, Notary notary, Clock clock, Random random) {
    this(device, store, new OrderMarks(), notary, clock, random);
  }

  public Replica(
      Device device, Store store, OrderMarks marks, Notary notary, Clock clock, Random random) {
    this.device = device;
    this.clock = clock;
    LinkGaps linkGaps = new LinkGaps(store.events());
    storage = new StoredHistory(device, store, marks, notary, clock, linkGaps::placed);
    followers = new Followers(storage);
    WaitingEvents waiting = new WaitingEvents(storage, followers, clock, this::sync);
    backfill = new Backfill(storage, followers, waiting, clock);
    searches = new Searches(storage, followers, backfill, clock);
    MissingTexts missingTexts = new MissingTexts(storage, followers, clock, this::sync);
    Departures departures = new Departures(storage, clock, () -> sync().ownRoomsChanged());
    followers.departed = departures::rooms;
    Holdings holdings =
        new StoredHoldings(storage, followers, backfill, searches, linkGaps, missingTexts);
    sync = new Sync(device, holdings, notary, random, clock.steadyMillis());
    sync.setPower(usualPower(device));
    storage.time.shareThrough(sync);
    disk = new DiskProbe(store, sync, clock);
    imports = new Imports(storage);
    contactTracker = new ContactTracker(sync, clock);

    recovery = new Recovery(store, clock, waiting::provingAGap);
    homeCount = new HomeCount(store, sync);
    cargoNote = new CargoNote(store, sync);
    carrying =
        storage.isHost
            ? null
            : new Carrying(storage, followers, backfill, device.user(), sync, clock);
    dataAllowance = new DataAllowance(storage, sync.mobileData(), clock, chores::add);
    inquiry = new ClockInquiry(storage, device, clock, recovery.isRestored(), sync);
    StoredLog log = new StoredLog(storage, sync.heldCount() == 0);
    logs = new GatewayLogs(storage, log, device, sync.sideChannel(), sync.progress(), clock);
    probe = new StreamProbe(sync.sideChannel(), storage);
    CatchUpState state =
        new CatchUpState(sync, device, clock, recovery, marks, storage.time, homeCount, logs);
    HomeStanding home =
        new HomeStanding(sync.sideChannel(), sync.progress().homeLag(), storage.isHome);
    DebtLedger ledger = new DebtLedger(storage, marks, state, sync, home, log, logs);
    siblings =
        new Siblings(
            new SiblingsHost(storage, log, sync, state, ledger, disk, chores::add),
            clock::steadyMillis);
    standing = new Standing(storage, state, siblings, home, ledger, disk, clock);
    lineSharing =
        new LineSharing(storage, device, sync.sideChannel(), sync.progress(), logs, standing, disk);
    talkNeeds = new TalkNeeds(storage, holdings, device, sync.sideChannel(), standing, lineSharing);
    servers = new TipChannel(storage, device, sync.sideChannel());
    showings = new Showings(storage, device, sync.sideChannel(), servers, chores::add, random);
    readiness = guards(random);
    signing = new Signing(storage, device, readiness, clock);
    requests = new RequestQueue(readiness, clock);
    deliveries = new Deliveries(storage, isHome(device), marks);
    deliveries.countFilesBy(readers::withFileOnlyHere);
    heldAtHome = new HeldAtHome(storage, device.enrolment().badge().role(), sync, logs, clock);
    rulesVersion = new RulesVersion(storage, signing, device, clock);
    eraser = new Eraser(storage, followers, device.id(), missingTexts, clock);
    storeWiper = new StoreWiper(storage, device, clock);
    owedDeletions = new OwedDeletions(storage);
    addDuties();
    if (!storage.isHost) duties.add(waiting);
    duties.addAll(List.of(eraser, missingTexts, storeWiper, departures));
    for (OwnEvent own : deliveries.load()) track(own);
  }

  private Readiness guards(Random random) {
    CatchUpState state = standing.state;
    TipPoll poll = new TipPoll(storage, servers, standing, sync.sideChannel().timers, random);
    return new Readiness(
        standing,
        new ForkGuard(state, sync, device.id(), clock, recovery, storage.time, inquiry),
        new CutGuard(storage, backfill, standing, sync, clock, recovery, poll),
        inquiry,
        clock);
  }

  /** Each sees what those before it have signed. */
  private void addDuties() {
    duties.add(backfill);
    KeepSigner signer = new KeepSigner(storage, signing, device, rulesVersion, clock);
    if (storage.isHost) duties.add(new ModerationRetainer(storage, clock, signer));
    if (storage.isHost) duties.add(new LinkReleaser(storage, readiness, sync, clock, signer));
    if (storage.isHost) duties.add(new TalkRestorer(storage, readiness, sync, clock, signer));
    duties.add(rulesVersion);
    if (!storage.isHost) duties.add(new UnfetchedRooms(storage, followers, sync.progress()));
    duties.add(heldAtHome);
    if (!storage.isHost) duties.add(dataAllowance);
    if (carrying != null) duties.add(carrying);
  }

  /** Says, before it starts, that the device has run before: an empty store is then a lost one. */
  public void hasRunBefore() {
    readiness.state.hasRunBefore();
  }

  /**
   * Says, before it starts, that an earlier run has held its sends on this very store, which has
   * not been restored since. Whatever that run learnt of a lost disk is noted in the store.
   */
  public void takesOver() {
    readiness.state.takesOver();
  }

  /** Whether its store may be an old copy, for reasons that a successor would not find in it. */
  public boolean doubtsItsStore() {
    return readiness.state.doubtsStore();
  }

  /** Runs after each commit, before any of its writes is confirmed. */
  public void beforeAnswering(Runnable step) {
    beforeAnswers = step;
  }

  /** Whether it has company, and has had time to hear what it missed while it had none. */
  public boolean isInTouch() {
    return !hasOverslept()
        && (!storage.isHost || companysSilentMillis().orElse(Long.MAX_VALUE) < SILENT_MILLIS_MAX)
        && contactTracker.isEstablished()
        && !sync.progress().homeLag().isComparing();
  }

  public Completeness completeness() {
    return standing.completeness();
  }

  public DebtLedger debts() {
    standing.expire();
    return standing.ledger;
  }

  /** When it last heard its company, by {@link Clock#steadyMillis}. */
  public OptionalLong lastHeardAt() {
    OptionalLong silent = companysSilentMillis();
    return silent.isPresent()
        ? OptionalLong.of(sync.sideChannel().timers.now() - silent.getAsLong())
        : silent;
  }

  /** Phones hold only their own rooms, so they are company only for a venue's one home server. */
  private OptionalLong companysSilentMillis() {
    return servers.silentMillis(!storage.isHome || siblings.areExpected());
  }

  private boolean hasOverslept() {
    return clock.steadyMillis() - OVERSLEPT_MILLIS > dueAt;
  }

  /** See {@link Completeness#isStarting}. */
  public boolean isStarting() {
    return completeness().isStarting();
  }

  /** See {@link Completeness#isFilling}. */
  public boolean isFilling() {
    return completeness().isFilling();
  }

  /**
   * Notes in a store that it comes from a backup, with no order marks. The node that opens it then
   * waits for others, within the usual limit, before it signs.
   */
  public static void noteRestore(Store store) {
    Recovery.noteRestore(store);
  }

  /** Whether the store's last node had yet to get its history back, after a loss or a restore. */
  public static boolean wasRecovering(Store store) {
    return Recovery.isNoted(store);
  }

  public void attach(Link link) {
    sync().attach(link);
    if (link.medium() == Link.Medium.INTERNET) standing.ledger.noteLineToHome();
  }

  /** What a node is taken to run on, until it is told otherwise. */
  public static Power usualPower(Device device) {
    Role role = device.enrolment().badge().role();
    return role == Role.HOME || role == Role.GATEWAY ? Power.MAINS : Power.SCREEN_ON;
  }

  public void setPower(Power power) {
    sync().setPower(power);
  }

  /** Bounds the memory of what waits to be sent, in sum over all peers. */
  public void limitQueuesTo(long bytes) {
    sync.limitQueuesTo(bytes);
  }

  /** Bounds what a phone holds for other people. Call it before the node starts. */
  public void limitCarryingTo(CarryingSpace space) {
    if (carrying != null) carrying.limitTo(space);
  }

  public void listen(Listener listener) {
    readers.add(listener);
  }

  public SideChannel sideChannel() {
    return sync().sideChannel();
  }

  /** Asking for it sets its timers to the present. */
  public Showings showings() {
    sync();
    return showings;
  }

  public Readers readers() {
    return readers;
  }

  public void peerCame(Link link, long peer) {
    sync().peerCame(link, peer);
    standing.home.streamOpened();
    probe.streamOpened();
    if (link.medium() == Link.Medium.INTERNET) lineSharing.streamOpened();
  }

  public void sightedOtherPartition(Link link) {
    sync().sightedOtherPartition(link);
  }

  public void peerLeft(Link link, long peer) {
    sync().peerLeft(link, peer);
  }

  /** Some of the link's frames were dropped, since the node had no time for them. */
  public void missedFrames(Link link) {
    sync().missedFrames(link);
  }

  public void heard(Link link, long peer, byte[] frame) {
    sync().heard(link, peer, frame);
  }

  /** Unlike all else here, any thread may call it. */
  void foresee(Supplier<List<Event>> events) {
    storage.foresee(events);
  }

  /** The events that have been heard, and whose signatures the next {@link #advance} checks. */
  int uncheckedEvents() {
    return sync.arrivalCount();
  }

  /** A device's requests are answered in the order given, within 10 s: see {@link RequestQueue}. */
  public void submit(Request request, Answer answer) {
    backfill.anticipate(request);
    talkNeeds.guestRooms.wantRoom(request.room());
    requests.add(request, new Submission(request, answer, storage, followers, readiness, signing));
  }

  /**
   * As {@link #submit}, for a room's creation and the steps that set it up: see {@link
   * RoomCreation}.
   */
  public void found(Request creation, List<Action> steps, Answer answer) {
    requests.add(
        creation,
        new RoomCreation(
            new Submission(creation, answer, storage, followers, readiness, signing), steps));
  }

  /** As {@link #submit}, for a device that signs elsewhere: see {@link Drafting}. */
  public void draft(Request request, DraftTerms terms, CompletableFuture<Placed> draft) {
    talkNeeds.guestRooms.wantRoom(request.room());
    if (canStore())
      requests.add(request, new Drafting(request, terms, draft, storage, readiness, signing));
    else
      draft.completeExceptionally(
          new Refused(Refused.Reason.STORAGE_FULL, "this device cannot store"));
  }

  /** The user has a client here. A gateway that is far behind fetches her rooms first. */
  public void expectGuest(UserId user) {
    talkNeeds.guestRooms.wantGuest(user);
  }

  /** Those that are given in one turn of the node are stored in one commit. */
  public void upload(Upload upload) {
    chores.add(upload.writeTo(storage, isHome(device), this::canStore));
  }

  /**
   * Takes in an event of which this may be the only copy, such as one that a browser has carried
   * here from a host that was lost. It is passed on as this node's own events are.
   */
  public void adopt(Event event, Consumer<@Nullable Refused> whenDurable) {
    chores.add(imports.asOwn(event, OwnEvent.carried(event.id()), whenDurable));
  }

  /** Takes back an event of this node's own that had not left it, from a backup or an old store. */
  public void restoreUnsent(Event event, Consumer<@Nullable Refused> whenDurable) {
    OwnEvent own = new OwnEvent(event.id(), null, Delivery.ONLY_ON_THIS_DEVICE);
    chores.add(imports.asOwn(event, own, whenDurable));
  }

  /** Takes in an event from outside the mesh, such as a revocation. */
  public void publish(Event event, Consumer<@Nullable Refused> whenDurable) {
    chores.add(imports.publish(event, whenDurable));
  }

  /** As {@link #publish}, for a file that no other node need have read. */
  public void importEvent(Event event, Consumer<@Nullable Refused> whenDurable) {
    chores.add(imports.fromFile(event, whenDurable));
  }

  /** Publishes the enrolment of a key that was made for this store, and has signed nothing yet. */
  public void host(Enrolment enrolment, Consumer<@Nullable Refused> whenDurable) {
    publish(
        enrolment,
        refusal -> {
          if (refusal == null) readiness.born(enrolment.device());
          whenDurable.accept(refusal);
        });
  }

  /** Sets a note from its last value, with no other write in between. */
  public <T> void reviseNote(
      Note<T> note, Function<@Nullable T, T> change, Consumer<@Nullable Refused> whenDurable) {
    writeNote(() -> note.write(storage.store, change.apply(note.read(this))), whenDurable);
  }

  /** A note's codec and its change are the caller's code, whose fault refuses only this write. */
  private void writeNote(Runnable write, Consumer<@Nullable Refused> whenDurable) {
    UnsignedWrite.Work guarded =
        () -> {
          if (!readers.run(write))
            throw new Refused(Refused.Reason.STORAGE_FAILED, "the note could not be made");
        };
    chores.add(new UnsignedWrite(guarded, whenDurable));
  }

  /** Begins or ends a user's following of a public room, which need not be held yet. */
  public void follow(
      UserId user, EventId room, boolean follows, Consumer<@Nullable Refused> whenDurable) {

    chores.add(new UnsignedWrite(() -> followers.set(user, room, follows), whenDurable));
  }

  /** Sets or removes a note. */
  public <T> void putNote(
      Note<T> note, @Nullable T value, Consumer<@Nullable Refused> whenDurable) {
    writeNote(() -> note.write(storage.store, value), whenDurable);
  }

  /** Does what is due. Returns the {@link Clock#steadyMillis} by which it must be called again. */
  public long advance() {
    sync();
    standing.expire();
    long wokeAt = clock.steadyMillis();
    if (hasOverslept()) noteFreeze();
    if (disk.failsAgain()) storage.store.withReserve(() -> commit(List.of(), this::eraseWhileFull));
    if (canStore() && storeWiper.dueAt() <= wokeAt) commit(List.of(), storeWiper::runIfDue);
    List<Write> writes = takeWrites();
    commit(writes, () -> write(writes));
    long logsDueAt = logs.advance();
    if (storage.isHome) standing.home.tell(standing::notice);
    dueAt = Math.min(Math.min(sync().advance(), siblings.advance()), nextOwnDeadline());
    dueAt = Math.min(dueAt, logsDueAt);
    contactTracker.review();
    if (recovery.isUnderway())
      dueAt = Math.min(dueAt, clock.steadyMillis() + RECOVERY_REVIEW_MILLIS);
    // Last, since the next turn cannot tell of a freeze from a time that was set after it.
    if (clock.steadyMillis() - wokeAt > OVERSLEPT_MILLIS) {
      noteFreeze();
      dueAt = Math.min(dueAt, clock.steadyMillis());
    }
    standing.expire();
    return dueAt;
  }

  private void noteFreeze() {
    readiness.overslept();
    logs.overslept();
    contactTracker.lose();
  }

  /** Run it straight after {@link #advance}. */
  ScrubSchedule scrubSchedule(long nowMillis) {
    return new ScrubSchedule(storage.store, usualPower(device) == Power.MAINS, nowMillis);
  }

  private List<Write> takeWrites() {
    List<Write> writes = new ArrayList<>(chores);
    chores.clear();
    writes.addAll(requests.take());
    return writes;
  }

  /** If the group fails, these writes are refused. */
  private void commit(List<Write> writes, Runnable work) {
    long beganAt = clock.steadyMillis();
    Group committed;
    try {
      work.run();
      committed = storage.commit();
    } catch (StorageException failure) {
      fail(failure, writes);
      return;
    }
    // A failure of the store from here on stops the node: what is durable must not be refused.
    announce(committed, clock.steadyMillis() - beganAt);
  }

  private void eraseWhileFull() {
    storeWiper.runIfDue();
    storeWiper.write(false);
    owedDeletions.writeWhileFull();
    eraser.writeWhileFull();
    // No duty is shown these events again.
    if (!storage.group().stored.isEmpty())
      for (BackgroundWriter duty : duties) if (!duty.equals(eraser)) duty.write(false);
  }

  private void write(List<Write> writes) {
    Group group = storage.group();
    List<Arrival> arrivals = sync.takeArrivals();
    for (Arrival arrival : arrivals) storeWiper.hear(arrival.event());
    owedDeletions.hear(arrivals, canStore());
    for (Write write : writes) storeWiper.hear(write.incoming());
    List<Receipted> receipts = new ArrayList<>(sync.takeReceipts());
    List<Receipted> byServers = sync.takeServerReceipts();
    receipts.addAll(byServers);
    receipts.forEach(heldAtHome::take);
    deliveries.remember(receipts);
    if (carrying != null) byServers.forEach(carrying::take);
    if (canStore()) {
      if (carrying != null) carrying.evictIfDue();
      // Before all else, so that a salvage can tell from the first row whose store this is.
      if (!enrolled) storage.add(new Arrival(device.enrolment(), null, false, false, 0));
      group.answers.add(() -> enrolled = true);
      deliveries.storeWhatLeftWhileFull();
      storage.expect(arrivals, writes);
      storage.history().placeBacklog();
      for (Arrival arrival : arrivals) {
        if (storage.add(arrival) == Admission.STORED) deliveries.takeIfHomeReceipt(arrival.event());
      }
    }
    deliveries.take(receipts, canStore());
    for (Write write : writes) {
      try {
        if (siblings.state() == Siblings.State.CLOSED)
          throw new Refused(Refused.Reason.CATCHING_UP, "this server is about to stop");
        Event incoming = write.incoming();
        // A repeat writes nothing, and must be confirmed.
        if (incoming == null || !storage.store.events().holds(incoming.id()))
          disk.refuseIfResting();
        group.answers.add(write.apply(group));
      } catch (Refused refusal) {
        // A full disk cannot catch up, so "try again" would hide it. This fails if it still is.
        if (refusal.reason() == Refused.Reason.CATCHING_UP && !canStore()) disk.write();
        group.answers.add(() -> write.refuse(refusal));
      }
    }
    if (canStore())
      for (BackgroundWriter backgroundWriter : duties)
        backgroundWriter.write(!readiness.state.isHolding());
    else if (!group.stored.isEmpty()) eraser.takeOrders();
    if (canStore()) recovery.write(storage, device.id());
    if (canStore()) homeCount.write(storage);
    if (canStore()) cargoNote.write(storage);
    if (canStore()) readiness.write();
    if (canStore()) logs.write();
    deliveries.takeEarlyReceipts();
  }

  private void announce(Group group, long tookMillis) {
    sync.evicted(group.evicted);
    // First, since an orphan's enrolment may be later in the same group.
    group.orphans.forEach(sync::orphaned);
    sync.stored(group.stored);
    if (!storage.isHost && followers.takeChange(device.user(), group)) sync.ownRoomsChanged();
    group.erased.forEach(sync::replaced);
    for (Placed whole : group.filledIn) sync.replaced(whole.id());
    group.refused.forEach(sync::refused);
    group.doubtedStubs.forEach(sync::askAnotherFor);
    if (group.overdrawn) sync.overdrawn();
    else group.retained.forEach(sync::retained);
    for (Placed placed : group.placed) sync.placed(placed);
    group.deliveries.forEach(this::track);
    heldAtHome.note(group);
    if (carrying != null) carrying.note(group);
    logs.note(group);
    inquiry.note(group);
    readiness.note(group);
    talkNeeds.note(group);
    lineSharing.note(group);
    readers.run(beforeAnswers);
    group.answers.forEach(readers::run);
    readers.announce(group, tookMillis);
  }

  /** What came from others is simply dropped: it was not acknowledged, and will be found again. */
  private void fail(StorageException failure, List<Write> writes) {
    if (failure.isFatal()) throw failure;
    storage.abandon();
    duties.forEach(BackgroundWriter::reload);
    Refused refusal = disk.noteFailure(failure);
    for (Write write : writes) readers.run(() -> write.refuse(refusal));
  }

  private boolean canStore() {
    return disk.canStore();
  }

  private long nextOwnDeadline() {
    if (!chores.isEmpty() || (canStore() && storage.history().hasBacklog()))
      return clock.steadyMillis();
    long signingDueAt = requests.dueAt();
    if (canStore())
      for (BackgroundWriter backgroundWriter : duties)
        signingDueAt = Math.min(signingDueAt, backgroundWriter.dueAt());
    return Math.min(disk.dueAt(), Math.max(signingDueAt, sync.holdsSendsUntil()));
  }

  /** Whether this is a phone that lacks events of other people's rooms on purpose. */
  public boolean isPartial() {
    return !storage.isHost && sync.progress().isPartial();
  }

  private void track(OwnEvent own) {
    deliveries.note(own);
    if (own.delivery() == Delivery.ONLY_ON_THIS_DEVICE) sync.seekCustody(own.id());
    else sync.hasLeft(own.id());
    if (own.delivery() != Delivery.REACHED_HOME && !storage.isHome)
      sync.awaitHomeReceipt(own.id(), false);
  }

  private Sync sync() {
    return sync.at(clock.steadyMillis());
  }

  public Device device() {
    return device;
  }

  /** Opens a room for good: listeners hear of its changes from now on. Do not keep the view. */
  public @Nullable Room room(EventId id) {
    return storage.open(id);
  }

  /** For reading only. Do not keep it: it is replaced after a failed write. */
  public History history() {
    return storage.history();
  }

  public Searches searches() {
    return searches;
  }

  public Followers followers() {
    return followers;
  }

  /** Null at a server, whose line has no cap. */
  public @Nullable DataAllowance dataAllowance() {
    return storage.isHost ? null : dataAllowance;
  }

  public Eraser eraser() {
    return eraser;
  }

  public StoreWiper ending() {
    return storeWiper;
  }

  public Backfill backfill() {
    return backfill;
  }

  public Siblings siblings() {
    return siblings;
  }

  public ArrivalOrder arrivals() {
    return storage.store.events();
  }

  /** Null if the event was not made on this node, or its disk has been lost since. */
  public @Nullable OwnEvent own(EventId id) {
    OwnEvent own = storage.own(id);
    return own == null || own.isCarried() ? null : readers.shown(own);
  }

  /** Whether a request with this transaction has made an event already. */
  public boolean hasConfirmed(String transaction) {
    return storage.store.ownByTransaction(transaction) != null;
  }

  @Override
  public @Nullable String note(String key) {
    return storage.store.note(key);
  }

  /** How many items of frames have been skipped since the start, being of a later version. */
  public long unknownItems() {
    return sync().outlook().unknownItems();
  }

  public Status status() {
    boolean online = isHome(device) || probe.hasStream();
    boolean catchingUp = history().end() == null && readiness.isCatchingUp();
    return new Status(
        device.enrolment().badge().role(),
        sync.neighbourCount(),
        sync.outlook().hasGateway() || siblings.haveGateway(),
        online,
        sync.outlook().hasNeighbourOnline(),
        catchingUp,
        completeness().missing(),
        !canStore(),
        sync.heldCount(),
        rulesVersion.needsUpgrade());
  }

  /** At a home server, also those that are at the others. */
  public Set<UserId> gatewaysNear() {
    Set<UserId> gateways = siblings.gateways();
    gateways.addAll(sync().outlook().gateways());
    return gateways;
  }

  /** Whether other nodes have borne out the time by which it orders events. */
  public boolean isTimeConfirmed() {
    return storage.time.isConfirmed();
  }

  /** The nodes of a release from before this protocol that were lately heard, and refused. */
  public Set<DeviceId> outdatedNeighbours() {
    return sync().outlook().outdated();
  }

  public int neighboursOn(Link link) {
    return sync().neighbourCount(link);
  }

  public UndeliveredCounts underway() {
    return deliveries.underway();
  }

  /**
   * Whether the event came in at this node, and is not known to be at home and on a second node.
   */
  public boolean isUnderway(EventId id) {
    return deliveries.isUnderway(id);
  }

  /**
   * Whether the home server is known to hold the event with all its needs.
   *
   * @param looksAhead whether to look for a receipt for the later events of its chain too
   */
  public boolean isAtHome(Placed placed, boolean looksAhead) {
    return isHome(device) || heldAtHome.includes(placed, looksAhead);
  }

  /** The arrival number up to which a home server is noted to hold everything. */
  public long notedAtHome() {
    return heldAtHome.noted();
  }

  /** As {@link #isAtHome}, for a mark, which must not go back after a restart. */
  public boolean hasReachedHome(Placed placed) {
    return isHome(device) || heldAtHome.includesForGood(placed);
  }

  /** The time that the venue's nodes agree on, even if this machine's clock is wrong. */
  public long venueMillis() {
    return storage.time.venueMillis();
  }

  /** The time in the order for an event that this node drafts now. */
  public long orderTime(EventId room) {
    return storage.time.roomMillis(room);
  }

  /** Own messages that no other node is known to hold. Joins, reactions and so on do not count. */
  public int messagesOnlyHere() {
    return deliveries.messagesOnlyHere().size();
  }

  /** Those messages, in no order. */
  public List<Placed> listMessagesOnlyHere() {
    return deliveries.messagesOnlyHere();
  }

  private static boolean isHome(Device device) {
    return device.enrolment().badge().role() == Role.HOME;
  }
}
