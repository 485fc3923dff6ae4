package harbor.sync.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.lane.Arrival;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana's side of one Bluetooth connection to Ben. */
class MeshPeerTest {
  private static final int BEN = Item.Route.rootOf(Samples.BEN.id());

  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap tap = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);

  @Test
  void aPeerThatStartsOverIsToldTheRoutesAgain() {
    Item.Routes all = new Item.Routes(List.of(new Item.Route(BEN, 1, true)));
    hear(opening(1), 60_000);
    hear(opening(1), 60_000);
    assertThat(tap.sent(Item.Routes.class)).containsExactly(all);
    hear(opening(2), 60_000);
    assertThat(tap.sent(Item.Routes.class)).containsExactly(all, all);
  }

  @Test
  void routesThatNeverSettleAreTakenBackAndToldAgainOnlyForLaterTalk() {
    for (int i = 0; i < 200; i++) {
      int distance = i % 2 == 0 ? 1 : Item.Route.UNREACHABLE;
      hear(
          new Item.Routes(
              IntStream.range(0, 50)
                  .mapToObj(root -> new Item.Route(root, distance, false))
                  .toList()),
          1_000);
    }
    assertThat(tap.sent(Item.Routes.class)).hasSizeLessThan(20);
    assertThat(lastRoutes()).isEmpty();

    tap.sent().clear();
    rig.pass(900_000);
    assertThat(tap.sent(Item.Routes.class)).isEmpty();
    post();
    rig.pass(5_000);
    assertThat(tap.sent(Item.Routes.class))
        .contains(new Item.Routes(List.of(new Item.Route(BEN, 1, true))));
  }

  @Test
  void aRouteThatKeepsGrowingIsGivenUpAndTakenAgainIfItLasts() {
    for (int distance = 1; distance <= 4; distance++)
      hear(new Item.Routes(List.of(new Item.Route(7, distance, false))), 1_000);
    assertThat(lastRoutes()).contains(new Item.Route(7, Item.Route.UNREACHABLE, false));
    rig.pass(60_000);
    assertThat(lastRoutes()).contains(new Item.Route(7, 5, true));
  }

  @Test
  void onlyTheLowestNamesAreRootsAndAreToldInOrderAndNotAllAtOnce() {
    offerRoots(200, root -> 1, 1_000);
    assertThat(tap.sent(Item.Routes.class)).hasSizeLessThan(3);
    rig.pass(10_000);
    assertThat(
            tap.sent(Item.Routes.class).stream()
                .flatMap(each -> each.routes().stream())
                .map(Item.Route::root))
        .containsExactlyElementsOf(IntStream.range(0, RouteTable.ROOTS_MAX).boxed().toList());
  }

  @Test
  void anAuthorWithoutATreeBorrowsTheNearest() {
    offerRoots(200, root -> root == 77 ? 1 : 2, 10_000);
    Event event = Samples.numbered(1);
    post(event);
    rig.pass(5_000);
    Item.Origin origin = new Item.Origin(event.id().hint(), 77, false);
    assertThat(tap.sent(Item.Origin.class)).containsOnly(origin);
  }

  @Test
  void aFrameWithoutANameCountsOnlyFromAPeerThatHasGivenOne() {
    byte[] ping = new Frame(0, Frame.AS_BEFORE, false, List.of(new Item.Ping(null, 7))).encode();
    assertThat(ping).hasSize(5);
    rig.sync.heard(tap, Rig.PEER, ping);
    hear(opening(1), 1_000);
    assertThat(tap.sent(Item.Pong.class)).isEmpty();

    rig.sync.heard(tap, Rig.PEER, ping);
    rig.pass(1_000);
    assertThat(tap.sent(Item.Pong.class)).hasSize(1);
  }

  private List<Item.Route> lastRoutes() {
    List<Item.Routes> told = tap.sent(Item.Routes.class);
    return told.get(told.size() - 1).routes();
  }

  private void offerRoots(int count, IntUnaryOperator distance, long thenMillis) {
    List<Item.Route> routes = new ArrayList<>();
    for (int root = 0; root < count; root++)
      routes.add(new Item.Route(root, distance.applyAsInt(root), false));
    for (int at = 0; at < count; at += 50)
      rig.hear(tap, Samples.BEN, new Item.Routes(routes.subList(at, at + 50)));
    rig.pass(thenMillis);
  }

  private void post() {
    post(Samples.numbered(1));
  }

  private void post(Event event) {
    Arrival own = new Arrival(event, null, false, false, 0);
    rig.shelf.add(own.event());
    rig.sync.stored(List.of(own));
  }

  private void hear(Item item, long thenMillis) {
    rig.hear(tap, Samples.BEN, item);
    rig.pass(thenMillis);
  }

  private static Item opening(int run) {
    return new Item.Opening(run, 0);
  }
}
