package harbor.sync.roster;

import static java.util.stream.Collectors.toList;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.held.NameTopics;
import harbor.sync.held.RosterState;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a crowd of strangers each other's enrolments before they speak. In a rush each unknown
 * author would cost a round trip, and more air than her message. Hubs list the {@link RosterBlock}s
 * that they hold, and take over each other's. Nobody asks for an enrolment by name.
 *
 * <p>{@code CrowdOfStrangersTest} and {@code keynote-hall} need it: see journal/a-coded-roster.md.
 */
public final class Roster {
  /** What the roster needs of the rest of this node. */
  public interface Host {
    /** The hub to turn to, if another node is one. */
    @Nullable Neighbour hub();

    boolean isFaint(Neighbour neighbour);

    /** Takes what may be an event, and returns it if it is one. */
    @Nullable Event take(byte[] bytes, Neighbour from);

    /** The {@link Roster#backlog} has shares to send. */
    void drain();
  }

  /** About 1,000 enrolments. A wider floor's further blocks are left out. */
  private static final int SHARES_MAX = 1_200;

  private static final long REVIEW_MILLIS = 1_000;

  /** A hub whose leaf has lacked most of a block airs further ones unasked for so long. */
  private static final long SUPPLY_MILLIS = 60_000;

  private static final int LIST_COPIES = 2;

  private final Lane lane;
  private final SyncContext context;
  private final Timers timers;
  private final RosterState state;
  private final Host host;
  private final Strangers strangers;
  private final Blocks blocks;
  private final BlockReceiver receiver;
  private final BlockSender sender;
  private final BlockCutter cutter;
  private final Application application;
  private final Timers.Alarm review;
  private final Timers.Alarm enquire;

  /** Complete, but their signatures have yet to be checked. */
  private final List<RosterBlock> unchecked = new ArrayList<>(0);

  private long enquiredAt = Timers.LONG_AGO;
  private long listHeardAt = Timers.LONG_AGO;
  private long requestedAt = Timers.LONG_AGO;
  private long listedAt = Timers.LONG_AGO;
  private long leafAt;
  private int enquiries;
  private int listsOwed;

  public Roster(Lane lane, SyncContext context, Host host) {
    this.lane = lane;
    this.context = context;
    this.timers = context.timers;
    this.state = context.roster;
    this.host = host;
    this.strangers = new Strangers(lane, context);
    this.blocks = new Blocks(context);
    this.receiver = new BlockReceiver(lane, context);
    this.sender = new BlockSender(lane, context, blocks);
    this.cutter = new BlockCutter(lane, context, blocks);
    this.application = new Application(lane, context, blocks, host::hub);
    this.review = timers.alarm(this::review);
    this.enquire = timers.alarm(this::enquire);
  }

  public Lane.Backlog backlog() {
    return sender;
  }

  /** What must go into a parcel with an author's talk, if the roster has left her out. */
  public List<Event> introduce(DeviceId author) {
    if (blocks.count() == 0) return List.of();
    return context.enrolments(author).stream()
        .limit(1)
        .map(Event.class::cast)
        .filter(each -> !blocks.lists(each))
        .filter(
            each -> !lane.hintLog.wasParcelledWithin(RosterState.DEMAND_MILLIS, each.id().hint()))
        .collect(toList());
  }

  public void beforeOwnTalk() {
    if (state.isInDemand() && lane.isAmongStrangers()) application.beforeOwnTalk();
  }

  public void heard(Item item, Neighbour from) {
    if (lane.isHurried()) return;
    if (from.frameCount() <= 2) meet(from);
    if (lane.isSlow() || !context.power().listens() || !context.canStore()) return;
    if (item instanceof Item.RosterShare share) heard(share, from);
    else if (item instanceof Item.RosterList list) heard(list, from);
    else if (item instanceof Item.RosterRequest request) heard(request, from);
    else if (item instanceof Item.Get get && isForManyEnrolments(get)) noteDemand();
    else return;
    review.within(REVIEW_MILLIS);
  }

  private void meet(Neighbour neighbour) {
    if (neighbour.frameCount() == 1) strangers.meet(neighbour);
    if (neighbour.frameCount() == 1 && blocks.count() > 0 && lane.isSpeaker()) {
      // It must hear this before the digest that its first beacon calls for.
      listsOwed = LIST_COPIES;
      list();
    }
    if (listsOwed > 0 || strangers.areMany()) review.within(REVIEW_MILLIS);
  }

  /** In a crowd that gathers slowly, each newcomer sweeps the server before it has heard anyone. */
  private boolean isForManyEnrolments(Item.Get get) {
    return context.isServer
        && lane.isSpeaker()
        && lane.neighbourTable.size() >= Strangers.MANY
        && context.self().equals(get.to())
        && get.hints().size() >= Strangers.MANY
        && get.hints().subList(0, Strangers.MANY).stream()
            .allMatch(hint -> context.withHint(hint).stream().anyMatch(NameTopics::isPersonal));
  }

  private void noteDemand() {
    if (!state.isInDemand()) {
      application.restart();
      enquiries = 0;
    }
    state.noteDemand();
  }

  private void heard(Item.RosterShare share, Neighbour from) {
    receiver.noteSending(from);
    if (blocks.knows(share.block())) return;
    List<Event> events = new ArrayList<>();
    for (byte[] bytes : receiver.heard(share)) {
      Event event = host.take(bytes, from);
      if (event != null) events.add(event);
    }
    if (events.isEmpty()) return;
    blocks.noteKnown(share.block());
    // A leaf sends only its own enrolment, which its hub will put on a larger block.
    if (from.isSpeaker() && events.stream().allMatch(RosterBlock::mayHold))
      unchecked.add(RosterBlock.of(share.block(), events, timers.now()));
  }

