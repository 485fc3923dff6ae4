package harbor.node.story;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.accounts.Part;
import harbor.node.accounts.Records;
import harbor.node.accounts.Replicator;
import harbor.node.store.MemoryStore;
import harbor.node.story.Line.Quality;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The replicator in virtual time. A record here is a set of words that only grows, and those that
 * begin with a brace are marks.
 */
class AccountReplicationTest {
  private Conference conference = new Conference(1);
  private final List<Line> lines = new ArrayList<>();
  private final StringBuilder overheard = new StringBuilder();

  private final class Host implements Records {
    final Peer peer;
    final Map<UserId, Set<String>> words = new HashMap<>();
    boolean isFull;
    private long bytesRead;
    private @Nullable Replicator run;

    Host(Role role) {
      this(conference.enrol("server", role));
    }

    Host(Device device) {
      peer = new Peer(conference, device);
      start();
    }

    private void start() {
      var replica = peer.replica();
      Executor node =
          task ->
              conference.after(
                  0,
                  () -> {
                    if (peer.replica().equals(replica))
                      peer.tell(same -> same.sideChannel().timers.alarm(task).after(0));
                  });
      Random random = new Random(conference.random.nextLong());
      peer.tell(same -> run = new Replicator(replica, this, node, random));
    }

    void restart(boolean losesItsDisk) {
      peer.switchOff();
      for (Line line : lines) if (line.touches(peer)) line.reset();
      conference.pass(0);
      peer.restartProcessWith(losesItsDisk ? new MemoryStore() : peer.disk.copy());
      if (losesItsDisk) words.clear();
      start();
    }

    Set<String> wordsOf(UserId user) {
      return words.computeIfAbsent(user, same -> new TreeSet<>());
    }

    void serve(UserId user) {
      act(() -> requireNonNull(run).noteGuest(user));
    }

    void write(UserId user, String word) {
      serve(user);
      wordsOf(user).add(word);
      act(() -> requireNonNull(run).changed(user, partOf(word), word.getBytes(ISO_8859_1)));
    }

    private void act(Runnable task) {
      peer.tell(replica -> replica.sideChannel().timers.alarm(task).after(0));
    }

    private Stream<String> read(UserId user, Part part) {
      List<String> some = wordsOf(user).stream().filter(each -> partOf(each) == part).toList();
      for (String each : some) bytesRead += each.length();
      return some.stream();
    }

    @Override
    public Set<Integer> digestsOf(UserId user, Part part) {
      return read(user, part).map(String::hashCode).collect(toSet());
    }

    @Override
    public List<byte[]> fragmentsBesides(UserId user, Part part, Set<Integer> digests) {
      return read(user, part)
          .filter(each -> !digests.contains(each.hashCode()))
          .map(each -> each.getBytes(ISO_8859_1))
          .toList();
    }

    @Override
    public long bytesRead() {
      return bytesRead;
    }

    @Override
    public CompletableFuture<Boolean> merge(UserId user, byte[] fragment) {
      if (isFull) return CompletableFuture.failedFuture(new IllegalStateException("full"));
      return CompletableFuture.completedFuture(wordsOf(user).add(new String(fragment, ISO_8859_1)));
    }
  }

  private static Part partOf(String word) {
    return word.startsWith("{") ? Part.MARKS : Part.CHOICES;
  }

  /** Multicast that loses a fifth of its frames, and changes their order. */
  private final class Wifi implements Link {
    private final Host owner;
    private final List<Wifi> all;

    Wifi(Host owner, List<Wifi> all) {
      this.owner = owner;
      this.all = all;
      all.add(this);
      owner.peer.plugIn(this);
    }

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return 1_399;
    }

