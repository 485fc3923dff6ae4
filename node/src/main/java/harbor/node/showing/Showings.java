package harbor.node.showing;

import harbor.node.commit.StoredHistory;
import harbor.node.commit.Write;
import harbor.node.cut.TipChannel;
import harbor.node.replication.SealedChannel;
import harbor.node.showing.ShowingMessage.Counted;
import harbor.node.showing.ShowingMessage.Question;
import harbor.node.showing.ShowingMessage.Reply;
import harbor.node.showing.ShowingMessage.Shown;
import harbor.node.showing.ShowingMessage.Subject;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.custody.PairwiseMac;
import harbor.sync.lane.Neighbour;
import harbor.sync.link.Link;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far an urgent announcement has come. Pages and phones each tell one server that they have
 * shown it, and the servers are asked for their tallies while an organiser looks. None of it is an
 * event, and none crosses Bluetooth. On the node's thread. See docs/client-api.md.
 */
public final class Showings {
  private static final String PURPOSE = "showings";

  /** A whole hall shows it at once. */
  private static final int SPREAD_MILLIS = 3_000;

  private static final int RETRY_MILLIS_MAX = 120_000;

  /** From the least that is known to the most. */
  public enum State {
    SILENT,
    LACKS,
    HOLDS
  }

  public record Tally(UserId server, String name, State state, int pages, int phones) {}

  private final Device own;
  private final StoredHistory storage;
  private final TipChannel servers;
  private final SealedChannel channel;
  private final ShowingCounts counts;
  private final ShowingPoll poll;
  private final Timers.Alarm telling;
  private final Random random;
  private Supplier<Map<UserId, String>> roll = Map::of;
  private int retryMillis = SPREAD_MILLIS;

  /** It may have counted this phone though its answer was lost, so it is told again. */
  private @Nullable DeviceId lastTold;

  public Showings(
      StoredHistory storage,
      Device device,
      SideChannel side,
      TipChannel servers,
      Consumer<Write> chores,
      Random random) {
    this.own = device;
    this.storage = storage;
    this.servers = servers;
    this.random = random;
    this.channel =
        new SealedChannel(
            storage,
            device.id(),
            new PairwiseMac(device),
            side,
            SideChannel.Topic.SHOWINGS,
            PURPOSE);
    this.counts = new ShowingCounts(storage.store, chores);
    this.poll = new ShowingPoll(new PollHost(), device.user(), side.timers, random);
    this.telling = side.timers.alarm(this::tellAServer);
    if (!storage.isHost && !untold().isEmpty()) telling.after(SPREAD_MILLIS);
    channel.receiveWith((body, from) -> heard(ShowingMessage.decode(body), from));
  }

  /** The names of the venue's gateways and home servers. */
  public void listGatewaysBy(Supplier<Map<UserId, String>> roll) {
    this.roll = roll;
  }

  /** Whether that is an event that has raised or corrected one. Only an organiser's counts. */
  public boolean isUrgentPin(EventId id) {
    History history = storage.history();
    Placed placed = history.placed(id);
    if (placed == null || placed.kind() != Kind.SETTING) return false;
    Body.Setting setting = (Body.Setting) placed.roomEvent().body();
    return setting.key().startsWith("pin.")
        && setting.speaksForVenue()
        && !history.isByAttendee(placed)
        && history.verdict(placed).isAccepted();
  }

  /**
   * Whether that is such a pin, or an edit of a message that one names. Counts are kept by these.
   */
  public boolean isUrgentEdition(EventId id) {
    History history = storage.history();
    Placed edit = history.placed(id);
    if (edit == null || edit.kind() != Kind.EDIT) return isUrgentPin(id);
    Room room = history.room(edit.room());
    if (room == null || !history.verdict(edit).isAccepted()) return false;
    for (Placed write : room.writesUnder("pin.")) {
      Body.Setting pin = (Body.Setting) write.roomEvent().body();
      boolean namesIt = (pin.key() + pin.value()).contains(String.valueOf(edit.target()));
      if (namesIt && isUrgentPin(write.id())) return true;
    }
    return false;
  }

