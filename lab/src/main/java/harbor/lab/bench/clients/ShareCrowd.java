package harbor.lab.bench.clients;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.lab.bench.clients.ShareRecord.RoomHistory;
import harbor.lab.bench.clients.Timetable.Deed;
import harbor.lab.bench.clients.VenuePlan.Place;
import harbor.lab.json.Fields;
import harbor.matrix.view.Ids;
import harbor.node.link.internet.HomeDialler;
import harbor.room.identity.PrintedBadge;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Plays one share's part of a {@link Timetable}, and records what its people see. */
final class ShareCrowd implements AutoCloseable {
  /** What its people are, in its output, once they have all arrived. */
  static final String ARRIVED = "reading";

  static final String BACKUPS = "backups";

  /** A page would ask every gateway, and take the first that answers. */
  private static final int HOSTS_MAX = 3;

  private static final int PATIENCE_SECONDS = 180;
  private static final int DRAIN_SECONDS = 60;
  private static final int OPENING_SECONDS = 600;
  private static final int MEMBERS_SECONDS = 300;

  /** A stage's figures, with its talk apart by where that came from. */
  private record Stage(Tally tally) {
    Latencies timesOf(String what) {
      return tally.timesOf(what);
    }

    ShareRecord.Figures figures() {
      Map<String, Map<Integer, Long>> histograms = new TreeMap<>();
      tally.times.forEach((what, each) -> histograms.put(what, each.histogram()));
      histograms.put("confirmations", tally.confirmations.histogram());
      histograms.put("the generators' lateness", tally.lateness.histogram());
      Map<String, Integer> counts = new TreeMap<>(tally.failures);
      counts.put("moves", tally.moves.intValue());
      return new ShareRecord.Figures(histograms, counts);
    }
  }