    @Override
    public void send(long peer, byte[] frame) {
      overheard.append(new String(frame, ISO_8859_1));
      for (Wifi each : all) {
        if (each.equals(this) || !all.contains(this) || conference.random.nextInt(5) == 0) continue;
        conference.after(
            5 + conference.random.nextInt(50),
            () -> each.owner.peer.tell(replica -> replica.heard(each, EVERYONE, frame)));
      }
    }
  }

  @Test
  void manyReadersMarksCrossInAFractionOfTheirSizeAndABlockOvertakesThem() {
    Host home = new Host(Role.HOME);
    Host gateway = new Host(Role.GATEWAY);
    SharedLine line = new SharedLine(conference, home.peer, 1_000_000, 600);
    line.connect(gateway.peer);
    List<UserId> readers = Stream.generate(() -> userWith(2, home)).limit(100).toList();
    readers.forEach(gateway::serve);
    conference.pass(60_000);
    long before = line.up.bytes;

    int written = read(gateway, readers, 30);

    assertThat(line.up.bytes - before).isLessThan(written / 3);
    line.bitsPerSecond = 16_000;
    read(gateway, readers, 30);
    gateway.write(readers.get(0), "block");
    conference.within(8_000, () -> home.wordsOf(readers.get(0)).contains("block"));
    BooleanSupplier areLevel =
        () -> readers.stream().allMatch(each -> home.wordsOf(each).equals(gateway.wordsOf(each)));
    assertThat(areLevel.getAsBoolean()).isFalse();
    conference.within(300_000, areLevel);
  }

  /** Each sends her marks of one of five rooms every two seconds. Returns their bytes. */
  private int read(Host at, List<UserId> readers, int seconds) {
    String form =
        "{\"!%1$s:harbor\":{\"chat.harbor.read\":{\"upTo\":\"%2$016x%3$s\",\"seen\":\"%2$016x%4$03x\"}},"
            + "\"written\":{\"!%1$s:harbor chat.harbor.read\":%2$d}}";
    int bytes = 0;
    for (int turn = 0; turn < seconds / 2 * readers.size(); turn++) {
      long now = conference.wallMillis();
      String room = new BigInteger(160, new Random(turn % 5)).toString(16);
      String last = new BigInteger(160, new Random(turn % 5 + now / 1_000)).toString(16);
      String marks = form.formatted(room, now, last, conference.random.nextInt(4_096));
      at.write(readers.get(turn % readers.size()), marks);
      bytes += marks.length();
      conference.pass(2_000 / readers.size());
    }
    return bytes;
  }

  @Test
  void aMarkGoesThroughTheHomeServerToHerOtherHostAndToNoThird() {
    Host home = new Host(Role.HOME);
    List<Host> gateways = Stream.generate(() -> dialling(home)).limit(3).toList();
    UserId ana = userWith(2, home);
    gateways.get(1).serve(ana);
    conference.pass(30_000);

    gateways.get(0).write(ana, "{read");

    conference.within(1_000, () -> gateways.get(1).wordsOf(ana).contains("{read"));
    conference.pass(600_000);
    assertThat(gateways.get(2).wordsOf(ana)).isEmpty();
  }

  @Test
  void theMarksOfSomeoneWithOneDeviceWaitForFiveMinutesOrForHerSecond() {
    Host home = new Host(Role.HOME);
    Host east = dialling(home);
    PrintedBadge badge = conference.print("Ana", Role.ATTENDEE);
    UserId ana = enrol(badge, home).user();
    conference.pass(30_000);
    east.write(ana, "{first");
    conference.pass(290_000);
    assertThat(home.wordsOf(ana)).isEmpty();
    conference.within(15_000, () -> home.wordsOf(ana).contains("{first"));

    east.write(ana, "{second");
    conference.pass(10_000);
    enrol(badge, home);

    conference.within(5_000, () -> home.wordsOf(ana).contains("{second"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aChoiceOfSomeoneWithOneDeviceIsAtTwoServersAtOnceAndOutlivesTheLossOfEachInTurn(int homes) {
    List<Host> servers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Host server = new Host(i < homes ? Role.HOME : Role.GATEWAY);
      for (Host each : servers.subList(0, homes == 0 ? i : Math.min(i, homes)))
        connect(server, each);
      servers.add(server);
    }
    List<UserId> users = servers.stream().map(each -> userWith(1, each)).toList();
    conference.pass(60_000);

    for (int i = 0; i < servers.size(); i++) servers.get(i).write(users.get(i), "block");
    conference.pass(2_000);

    for (UserId user : users)
      assertThat(servers).filteredOn(each -> !each.wordsOf(user).isEmpty()).hasSizeBetween(2, 3);
    for (int turn = 0; turn < 2 * servers.size(); turn++) {
      int i = (3 * turn + 3) % servers.size();
      servers.get(i).restart(true);
      conference.pass(120_000);
      servers.get(i).serve(users.get(i));
      conference.within(5_000, () -> servers.get(i).wordsOf(users.get(i)).contains("block"));
    }
  }

  @Test
  void aBlockComesBeforeTheMarksOfTwoThousandWhoHaveJustMoved() {
    Host home = new Host(Role.HOME);
    Host gateway = dialling(home);
    List<UserId> crowd = Stream.generate(() -> userWith(1, home)).limit(2_000).toList();
    conference.pass(120_000);
    for (UserId user : crowd) {
      home.wordsOf(user).add("block " + user);
      home.wordsOf(user).add("{" + new BigInteger(8_000, conference.random).toString(16));
    }

    crowd.forEach(gateway::serve);

    UserId last = crowd.get(crowd.size() - 1);
    conference.within(5_000, () -> gateway.wordsOf(last).contains("block " + last));
    conference.within(120_000, () -> gateway.wordsOf(last).equals(home.wordsOf(last)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void itFindsTheOneGatewayThatHasALine(int withLine) {
    Host home = new Host(Role.HOME);
    List<Host> gateways = Stream.generate(() -> new Host(Role.GATEWAY)).limit(4).toList();
    List<Wifi> wifi = new ArrayList<>();
    for (Host each : gateways) new Wifi(each, wifi);
    connect(gateways.get(withLine), home);
    Host hall = gateways.get((withLine + 1) % gateways.size());
    UserId ana = userWith(1, home);
    conference.pass(120_000);

    hall.write(ana, "block in the hall");
    home.write(ana, "block at home");

    conference.within(60_000, () -> home.wordsOf(ana).size() == 2 && hall.wordsOf(ana).size() == 2);
  }

  @Test
  void itCrossesAChainOfGatewaysWithNoHomeServer() {
    List<Host> chain = Stream.generate(() -> new Host(Role.GATEWAY)).limit(5).toList();
    for (int i = 1; i < chain.size(); i++) connect(chain.get(i - 1), chain.get(i));
    UserId ana = userWith(2, chain.get(0));
    chain.get(0).write(ana, "x".repeat(100_000));
    conference.pass(60_000);

    chain.get(4).serve(ana);

    conference.within(30_000, () -> chain.get(4).wordsOf(ana).equals(chain.get(0).wordsOf(ana)));
  }

  @Test
  void herPhoneHasItOverWifiWhereNoOtherPhoneCanReadOrWriteIt() {
    Host gateway = new Host(Role.GATEWAY);
    PrintedBadge badge = conference.print("Ana", Role.ATTENDEE);
    enrol(badge, gateway);
    Host phone = new Host(enrol(badge, gateway));
    Host bens = new Host(conference.enrol("Ben", Role.ATTENDEE));
    UserId ana = phone.peer.device.user();
    List<Wifi> wifi = new ArrayList<>();
    for (Host each : List.of(gateway, phone, bens)) new Wifi(each, wifi);
    conference.pass(60_000);

    phone.write(ana, "secret of the phone");
    gateway.write(ana, "secret of the laptop");
    bens.write(ana, "forged");
    conference.pass(60_000);

    for (Host each : List.of(gateway, phone))
      assertThat(each.wordsOf(ana)).containsExactly("secret of the laptop", "secret of the phone");
    assertThat(bens.wordsOf(ana)).containsExactly("forged");
    assertThat(overheard).doesNotContain("secret");
  }

  @Test
  void nothingOfItGoesOverBluetooth() {
    Host east = new Host(Role.GATEWAY);
    Host west = new Host(Role.GATEWAY);
    UserId ana = userWith(2, east);
    conference.air.hall(east.peer, west.peer);
    west.serve(ana);
    east.write(ana, "read");

    conference.pass(600_000);

    assertThat(west.peer.held()).isEqualTo(east.peer.held());
    assertThat(conference.air.said)
        .noneMatch(said -> said.item() instanceof Item.Extension it && it.kind() == 70);
  }

  @Test
  void aNodeThatCouldNotStoreAChangeAsksForItAgain() {
    Host home = new Host(Role.HOME);
    Host east = dialling(home);
    UserId ana = userWith(2, home);
    conference.pass(30_000);
    home.isFull = true;
    east.write(ana, "read");
    conference.pass(100_000);

    home.isFull = false;

    conference.within(31_000, () -> home.wordsOf(ana).contains("read"));
  }

  @Test
  void aChangeThatIsTooLargeToSendHoldsUpNobodyElses() {
    Host home = new Host(Role.HOME);
    Host east = dialling(home);
    UserId eve = userWith(2, home);
    UserId ana = userWith(2, home);
    conference.pass(30_000);
    east.write(ana, "block one and all");
    conference.pass(5_000);

    east.write(eve, "x".repeat(2 * Records.FRAGMENT_BYTES_MAX) + "block the others too");
    conference.pass(5_000);
    east.write(ana, "block the others too");
    east.write(eve, "small");

    conference.pass(5_000);
    assertThat(home.wordsOf(ana)).isEqualTo(east.wordsOf(ana));
    assertThat(home.wordsOf(eve)).containsExactly("small");
  }

  @Test
  void aGatewayCeasesToBeSentWhatItTookForANeighbourThatHasItsOwnLineAgain() {
    Host home = new Host(Role.HOME);
    Host east = dialling(home);
    Host west = dialling(home);
    connect(west, east);
    UserId ana = userWith(2, home);
    lines.get(1).cut();
    west.serve(ana);
    home.write(ana, "{in the outage");
    conference.within(60_000, () -> west.wordsOf(ana).contains("{in the outage"));
    lines.get(1).mend();
    conference.pass(120_000);

    home.write(ana, "{after it");
    conference.pass(10_000);

    assertThat(west.wordsOf(ana)).contains("{after it");
    assertThat(east.wordsOf(ana)).containsExactly("{in the outage");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void herHostsEndLevelAfterAnySplitsRestartsAndMoves(int seed) {
    conference = new Conference(seed);
    Random random = new Random(seed);
    Host home = new Host(Role.HOME);
    List<Host> hosts = new ArrayList<>(List.of(home));
    List<Wifi> wifi = new ArrayList<>();
    for (int i = 0; i < 3; i++) hosts.add(dialling(home));
    List<Wifi> radios = hosts.stream().skip(1).map(each -> new Wifi(each, wifi)).toList();
    UserId ana = userWith(2, home);
    conference.pass(30_000);
    Set<String> written = new TreeSet<>();
    for (int step = 0; step < 60; step++) {
      Host host = hosts.get(random.nextInt(hosts.size()));
      Line line = lines.get(random.nextInt(lines.size()));
      Wifi radio = radios.get(random.nextInt(radios.size()));
      switch (random.nextInt(8)) {
        case 0 -> line.cut();
        case 1 -> line.mend();
        case 2 -> host.restart(false);
        case 3 -> {
          if (!wifi.remove(radio)) wifi.add(radio);
        }
        default -> {
          String word = (step % 2 == 0 ? "{" : "") + step + "x".repeat(random.nextInt(3_000));
          written.add(word);
          host.write(ana, word);
        }
      }
      conference.pass(random.nextInt(random.nextBoolean() ? 300 : 40_000));
    }

    lines.forEach(Line::mend);
    conference.within(120_000, () -> home.wordsOf(ana).equals(written));
    hosts.get(1).serve(ana);
    conference.within(10_000, () -> hosts.get(1).wordsOf(ana).equals(written));
    // A last gateway gets it with no home server, or else with no disk.
    if (seed % 2 == 0) lines.forEach(Line::cut);
    wifi.clear();
    wifi.addAll(radios);
    hosts.get(3).restart(seed % 2 == 1);
    hosts.get(3).serve(ana);
    conference.within(120_000, () -> hosts.get(3).wordsOf(ana).equals(written));
  }

  private Host dialling(Host home) {
    Host gateway = new Host(Role.GATEWAY);
    connect(gateway, home);
    return gateway;
  }

  private void connect(Host dialler, Host listener) {
    lines.add(new Line(conference, dialler.peer, listener.peer, Quality.GOOD));
  }

  private UserId userWith(int devices, Host at) {
    PrintedBadge badge = conference.print("Ana", Role.ATTENDEE);
    return Stream.generate(() -> enrol(badge, at)).limit(devices).toList().get(0).user();
  }

  private Device enrol(PrintedBadge badge, Host at) {
    Device device = Device.enrol(badge, SigningKey.generate(conference.random));
    at.peer.publish(device.enrolment());
    return device;
  }
}
