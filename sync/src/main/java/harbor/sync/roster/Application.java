package harbor.sync.roster;

import harbor.room.event.Event;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.Priority;
import harbor.sync.parcel.FecBlock;
import harbor.sync.time.Timers;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets a leaf onto the roster: it gives its parent its enrolment, unless a server has heard it. */
final class Application {
  private static final int TRIES_MAX = 3;
  private static final int APPLICANTS_PER_SECOND = 24;

  /** Time for a server's blocks to come round. */
  private static final long SERVER_MILLIS = 25_000;

  private final Lane lane;
  private final SyncContext context;
  private final Timers timers;
  private final Blocks blocks;
  private final Supplier<@Nullable Neighbour> hub;
  private final Timers.Alarm turn;
  private long serverHeardAt = Timers.LONG_AGO;
  private long sentAt = Timers.LONG_AGO;
  private int tries;

  Application(Lane lane, SyncContext context, Blocks blocks, Supplier<@Nullable Neighbour> hub) {
    this.lane = lane;
    this.context = context;
    this.timers = context.timers;
    this.blocks = blocks;
    this.hub = hub;
    this.turn = timers.alarm(this::takeTurn);
  }

  /** For another crowd than the last. */
  void restart() {
    serverHeardAt = Timers.LONG_AGO;
    tries = 0;
  }

  void noteServer() {
    if (serverHeardAt == Timers.LONG_AGO) serverHeardAt = timers.now();
  }

  /**
   * @param isInvited its parent has just sent a list
   * @param others about so many apply at the same time
   */
  void review(boolean isInvited, int others) {
    boolean mayBeListed =
        timers.since(serverHeardAt) < SERVER_MILLIS
            || (context.roster.isAwaited() && (tries > 0 || serverHeardAt != Timers.LONG_AGO));
    // In a rush its talk has brought its enrolment.
    if (isListed() || mayBeListed || lane.rush.mayFillTheChannel()) turn.cancel();
    else if (isInvited
        && !turn.isSet()
        && tries < TRIES_MAX
        && timers.since(sentAt) > 6L * lane.bulkRoundTripMillis())
      turn.after(context.random.nextInt(1_000 + 1_000 * others / APPLICANTS_PER_SECOND));
  }

  /** Nobody should have to ask who has spoken. */
  void beforeOwnTalk() {
    if (!isListed() && tries == 0) lane.ownTalk.add(this::send);
  }

  private boolean isListed() {
    return blocks.lists(context.device.enrolment());
  }

  private void takeTurn() {
    if (!lane.holdsBack(turn)) send();
  }

  /** The enrolment goes as a block of its own, with one spare share, and is never asked for. */
  private void send() {
    Neighbour parent = hub.get();
    if (parent == null || lane.isSpeaker() || timers.since(sentAt) < lane.roundTripMillis()) return;
    tries++;
    sentAt = timers.now();
    List<Event> own = List.of(context.device.enrolment());
    FecBlock code = RosterBlock.encode(own, lane);
    int label = RosterBlock.labelOf(own, code);
    for (int index = 0; index <= code.size(); index++) {
      lane.send(Priority.LIVE, new Item.RosterShare(label, index, code.share(index)));
      lane.send(Priority.LIVE, new Item.RosterRequest(parent.device, List.of()));
    }
  }
}
