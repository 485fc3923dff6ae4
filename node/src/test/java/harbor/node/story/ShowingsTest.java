package harbor.node.story;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.showing.Showings.State;
import harbor.node.showing.Showings.Tally;
import harbor.room.Action;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.identity.DeviceId;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.sync.SideChannel;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The count of an urgent announcement, in virtual time. */
class ShowingsTest {
  private static final int KIND = 80;

  private Conference conference = new Conference(1);
  private final List<Wifi> wifi = new ArrayList<>();
  private int lostOfTen;
  private long wifiBytes;
  private EventId pin = EventId.VENUE;
  private EventId wording = EventId.VENUE;
  private boolean isEdited;

  private final class Wifi implements Link {
    private final Peer owner;

    Wifi(Peer owner) {
      this.owner = owner;
      wifi.add(this);
      owner.plugIn(this);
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
      for (Item item : Frame.decode(frame).items())
        if (item instanceof Item.Extension it && it.kind() == KIND) wifiBytes += it.body().length;
      for (Wifi each : wifi) {
        if (each.equals(this)) continue;
        if (conference.random.nextInt(10) >= lostOfTen)
          conference.after(5, () -> each.owner.tell(it -> it.heard(each, EVERYONE, frame)));
      }
    }
  }

  private Peer onWifi(Peer peer) {
    return new Wifi(peer).owner;
  }

  private Peer organiser() {
    Peer olga = new Peer(conference, conference.enrol("Olga", Role.ORGANISER));
    olga.act(new Action.Join());
    return olga;
  }

  private void announce(Peer olga) {
    conference.pass(30_000);
    wording = olga.post("Leave the hall").id();
    pin = olga.act(new Action.Configure("pin." + wording, "urgent")).id();
    conference.pass(60_000);
  }

  private void show(Peer at, DeviceId on) {
    at.tell(replica -> replica.showings().noteShown(edition(), on, refusal -> {}));
  }

  private EventId edition() {
    return isEdited ? wording : pin;
  }

  private static DeviceId page(int number) {
    return new DeviceId(new UserId(1_000 + number), 1);
  }