  private void heard(Item.RosterList list, Neighbour from) {
    boolean isParents = !lane.isSpeaker() && from.equals(host.hub());
    boolean goesOn = isParents && blocks.count() > 0 && (state.isInDemand() || lane.isInACrowd());
    if (strangers.areMany() || (!list.blocks().isEmpty() && (goesOn || strangers.mayBeMany())))
      noteDemand();
    if (isParents) listHeardAt = timers.now();
    if (list.unasked()) application.noteServer();
    if (!state.isInDemand()) return;
    if (isParents || (lane.isSpeaker() && !host.isFaint(from) && blocks.shareCount() < SHARES_MAX))
      for (int label : list.blocks())
        if (!blocks.knows(label)) receiver.want(label, from, isParents);
    publishState();
  }

  private void heard(Item.RosterRequest request, Neighbour from) {
    boolean isOwn = context.self().equals(request.to());
    boolean isEnquiry = request.to() == null;
    if (isEnquiry) {
      enquire.cancel();
      enquiredAt = timers.now();
    }
    if (!isOwn) receiver.overheard(request);
    if (!lane.isSpeaker() || !(isOwn || isEnquiry) || (blocks.count() == 0 && !lane.isInACrowd()))
      return;
    noteDemand();
    listsOwed = Math.max(listsOwed, isEnquiry ? LIST_COPIES : 1);
    if (isOwn && request.lacks().isEmpty()) cutter.noteApplicant(from.device);
    for (Item.BlockLack lack : request.lacks()) {
      RosterBlock block = blocks.withLabel(lack.block());
      if (block == null) continue;
      sender.order(block, lack.count());
      if (!from.isSpeaker() && lack.count() > RosterBlock.SIZE_MAX / 2) requestedAt = timers.now();
    }
    if (!sender.isEmpty()) host.drain();
  }

  private void review() {
    strangers.review();
    if (strangers.areMany()) noteDemand();
    blocks.dropOld();
    for (RosterBlock block : List.copyOf(unchecked)) {
      boolean isHeld = block.ids().stream().allMatch(context.holdings::holds);
      if (isHeld) add(block, timers.since(requestedAt) < SUPPLY_MILLIS);
      if (isHeld || timers.since(block.atMillis()) > 5 * REVIEW_MILLIS) unchecked.remove(block);
    }
    receiver.review();
    sender.review();
    publishState();
    if (lane.isSpeaker()) reviewAsHub();
    else reviewAsLeaf();
    if (state.isInDemand() || listsOwed > 0 || !receiver.isEmpty() || !unchecked.isEmpty())
      review.after(REVIEW_MILLIS);
  }

  /**
   * @param isLacked some of a hub's leaves will surely ask for all of it
   */
  private void add(RosterBlock block, boolean isLacked) {
    int news = blocks.add(block);
    sender.earn(news);
    if (news == 0 || !lane.isSpeaker()) return;
    listsOwed = LIST_COPIES;
    if (isLacked) sender.order(block, RosterBlock.sizeOf(block.label()));
  }

  private void publishState() {
    boolean isWaiting = receiver.isWaiting();
    // The crowd's rules must also bind the few who happen to know everyone.
    if (strangers.areMany() || (state.isInDemand() && (isWaiting || blocks.count() > 0)))
      lane.noteStrangers();
    state.setAwaited(isWaiting);
    lane.setGathering(strangers.isNodeNew() && (strangers.areMany() || isWaiting));
  }

  private void reviewAsLeaf() {
    sender.dropAll();
    leafAt = timers.now();
    listsOwed = 0;
    if (!state.isInDemand() || host.hub() == null) return;
    boolean isInvited = timers.since(listHeardAt) < 3L * lane.bulkRoundTripMillis();
    application.review(isInvited, strangers.count());
    enquireInTurn();
  }

  private void reviewAsHub() {
    if (blocks.count() == 0) enquireInTurn();
    // Most who take office together give it up again at once.
    if (!context.isServer && timers.since(leafAt) < lane.roundTripMillis()) return;
    // A crowd that is switching on fills a narrow channel, and the hub's pace would not recover.
    if (state.isInDemand() && !strangers.areStillSwitchingOn())
      for (RosterBlock block : cutter.cut()) add(block, true);
    // Leaves change their parents, and hubs meet, but ever more rarely.
    long gap = Math.max(2L * lane.bulkRoundTripMillis(), state.millisSinceDemand() / 3);
    if (state.isInDemand() && timers.since(listedAt) > gap) listsOwed = 1;
    if (listsOwed > 0) list();
    if (!sender.isEmpty()) host.drain();
  }

  /** A server knows everyone, and learns only by this that others do not. */
  private void enquireInTurn() {
    if (enquire.isSet() || receiver.isWaiting() || !strangers.areMany()) return;
    long gap = (long) lane.bulkRoundTripMillis() << (1 + Math.min(enquiries, 6));
    if (timers.since(Math.max(enquiredAt, listHeardAt)) > gap)
      enquire.after(lane.isSpeaker() ? 0 : lane.turnMillis());
  }

  private void enquire() {
    if (lane.holdsBack(enquire)) return;
    enquiries++;
    enquiredAt = timers.now();
    lane.send(Priority.CONTROL, new Item.RosterRequest(null, List.of()));
  }

  private void list() {
    if (timers.since(listedAt) < lane.roundTripMillis() / 2) return;
    listsOwed--;
    listedAt = timers.now();
    List<Integer> labels = blocks.labels().stream().limit((lane.room() - 2) / 4).collect(toList());
    lane.send(Priority.CONTROL, new Item.RosterList(labels, context.isServer));
  }
}