  private final VenueBenchmark venue;
  private final int index;
  private final Place place;
  private final Timetable timetable;
  private final List<InetSocketAddress> nodes;
  private final @Nullable SslContext tls;
  private final @Nullable InetAddress from;
  private final PrintWriter out;
  private final Ledger ledger = new Ledger();
  private final List<Stage> stages = new ArrayList<>();
  private final Map<Integer, Guest> guests = new TreeMap<>();
  private final Map<Guest, GuestBrowser> browsers = new HashMap<>();
  private final Set<Guest> sleepers = new HashSet<>();
  private final List<String> backup;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Runtime.getRuntime().availableProcessors(), NioIoHandler.newFactory());
  private volatile Tally tally = new Tally();

  ShareCrowd(VenueBenchmark venue, int index, List<String> backup, PrintWriter out)
      throws IOException {
    VenuePlan.Share share = venue.plan.shares().get(index);
    this.venue = venue;
    this.index = index;
    this.backup = backup;
    this.out = out;
    place = share.at();
    nodes = venue.plan.nodesOf(share);
    tls = place == Place.PHONE ? null : venue.premises.trust();
    from = share.from() == null ? null : InetAddress.getAllByName(share.from())[0];
    timetable = new Timetable(venue.plan, venue.premises);
    venue.plan.stages().forEach(each -> stages.add(new Stage(new Tally())));

    int first = venue.plan.firstPersonOf(index);
    for (Timetable.Person person : timetable.people.subList(first, first + share.people())) {
      int number = person.number();
      List<InetSocketAddress> hosts =
          place == Place.PHONE
              ? List.of(nodes.get(number - first))
              : HomeDialler.inOrderFor(number, nodes);
      Guest guest = guest(venue.badgeOf(number), hosts, person.rooms());
      guests.put(number, guest);
      if (timetable.sleeps(person)) sleepers.add(guest);
      if (venue.plan.pages() != null && place != Place.PHONE)
        browsers.put(
            guest, new GuestBrowser(guest, timetable.shown.get(number), ledger, () -> tally));
    }
    if (index == 0)
      guests.put(
          Timetable.ORGANISER, guest(venue.premises.organiser, nodes, timetable.organiser.rooms()));
  }

  private Guest guest(PrintedBadge badge, List<InetSocketAddress> hosts, List<String> rooms) {
    EventLoop loop = loops.next();
    List<Caller> callers =
        hosts.stream().limit(HOSTS_MAX).map(host -> new Caller(loop, from, host, tls, 1)).toList();
    Guest.Style style = place == Place.PHONE ? Guest.Style.PHONE : Guest.Style.APP;
    return new Guest(callers, badge, style, rooms, ledger, () -> tally, true);
  }

  /**
   * @param cue waits for the moment at which the stages are to begin; null for the planned one
   */
  ShareRecord play(long arrivalNanos, @Nullable LongSupplier cue) throws InterruptedException {
    long plannedNanos = arrivalNanos + SECONDS.toNanos(venue.plan.arrivalSeconds());
    // Those who arrive late read what was said meanwhile, and must know it.
    List<Ledger.Message> messages = cue == null ? enterAll(arrivalNanos) : List.of();
    sleepUntil(arrivalNanos);
    arrive(arrivalNanos);
    if (cue == null) return playStages(arrivalNanos, messages);
    long startNanos = arrivalNanos + cue.getAsLong() - plannedNanos;
    return playStages(startNanos, enterAll(startNanos));
  }

  private List<Ledger.Message> enterAll(long startNanos) {
    return timetable.steps.stream()
        .filter(step -> step.deed() == Deed.SAY)
        .map(step -> enter(step, startNanos))
        .toList();
  }

  private ShareRecord playStages(long startNanos, List<Ledger.Message> messages)
      throws InterruptedException {
    List<CompletableFuture<?>> answers = new ArrayList<>();
    // These take as long as they must, and the last stage does not end before them.
    List<CompletableFuture<?>> chores = new ArrayList<>();
    Iterator<Ledger.Message> next = messages.iterator();
    for (Timetable.Step step : timetable.steps) {
      long due = startNanos + step.nanos();
      sleepUntil(due);
      Stage stage = stages.get(step.stage());
      tally = stage.tally;
      Ledger.Message message = step.deed() == Deed.SAY ? next.next() : null;
      if (step.deed() == Deed.BACK_UP && !backup.isEmpty()) chores.add(backUp(due, stage));
      Guest guest = guests.get(step.who().number());
      if (guest == null || step.deed() == Deed.BACK_UP) continue;

      guest.loop.execute(() -> stage.tally.lateness.addSince(due));
      CompletableFuture<?> answer =
          message == null ? act(guest, step, due, stage.tally) : guest.say(message, stage.tally);
      answers.add(answer);
      if (step.deed() == Deed.OPEN) chores.add(answer.copy().orTimeout(OPENING_SECONDS, SECONDS));
    }

    sleepUntil(startNanos + timetable.endNanos);
    chores.forEach(each -> each.handle((done, failure) -> true).join());
    awaitQuiet(messages);
    for (int i = 0; i < DRAIN_SECONDS && isWaiting(answers); i++) {
      // Readers may still be moving between hosts.
      Map<String, BitSet> owed = ledger.owed();
      for (Guest guest : guests.values()) guest.scrollBack(owed);
      SECONDS.sleep(1);
    }
    answers.removeIf(each -> each.isDone() && !each.isCompletedExceptionally());
    ledger.fault("never answered", answers.size());
    ledger.fault("pages that are not level with their host", countUnlevelPages());
    ledger.fault("readers who lack a ban or an erasure", countUntoldOfRemovals());
    if (place == Place.PHONE) awaitMembers(startNanos + timetable.endNanos);
    return new ShareRecord(
        index,
        stages.stream().map(Stage::figures).toList(),
        sightings(messages),
        readHistories(),
        ledger.faults());
  }

  private CompletableFuture<?> act(Guest guest, Timetable.Step step, long due, Tally stage) {
    return switch (step.deed()) {
      case JOIN ->
          guest.joinAnywhere(step.room()).thenRun(() -> stage.timesOf("joins").addSince(due));
      case OPEN ->
          requireNonNull(browsers.get(guest)).openAfterANight(step.who().session(), due, stage);
      case BAN -> new Removals(guest).ban(Ids.parseUser(step.words()), due, stage);
      case ERASE -> new Removals(guest).erase(Ids.parseUser(step.words()), due, stage);
      case SAY, BACK_UP -> throw new IllegalArgumentException(step.toString());
    };
  }

  private CompletableFuture<?> backUp(long dueNanos, Stage stage) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            if (new ProcessBuilder(backup).inheritIO().start().waitFor() == 0)
              stage.timesOf(BACKUPS).addSince(dueNanos);
            else ledger.fault("backups that failed", 1);
          } catch (IOException | InterruptedException e) {
            ledger.fault("no backup: " + e.getMessage(), 1);
          }
        },
        task -> new Thread(task, "backup").start());
  }

  private int countUnlevelPages() {
    List<CompletableFuture<Boolean>> all =
        browsers.values().stream().map(GuestBrowser::isLevel).toList();
    return (int) all.stream().filter(isLevel -> !isLevel.join()).count();
  }

  private int countUntoldOfRemovals() {
    int all = timetable.removed().size();
    return (int) guests.values().stream().filter(guest -> guest.removals() < all).count();
  }

  /** A share learns of another's messages only by reading them, and a backlog may be on its way. */
  private void awaitQuiet(List<Ledger.Message> messages) throws InterruptedException {
    long known = 0;
    long newsAt = System.nanoTime();
    while (System.nanoTime() - newsAt < SECONDS.toNanos(venue.plan.settleSeconds())) {
      long count = messages.stream().filter(Ledger.Message::isOwed).count();
      if (count > known) newsAt = System.nanoTime();
      known = count;
      SECONDS.sleep(1);
    }
  }

  private boolean isWaiting(List<CompletableFuture<?>> answers) {
    if (!answers.stream().allMatch(CompletableFuture::isDone)) return true;
    if (countUnlevelPages() + countUntoldOfRemovals() > 0) return true;
    Map<String, BitSet> owed = ledger.owed();
    return guests.values().stream().anyMatch(guest -> guest.countMissing(owed) > 0);
  }

  /** A crowd's joins go last, and may need minutes of a narrow Wi-Fi. */
  private void awaitMembers(long endNanos) throws InterruptedException {
    Latencies waits = stages.get(stages.size() - 1).timesOf("a phone's members, from the end");
    List<Guest> lacking = new ArrayList<>(guests.values());
    while (!lacking.isEmpty() && System.nanoTime() - endNanos < SECONDS.toNanos(MEMBERS_SECONDS)) {
      for (Guest guest : List.copyOf(lacking)) {
        CompletableFuture<Integer> members =
            new HistoryReader(guest).members(venue.premises.keynote);
        if (members.exceptionally(unanswered -> 0).join() < venue.plan.keynoteMembers()) continue;
        waits.addSince(endNanos);
        lacking.remove(guest);
      }
      SECONDS.sleep(1);
    }
  }

  private Ledger.Message enter(Timetable.Step step, long startNanos) {
    String path =
        (step.who().equals(timetable.organiser)
                ? "announcements"
                : "talk, " + Fields.nameOf(step.who().at()))
            + " to "
            + Fields.nameOf(place);
    return ledger.enter(
        step.room(),
        step.words(),
        startNanos + step.nanos(),
        stages.get(step.stage()).timesOf(path));
  }

  private void arrive(long startNanos) {
    all("signed in", startNanos, guest -> guest.signIn(guest.roaming.current()));
    // The stores have the pages' joins, and a second would be signed anew.
    all(
        "in their rooms",
        startNanos,
        guest ->
            guest.join(
                browsers.containsKey(guest) ? List.of(venue.premises.announcements) : guest.rooms));
    if (place == Place.HOME)
      all("signed in at a spare", startNanos, guest -> guest.roaming.signInAtSpare());
    all(
        ARRIVED,
        startNanos,
        guest -> {
          if (sleepers.contains(guest))
            return CompletableFuture.runAsync(guest.roaming.current().caller::hangUp);
          CompletableFuture<Integer> firstSync = guest.nextFirstSync();
          if (browsers.containsKey(guest)) browsers.get(guest).open();
          else guest.follow(true);
          return firstSync;
        });
  }

  private void all(String state, long startNanos, Function<Guest, CompletableFuture<?>> step) {
    Latencies done = new Latencies();
    Crowd.inTurns(
        guests.values(),
        guest ->
            step.apply(guest)
                .orTimeout(PATIENCE_SECONDS, SECONDS)
                .thenRun(() -> done.addSince(startNanos)));
    out.printf(
        "%.1f s: %d are %s; half were after %.1f s, and 90%% after %.1f%n",
        (System.nanoTime() - startNanos) / 1e9,
        guests.size(),
        state,
        done.quantileMillis(0.5) / 1e3,
        done.quantileMillis(0.9) / 1e3);
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    NANOSECONDS.sleep(nanos - System.nanoTime());
  }

  private List<ShareRecord.Sighting> sightings(List<Ledger.Message> messages) {
    Map<String, List<Guest>> members = new HashMap<>();
    for (Guest guest : guests.values())
      for (String room : guest.rooms)
        members.computeIfAbsent(room, first -> new ArrayList<>()).add(guest);

    List<ShareRecord.Sighting> sightings = new ArrayList<>();
    for (Ledger.Message message : messages) {
      long lacking =
          members.getOrDefault(message.room, List.of()).stream()
              .filter(guest -> !guest.holds(message))
              .count();
      String order = message.order.get();
      sightings.add(
          new ShareRecord.Sighting(message.fate, order == null ? "" : order, (int) lacking));
    }
    return sightings;
  }

  private Map<String, Map<String, RoomHistory>> readHistories() {
    Map<String, CompletableFuture<Map<String, RoomHistory>>> readings =
        place == Place.PHONE ? readPhones() : readServers();
    Map<String, Map<String, RoomHistory>> histories = new TreeMap<>();
    readings.forEach(
        (node, reading) -> {
          try {
            histories.put(node, reading.join());
          } catch (CompletionException e) {
            out.printf("%s gave no history: %s%n", node, e.getCause());
          }
        });
    return histories;
  }

  private Map<String, CompletableFuture<Map<String, RoomHistory>>> readPhones() {
    Map<String, CompletableFuture<Map<String, RoomHistory>>> readings = new TreeMap<>();
    for (Guest guest : guests.values())
      readings.put(
          VenuePlan.phoneName(index, readings.size()),
          new HistoryReader(guest).read(guest.rooms, ledger::countIn));
    return readings;
  }

  /** The shares that use a kind of server divide those among them. */
  private Map<String, CompletableFuture<Map<String, RoomHistory>>> readServers() {
    List<String> rooms = new ArrayList<>(venue.premises.sessions);
    rooms.addAll(List.of(venue.premises.announcements, venue.premises.keynote));
    List<Integer> alike = venue.plan.sharesAt(place);
    Map<String, CompletableFuture<Map<String, RoomHistory>>> readings = new TreeMap<>();
    for (int i = alike.indexOf(index); i < nodes.size(); i += alike.size()) {
      Guest reader = guest(venue.premises.organiser, List.of(nodes.get(i)), List.of());
      readings.put(
          VenuePlan.nameOf(nodes.get(i)),
          reader
              .signIn(reader.roaming.current())
              .orTimeout(PATIENCE_SECONDS, SECONDS)
              .thenCompose(done -> checkErasures(reader))
              .thenCompose(done -> new HistoryReader(reader).read(rooms, ledger::countIn)));
    }
    return readings;
  }

  private CompletableFuture<?> checkErasures(Guest reader) {
    String fault = "erasures that a server has not carried out";
    return CompletableFuture.allOf(
        timetable.erased().stream()
            .map(new Removals(reader)::awaitErased)
            .map(each -> each.thenAccept(isErased -> ledger.fault(fault, isErased ? 0 : 1)))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 2, SECONDS).awaitUninterruptibly();
  }
}