  /** A page of this server has shown it, or this phone has, in its app or as a notification. */
  public void noteShown(EventId pin, DeviceId on, Consumer<@Nullable Refused> whenDurable) {
    if (storage.isHost) {
      counts.change(pin, count -> count.pages += count.counted.add(on) ? 1 : 0, whenDurable);
      return;
    }
    counts.change(pin, count -> count.pages = 1, whenDurable);
    retryMillis = SPREAD_MILLIS;
    telling.within(random.nextInt(SPREAD_MILLIS));
  }

  /**
   * Asks the servers anew, and returns what they have said so far.
   *
   * @param edition the pin, or the edit if that is later: what is counted
   * @param wording the event that has the words: the message, or its edit
   */
  public List<Tally> ask(EventId edition, EventId pin, EventId wording) {
    return poll.ask(new Subject(edition, pin, wording));
  }

  private List<EventId> untold() {
    List<EventId> untold = new ArrayList<>();
    for (Map.Entry<EventId, ShowingCounts.Count> each : counts.all().entrySet())
      if (each.getValue().phones == 0) untold.add(each.getKey());
    return untold;
  }

  private void tellAServer() {
    List<EventId> untold = untold();
    if (untold.isEmpty()) return;
    boolean isLastGone = retryMillis == RETRY_MILLIS_MAX;
    telling.after(retryMillis + random.nextInt(SPREAD_MILLIS));
    retryMillis = Math.min(RETRY_MILLIS_MAX, 2 * retryMillis);
    serversNear().stream()
        .min(
            Comparator.comparing((Neighbour each) -> isLastGone || !each.device.equals(lastTold))
                .thenComparing(each -> each.lane.isStream())
                .thenComparingLong(Neighbour::silentMillis))
        .ifPresent(
            server -> {
              lastTold = server.device;
              for (EventId pin : untold) send(new Shown(pin), server);
            });
  }

  private void heard(ShowingMessage message, Neighbour from) {
    if (isOnBluetooth(from)) return;
    boolean isFromServer = servers.isServer(from.device);
    if (message instanceof Reply reply && isFromServer) poll.heard(reply);
    else if (storage.isHost) serve(message, from, isFromServer);
    else if (message instanceof Counted counted
        && isFromServer
        && counts.of(counted.pin()).pages > 0)
      counts.change(counted.pin(), count -> count.phones = 1, refusal -> {});
  }

  private void serve(ShowingMessage message, Neighbour from, boolean isFromServer) {
    if (message instanceof Question question) {
      if (isFromServer || channel.hasRole(from.device, Role.ORGANISER))
        poll.heard(question, from, !isFromServer);
    } else if (message instanceof Shown shown && isUrgentEdition(shown.pin())) {
      counts.change(
          shown.pin(),
          count -> count.phones += count.counted.add(from.device) ? 1 : 0,
          refusal -> {
            if (refusal == null) send(new Counted(shown.pin()), from);
          });
    }
  }

  private static boolean isOnBluetooth(Neighbour neighbour) {
    return neighbour.lane.link.medium() == Link.Medium.BLUETOOTH;
  }

  private List<Neighbour> serversNear() {
    return servers.serversNear().values().stream()
        .flatMap(
            ways ->
                ways.stream()
                    .filter(each -> !isOnBluetooth(each))
                    .sorted(Comparator.comparingLong(Neighbour::silentMillis))
                    .limit(1))
        .collect(Collectors.toList());
  }

  private void send(ShowingMessage message, Neighbour to) {
    channel.send(message.encode(), to);
  }

  private final class PollHost implements ShowingPoll.Host {
    @Override
    public List<Neighbour> serversNear() {
      return Showings.this.serversNear();
    }

    @Override
    public void send(ShowingMessage message, Neighbour to) {
      Showings.this.send(message, to);
    }

    @Override
    public List<Tally> tallies(Subject subject, boolean withRoll) {
      List<Tally> all = new ArrayList<>();
      if (!storage.isHost) return all;
      if (withRoll)
        roll.get().forEach((user, name) -> all.add(new Tally(user, name, State.SILENT, 0, 0)));
      boolean holds =
          isUrgentPin(subject.pin()) && storage.history().placed(subject.wording()) != null;
      ShowingCounts.Count count = counts.of(subject.edition());
      all.add(
          new Tally(
              own.user(),
              own.enrolment().badge().name(),
              holds ? State.HOLDS : State.LACKS,
              count.pages,
              count.phones));
      return all;
    }
  }
}
