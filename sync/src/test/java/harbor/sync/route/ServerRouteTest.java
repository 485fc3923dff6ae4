package harbor.sync.route;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.identity.Role;
import harbor.sync.Samples;
import harbor.sync.Shelf;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.held.SyncContext;
import harbor.sync.lane.AnswerBudgets;
import harbor.sync.lane.Lane;
import harbor.sync.lane.Neighbour;
import harbor.sync.lane.SharedChannel;
import harbor.sync.link.Link;
import harbor.sync.route.BeatRequest.Verdict;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Nodes that are nothing but their routes. A frame takes a tenth of a second. */
class ServerRouteTest {
  private final Timers timers = new Timers(0);
  private final List<Node> nodes = new ArrayList<>();
  private final List<Cell> cells = new ArrayList<>();
  private int adverts;

  private final class Node {
    final Device device;
    final SyncContext context;
    final List<Lane> lanes = new ArrayList<>();
    final ServerRoute route;
    boolean isOnline;

    Node(Role role) {
      device = Samples.device(10 + nodes.size(), role);
      context = new SyncContext(device, new Shelf(List.of()), timers, new Random(nodes.size()));
      route = new ServerRoute(context, () -> lanes);
      route.notePartialPhone();
      nodes.add(this);
    }

    void setOnline(boolean hasStream) {
      isOnline = hasStream;
      route.setOnline(hasStream);
    }
  }

  /** A connection, or nodes that hear each other's broadcasts. */
  private final class Cell {
    final List<Node> members;
    final List<Lane> lanes = new ArrayList<>();

    Cell(Link.Mode mode, List<Node> members) {
      this.members = members;
      for (Node each : members) {
        boolean isConnection = mode == Link.Mode.UNICAST;
        Tap tap = new Tap(Link.Medium.WIFI, mode, 1_400, isConnection);
        Lane lane =
            new Lane(
                tap,
                isConnection ? 1 : Link.EVERYONE,
                each.context,
                new AnswerBudgets(each.context, mode).take(),
                new SharedChannel(tap.medium(), timers));
        lanes.add(lane);
        each.lanes.add(lane);
        each.route.lanesChanged();
      }
      cells.add(this);
    }

    void close() {
      cells.remove(this);
      for (int i = 0; i < members.size(); i++) {
        lanes.get(i).close();
        members.get(i).lanes.remove(lanes.get(i));
        members.get(i).route.lanesChanged();
      }
    }

    void deliver() {
      for (int from = 0; from < members.size(); from++) {
        List<Item> sent = ((Tap) lanes.get(from).link).sent();
        adverts += (int) sent.stream().filter(Item.Extension.class::isInstance).count();
        for (int to = 0; to < members.size() && !sent.isEmpty(); to++)
          if (to != from) hear(to, members.get(from), List.copyOf(sent));
        sent.clear();
      }
    }

    void hear(int to, Node speaker, List<Item> items) {
      Frame frame = new Frame(speaker.context.venueTag, speaker.device.id(), false, items);
      Lane.Heard heard = lanes.get(to).heard(frame, frame.encode().length);
      for (Item item : heard.items())
        if (item instanceof Item.Extension advert)
          members.get(to).route.heard(advert, heard.from());
    }
  }

  @Test
  void nothingIsSaidWhileEveryGatewayHasItsLine() {
    List<Node> row = rowFrom(new Node(Role.GATEWAY), 5);
    row.get(0).setOnline(true);
    row.get(3).setOnline(true);

    pass(600_000);

    assertThat(adverts).isZero();
  }

  @Test
  void aPhoneThatComesOnlineLongAfterTheSearchIsFoundAtOnce() {
    List<Node> row = rowFrom(new Node(Role.GATEWAY), 12);
    pass(600_000);
    assertThat(adverts).isLessThanOrEqualTo(2 * 12);

    row.get(12).setOnline(true);
    pass(5_000);

    assertThat(pathFrom(row.get(0))).isEqualTo(row);
  }