  private Map<String, Tally> ask(Peer asker, int rounds) {
    List<Tally> told = new ArrayList<>();
    for (int round = 0; round <= rounds; round++) {
      conference.pass(round == 0 ? 0 : 4_000);
      told.clear();
      asker.tell(replica -> told.addAll(replica.showings().ask(edition(), pin, wording)));
    }
    return told.stream().collect(toMap(Tally::name, each -> each));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void eachPageAndPhoneCountsOnceThroughLossesRepeatsAndRestarts(long seed) {
    conference = new Conference(seed);
    lostOfTen = 2;
    Peer east = onWifi(conference.gateway("East"));
    Peer west = onWifi(conference.gateway("West"));
    List<Peer> phones =
        IntStream.range(0, 8).mapToObj(i -> onWifi(conference.member("Phone"))).toList();
    Peer olga = onWifi(organiser());
    announce(olga);

    for (int i = 0; i < 30; i++) show(i % 3 == 0 ? west : east, page(i % 15));
    for (Peer each : phones) show(each, each.device.id());
    conference.pass(600_000);
    east.restart();
    for (Peer each : phones) {
      each.restart();
      show(each, each.device.id());
    }
    conference.pass(120_000);

    Map<String, Tally> tallies = ask(olga, 10);
    assertThat(tallies.values()).hasSize(2).allMatch(each -> each.state() == State.HOLDS);
    assertThat(tallies).extractingByKey("East").extracting(Tally::pages).isEqualTo(10);
    assertThat(tallies).extractingByKey("West").extracting(Tally::pages).isEqualTo(5);
    assertThat(tallies.values().stream().mapToInt(Tally::phones).sum()).isEqualTo(8);
  }

  @Test
  void theQuestionGoesThroughTheHomeServerAndAGatewayThatIsCutOffIsNamed() {
    Peer home = new Peer(conference, conference.enrol("Home", Role.HOME));
    Peer east = onWifi(conference.gateway("East"));
    Peer far = conference.gateway("Far");
    Peer lost = conference.gateway("Lost");
    for (Peer each : List.of(east, far)) new Line(conference, each, home, Line.Quality.THIN);
    Peer olga = onWifi(organiser());
    announce(olga);
    east.tell(it -> it.showings().listGatewaysBy(() -> Map.of(lost.device.user(), "Lost")));
    show(far, page(1));

    assertThat(ask(olga, 0)).as("nobody is called silent at once").isEmpty();
    Map<String, Tally> tallies = ask(olga, 1);

    assertThat(tallies).containsOnlyKeys("Home", "East", "Far", "Lost");
    assertThat(tallies).extractingByKey("Far").extracting(Tally::pages).isEqualTo(1);
    assertThat(tallies).extractingByKey("Lost").extracting(Tally::state).isEqualTo(State.SILENT);
    pin = conference.organisersMessage("Elsewhere", 0, 1).id();
    assertThat(ask(olga, 1)).extractingByKey("Far").extracting(Tally::state).isEqualTo(State.LACKS);
  }

  @Test
  void anAttendeesPinInHerOwnRoomIsNotCounted() {
    Peer eve = conference.member("Eve");
    Action creation = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    EventId own = eve.actIn(EventId.VENUE, creation).id();

    EventId fake = eve.actIn(own, new Action.Configure("pin." + own, "urgent")).id();

    assertThat(eve.replica().showings().isUrgentPin(fake)).isFalse();
  }

  @Test
  void anEditIsCountedAnewAndAServerThatIsCutOffHasNotConfirmedIt() {
    Peer east = onWifi(conference.gateway("East"));
    Peer west = onWifi(conference.gateway("West"));
    Peer ana = onWifi(conference.member("Ana"));
    Peer olga = onWifi(organiser());
    announce(olga);
    east.tell(it -> it.showings().listGatewaysBy(() -> Map.of(west.device.user(), "West")));
    for (int i = 0; i < 4; i++) show(i % 2 == 0 ? west : east, page(i));
    assertThat(ask(olga, 1).values()).hasSize(2).allMatch(each -> each.pages() == 2);

    wifi.removeIf(each -> each.owner.equals(west));
    wording = olga.act(new Action.Edit(wording, "Stay in the hall")).id();
    isEdited = true;
    conference.pass(60_000);
    show(east, page(1));
    show(ana, ana.device.id());
    conference.pass(300_000);

    assertThat(ask(olga, 2).values())
        .containsExactlyInAnyOrder(
            new Tally(east.device.user(), "East", State.HOLDS, 1, 1),
            new Tally(west.device.user(), "West", State.SILENT, 0, 0));
  }

  @Test
  void nothingOfItCrossesBluetoothAndAPhoneIsCountedOnceItHasWifi() {
    Peer east = onWifi(conference.gateway("East"));
    Peer ana = conference.member("Ana");
    Peer olga = organiser();
    conference.air.hall(east, conference.gateway("West"), ana, olga);
    announce(olga);
    assertThat(ana.replica().showings().isUrgentPin(pin)).isTrue();

    show(ana, ana.device.id());
    assertThat(ask(olga, 5)).isEmpty();
    assertThat(ask(east, 5)).containsOnlyKeys("East");
    onWifi(ana);
    conference.pass(300_000);

    assertThat(ask(east, 0)).extractingByKey("East").extracting(Tally::phones).isEqualTo(1);
    assertThat(conference.air.said)
        .noneMatch(said -> said.item() instanceof Item.Extension it && it.kind() == KIND);
  }

  @Test
  void aPhoneThatRestartsBeforeItHasToldAServerIsCounted() {
    Peer east = onWifi(conference.gateway("East"));
    Peer ana = onWifi(conference.member("Ana"));
    announce(onWifi(organiser()));
    lostOfTen = 10;
    show(ana, ana.device.id());
    conference.pass(10_000);

    ana.restart();
    lostOfTen = 0;
    conference.pass(300_000);

    assertThat(ask(east, 0)).extractingByKey("East").extracting(Tally::phones).isEqualTo(1);
  }

  @Test
  void anAttendeeIsToldNothingAndCannotCountWhatIsNoAnnouncementOrSendNonsense() {
    Peer east = onWifi(conference.gateway("East"));
    Peer eve = onWifi(conference.member("Eve"));
    announce(onWifi(organiser()));
    for (int i = 0; i < 200; i++) {
      byte[] nonsense = new byte[conference.random.nextInt(60)];
      conference.random.nextBytes(nonsense);
      eve.tell(
          it ->
              SideChannel.send(
                  SideChannel.Topic.SHOWINGS, it.sideChannel().lanes().get(0), nonsense));
    }

    assertThat(ask(eve, 3)).isEmpty();
    pin = wording;
    show(eve, eve.device.id());
    conference.pass(60_000);
    assertThat(ask(east, 0)).extractingByKey("East").extracting(Tally::phones).isEqualTo(0);
  }

  @Test
  void aRoundAmongTwentyGatewaysTakesUnderAHundredAndFiftyBytesForEach() {
    List<Peer> gateways =
        IntStream.range(0, 20).mapToObj(i -> onWifi(conference.gateway("G" + i))).toList();
    announce(onWifi(organiser()));
    ask(gateways.get(0), 2);
    conference.pass(4_000);
    wifiBytes = 0;

    assertThat(ask(gateways.get(0), 0)).hasSize(20);
    conference.pass(4_000);

    System.out.println("A round took " + wifiBytes + " bytes.");
    assertThat(wifiBytes).isBetween(20L * 50, 20L * 150);
  }
}
