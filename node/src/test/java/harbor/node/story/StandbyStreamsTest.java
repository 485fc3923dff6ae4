package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.BlobId;
import harbor.room.event.Event;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What else crosses the venue's one line, beside the carrier's copy of the talk. */
class StandbyStreamsTest extends FileStory {
  private final Peer home = conference.home();
  private final SharedLine line = new SharedLine(conference, home, 10_000_000, 600);
  private final Chatter chatter = new Chatter(conference);
  private final List<Peer> gateways = new ArrayList<>();

  @BeforeEach
  void giveTheHomeServerAFolder() {
    open(home).act(new Action.Join());
  }

  private void openHalls(int count, int bitsPerSecond, Peer... homes) {
    List<Peer> hosts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      gateways.add(open(conference.gateway("hall " + i)));
      line.connect(gateways.get(i), homes[i % homes.length]);
      hosts.addAll(List.of(homes[i % homes.length], gateways.get(i)));
    }
    conference.pass(30_000);
    chatter.seat(40, hosts);
    conference.pass(60_000);
    line.bitsPerSecond = bitsPerSecond;
    List.of(homes).forEach(chatter::watch);
    gateways.forEach(chatter::watch);
    chatter.talk(3_000, 10);
  }

  @Test
  void eachGatewayLearnsWhatTheHomeServerHoldsWithoutReceiptsOfItsOwn() {
    openHalls(5, 256_000, home);
    long receipted = line.down.receipted;
    Event early = home.act(new Action.Post("Before the cut", null));

    chatter.talk(75_000, 4);

    assertThat(line.down.receipted - receipted).isLessThan(75 * 4);
    assertThat(gateways).allMatch(each -> isAtHome(early, each));

    line.cut();
    gateways.get(0).act(new Action.Join());
    Event late = gateways.get(0).act(new Action.Post("After it", null));
    conference.pass(60_000);
    assertThat(gateways).noneMatch(each -> isAtHome(late, each));
    line.mend();
    conference.within(40_000, () -> gateways.stream().allMatch(each -> isAtHome(late, each)));
  }

  private static boolean isAtHome(Event event, Peer gateway) {
    return gateway
        .replica()
        .isAtHome(requireNonNull(gateway.replica().history().placed(event.id())), false);
  }

  @Test
  void announcementsPassTheFilesThatEveryHallFetches() {
    openHalls(8, 100_000, home);
    Chatter.Guest organiser = chatter.join(Role.ORGANISER, home);
    List<byte[]> files = gateways.stream().map(each -> draw(20_000)).toList();
    files.forEach(each -> send(home, each));
    conference.pass(2_000);
    long start = conference.steadyMillis();

    conference.within(
        180_000,
        () -> {
          for (int i = 0; i < files.size(); i++) tap(gateways.get(i), files.get(i));
          chatter.say(organiser, null);
          chatter.talk(1_000, 10);
          return files.stream().allMatch(each -> has(gateways.get(files.indexOf(each)), each));
        });
    conference.pass(3_000);

    assertThat(
            chatter.waits(
                start,
                Long.MAX_VALUE,
                gateways,
                id -> id.author().equals(organiser.device().user())))
        .hasSizeGreaterThan(100)
        .allMatch(wait -> wait < 3_000);
  }

  @Test
  void aFileWaitsForTheBacklog() {
    openHalls(1, 400_000, home);
    Peer hall = gateways.get(0);
    byte[] file = draw(300_000);
    send(home, file);
    conference.pass(2_000);
    line.cut();
    chatter.unseatAt(hall);
    chatter.talk(40_000, 75);
    line.mend();
    conference.within(30_000, () -> hall.replica().status().eventsMissing() > 1_000);

    conference.within(
        60_000,
        () -> {
          tap(hall, file);
          return hall.replica().status().eventsHeld() == home.replica().status().eventsHeld();
        });

    assertThat(line.down.fileBytes).isLessThan(100_000);
    assertThat(millisToFetch(hall, file, true)).isLessThan(30_000);
  }

  private boolean has(Peer peer, byte[] file) {
    return of(peer).store.has(BlobId.of(file));
  }

  @Test
  void oneCopyCrossesToTwoHomeServersUntilTheyLoseEachOther() {
    Peer other = home("other");
    Backbone backbone = new Backbone(conference, home, other);
    openHalls(4, 256_000, home, other);
    long start = conference.steadyMillis();
    long events = line.up.events + line.down.events;

    chatter.talk(20_000, 10);
    conference.pass(3_000);

    assertThat(line.up.events + line.down.events - events).isLessThan(21 * 10);
    assertThat(chatter.p99Since(start, gateways)).isLessThan(3_000);
    assertThat(chatter.p99Since(start, List.of(home, other))).isLessThan(3_000);

    backbone.cut(home, other);
    chatter.talk(40_000, 10);
    conference.pass(3_000);

    for (List<Peer> readers : List.of(gateways, List.of(home, other))) {
      assertThat(chatter.p99Since(start, readers)).isLessThan(20_000);
      assertThat(chatter.p99Since(start + 45_000, readers)).isLessThan(3_000);
    }
  }

  @Test
  void whatATakeoverAsksForCrossesOnceThoughItWaitsForTheLine() {
    openHalls(2, 64_000, home);
    Peer first = line.carrier();
    gateways.forEach(chatter::unseatAt);
    conference.pass(2_000);
    gateways.remove(first);
    long events = line.down.events;

    first.switchOff();
    line.cutOff(first);
    chatter.talk(1_500, 150);
    conference.awaitAgreement(home, gateways.get(0));
    conference.pass(10_000);

    assertThat(line.down.events - events).isBetween(225L, 300L);
  }
}