  @Test
  void onAWifiWithMulticastOnePhoneAnswersForAll() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> hall = new ArrayList<>(List.of(gateway));
    for (int i = 0; i < 30; i++) hall.add(new Node(Role.ATTENDEE));
    Cell wifi = new Cell(Link.Mode.BROADCAST, hall);
    for (int i = 1; i < hall.size(); i++) {
      hall.get(i).setOnline(true);
      for (Node each : hall) if (each != hall.get(i)) wifi.hear(i, each, List.of());
    }

    pass(60_000);

    assertThat(pathFrom(gateway)).hasSize(2).last().matches(end -> end.isOnline);
    assertThat(adverts).isLessThan(20);
  }

  @Test
  void aLiarThatLeadsNowhereIsPassedOver() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> honest = rowFrom(gateway, 6);
    List<Node> lying = rowFrom(gateway, 2);
    honest.get(6).setOnline(true);
    lying.get(2).setOnline(true);
    pass(10_000);
    assertThat(pathFrom(gateway)).isEqualTo(lying);

    for (Node each : lying) {
      Neighbour next = each.route.next();
      if (next != null) each.route.judge(next, Verdict.SILENT, true);
    }
    pass(10_000);

    assertThat(pathFrom(gateway)).isEqualTo(honest);
  }

  @Test
  void aLiarIsPassedOverHoweverFarTheHonestWayIs() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> honest = rowFrom(gateway, 25);
    honest.get(25).setOnline(true);
    rowFrom(gateway, 1).get(1).setOnline(true);
    pass(20_000);

    strike(gateway, 4);

    assertThat(pathFrom(gateway)).isEqualTo(honest);
  }

  @Test
  void aFrozenPhoneDoesNotKeepTwoGatewaysApart() {
    Node first = new Node(Role.GATEWAY);
    Node second = new Node(Role.GATEWAY);
    new Cell(Link.Mode.UNICAST, List.of(first, second));
    rowFrom(second, 1).get(1).setOnline(true);
    pass(10_000);

    strike(second, 5);

    assertThat(pathFrom(second)).containsExactly(second, first);
  }

  @Test
  void theOnlyWayIsTakenAgainSoonAfterItsFaultHasPassed() {
    List<Node> row = rowFrom(new Node(Role.GATEWAY), 6);
    row.get(6).setOnline(true);
    pass(10_000);
    List<Neighbour> hops = row.subList(0, 6).stream().map(each -> each.route.next()).toList();

    for (int failures = 0; failures < 3; failures++)
      for (int i = 0; i < hops.size(); i++)
        row.get(i).route.judge(hops.get(i), Verdict.SILENT, true);
    pass(50_000);

    assertThat(pathFrom(row.get(0))).isEqualTo(row);
  }

  @Test
  void aPhoneThatWakesFromAFreezeIsTheOnlyWayAtOnce() {
    List<Node> row = rowFrom(new Node(Role.GATEWAY), 1);
    row.get(1).setOnline(true);
    pass(10_000);
    strike(row.get(0), 5);

    row.get(1).setOnline(false);
    pass(1_000);
    row.get(1).setOnline(true);
    pass(3_000);

    assertThat(pathFrom(row.get(0))).isEqualTo(row);
  }

  @Test
  void phonesTakeTurnsByBytes() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> phones = new ArrayList<>();
    for (int i = 0; i < 4; i++) phones.add(rowFrom(gateway, 1).get(1));
    phones.forEach(each -> each.setOnline(true));
    pass(10_000);

    for (int second = 0; second < 4_000; second++) {
      Node bridge = pathFrom(gateway).get(1);
      gateway.route.judge(requireNonNull(gateway.route.next()), Verdict.CARRIES, true);
      bridge.context.mobileData.spend(908);
      bridge.setOnline(true);
      pass(1_000);
    }

    for (Node each : phones)
      assertThat(each.context.mobileData.spentBytes()).isBetween(800_000L, 1_600_000L);
  }

  @Test
  void aWayThatWorksIsNotLeftForAMereOffer() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> honest = rowFrom(gateway, 3);
    honest.get(3).setOnline(true);
    pass(10_000);
    gateway.route.judge(requireNonNull(gateway.route.next()), Verdict.CARRIES, true);

    rowFrom(gateway, 1).get(1).setOnline(true);
    pass(10_000);

    assertThat(pathFrom(gateway)).isEqualTo(honest);
  }

  @Test
  void aLiarWhoAnswersBeforeTheSearchDoesNotPreventIt() {
    Node gateway = new Node(Role.GATEWAY);
    List<Node> honest = rowFrom(gateway, 3);
    honest.get(3).setOnline(true);
    Node liar = new Node(Role.ATTENDEE);
    new Cell(Link.Mode.UNICAST, List.of(gateway, liar))
        .hear(0, liar, List.of(new Item.Extension(ServerRoute.KIND, Advert.home(0).encode())));
    liar.lanes.clear();
    pass(10_000);

    gateway.route.judge(requireNonNull(gateway.route.next()), Verdict.SILENT, true);
    gateway.route.judge(requireNonNull(gateway.route.next()), Verdict.SILENT, true);
    pass(8_000);

    assertThat(pathFrom(gateway)).isEqualTo(honest);
  }

  private void strike(Node node, int times) {
    for (int i = 0; i < times; i++) {
      node.route.judge(requireNonNull(node.route.next()), Verdict.SILENT, true);
      pass(5_000);
    }
    pass(15_000);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterAnyChangesEachGatewayFindsTheBestServerInReachAndAllFallSilent(long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 24; i++) new Node(i < 3 ? Role.GATEWAY : Role.ATTENDEE);
    for (int round = 0; round < 12; round++) {
      for (int change = round == 0 ? 60 : random.nextInt(10); change >= 0; change--) {
        Node one = nodes.get(random.nextInt(nodes.size()));
        Node other = nodes.get(random.nextInt(nodes.size()));
        int draw = random.nextInt(8);
        if (draw == 0) one.setOnline(!one.isOnline);
        else if (draw == 1) nodes.forEach(each -> each.setOnline(false));
        else if (draw < 4 && !cells.isEmpty()) cells.get(random.nextInt(cells.size())).close();
        else if (one != other) new Cell(Link.Mode.UNICAST, List.of(one, other));
        pass(100L * random.nextInt(10));
      }
      pass(30_000);

      for (Node gateway : nodes.subList(0, 3)) {
        List<Node> path = pathFrom(gateway);
        Node end = path.get(path.size() - 1);
        Set<Node> reach = inReachOf(gateway);
        if (reach.stream().anyMatch(each -> each.isOnline)) assertThat(end.isOnline).isTrue();
        else assertThat(end).isSameAs(nodes.stream().filter(reach::contains).findFirst().get());
      }
      int before = adverts;
      pass(10_000);
      assertThat(adverts).isEqualTo(before);
    }
  }

  private List<Node> rowFrom(Node first, int phones) {
    List<Node> row = new ArrayList<>(List.of(first));
    for (int i = 0; i < phones; i++) {
      row.add(new Node(Role.ATTENDEE));
      new Cell(Link.Mode.UNICAST, List.of(row.get(i), row.get(i + 1)));
    }
    return row;
  }

  private List<Node> pathFrom(Node first) {
    Set<Node> path = new LinkedHashSet<>();
    for (Node at = first; ; ) {
      assertThat(path.add(at)).as("the route has no loop").isTrue();
      Neighbour next = at.route.next();
      if (next == null) return List.copyOf(path);
      at = nodes.stream().filter(each -> each.device.id().equals(next.device)).findAny().get();
    }
  }

  private Set<Node> inReachOf(Node first) {
    Set<Node> reach = new HashSet<>(List.of(first));
    for (int step = 0; step < nodes.size(); step++)
      for (Cell cell : cells)
        if (cell.members.stream().anyMatch(reach::contains)) reach.addAll(cell.members);
    return reach;
  }

  private void pass(long millis) {
    for (long end = timers.now() + millis; timers.now() < end; ) {
      timers.moveTo(timers.now() + 100);
      timers.ring();
      cells.forEach(Cell::deliver);
    }
  }
}
