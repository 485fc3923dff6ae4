package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.sync.NoPages;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On whose word sync tells its node that a room is whole. The node then tries to prove that. */
class GapClosingTest {
  private static final EventId ROOM = PullTest.ROOM;
  private static final List<Event> TALK = conversation(300);

  private final Row row = new Row();

  @Test
  void aStrangerThatHasOnlyTheSamePageNeverPassesForAKeeper() {
    Rig phone = phoneWithALooseEnd();
    row.add(Samples.ANA, PullTest.withRoom(TALK.subList(240, 300)));
    row.start();
    row.pass(900_000);

    assertThat(phone.shelf.gaps).contains(ROOM);
  }

  @Test
  void aStrangerThatHasGivenTheWholeRoomClosesIt() {
    Rig phone = phoneWithAGap();
    row.add(Samples.ANA, PullTest.withRoom(TALK));
    row.start();
    row.pass(900_000);

    assertThat(phone.sync.heldCount()).isEqualTo(301);
    assertThat(phone.shelf.gaps).isEmpty();
  }

  @Test
  void aKeeperClosesItThoughACitedMessageIsLostForGood() {
    Rig phone = phoneWithAGap();
    row.add(Samples.GATEWAY, PullTest.withRoom(TALK.subList(1, 300)));
    row.start();
    row.pass(30_000);

    assertThat(phone.shelf.gaps).isEmpty();
  }

  @Test
  void oneThatOpensAfterALongQuietIsClosedAtOnce() {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(TALK), ROOM);
    row.add(Samples.GATEWAY, PullTest.withRoom(TALK));
    row.start();
    row.pass(600_000);

    phone.shelf.gaps.add(ROOM);
    row.pass(5_000);

    assertThat(phone.shelf.gaps).isEmpty();
  }

  @Test
  void oneThatOutlastsTheKeepersWordIsSweptAgainSoonAndThenOnceAMinute() {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(TALK), ROOM);
    row.add(Samples.GATEWAY, PullTest.withRoom(TALK));
    phone.shelf.gaps.add(ROOM);
    List<Boolean> words = new ArrayList<>();
    phone.shelf.paging =
        new NoPages(phone.shelf.gaps) {
          @Override
          public void whole(EventId room, boolean byKeeper) {
            words.add(byKeeper);
          }
        };
    row.start();

    row.pass(25_000);
    assertThat(words).hasSizeGreaterThanOrEqualTo(3);
    row.pass(600_000);
    assertThat(words).hasSizeBetween(14, 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeepersCountOutlastsTheKeeper(boolean neighbourIsMember) {
    Rig phone = neighbourIsMember ? phoneWithALooseEnd() : phoneWithAGap();
    meetKeeperThatLeavesAtOnce(phone);
    List<Event> both = new ArrayList<>(TALK);
    both.subList(40, 240).clear();
    Rig neighbour = row.add(Samples.ANA, PullTest.withRoom(both));
    if (neighbourIsMember) neighbour.shelf.joined.add(ROOM);
    row.start();
    row.pass(900_000);

    assertThat(phone.shelf.gaps).contains(ROOM);
  }

  /** Only a keeper's word can close such a gap. */
  private Rig phoneWithALooseEnd() {
    Rig phone = phoneWithAGap();
    phone.shelf.paging =
        new NoPages(phone.shelf.gaps) {
          @Override
          public void whole(EventId room, boolean byKeeper) {
            if (byKeeper) super.whole(room, true);
          }
        };
    return phone;
  }

  private Rig phoneWithAGap() {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(TALK.subList(240, 300)), ROOM);
    phone.shelf.gaps.add(ROOM);
    return phone;
  }

  private static void meetKeeperThatLeavesAtOnce(Rig phone) {
    Tap tap = phone.attach(new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true));
    phone.hear(tap, Samples.GATEWAY, new Item.Pulse(0));
    phone.pass(2_000);
    byte[] count = Answer.bare(Answer.Form.UNKNOWN, true, TALK.size()).encode();
    for (Item.Query query : tap.sent(Item.Query.class))
      if (query.question().topic() == ROOM.hint())
        phone.hear(tap, Samples.GATEWAY, new Item.Reply(null, query.tag(), 0, 1, count));
    phone.pass(100);
    assertThat(phone.sync.progress().missingCount()).isEqualTo(240);
    phone.sync.peerLeft(tap, Rig.PEER);
  }

  private static List<Event> conversation(int length) {
    List<Event> talk = new ArrayList<>();
    for (int clock = 0; clock < length; clock++) {
      List<EventId> parents = clock == 0 ? List.of() : List.of(talk.get(clock - 1).id());
      Body body = new Body.Message("hello");
      talk.add(
          Samples.CY.sign(new Draft(ROOM, 0, null, clock, null, Samples.JOINED, parents, body)));
    }
    return talk;
  }
}
