package harbor.sync.pull;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Event;
import harbor.room.graph.OrderKey;
import harbor.room.window.Page;
import harbor.room.window.PageEnd;
import harbor.room.window.PageQuery;
import harbor.sync.NoPages;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LostOrphanTest {
  private static final List<Event> TALK = IntStream.range(0, 40).mapToObj(PullTest::said).toList();
  private static final Event ENROLMENT = Samples.CY.enrolment();

  private final Row row = new Row();

  @Test
  void aSingleEventOfAnUnknownDeviceIsHadThroughAStranger() {
    List<Event> common =
        PullTest.withRoom(IntStream.range(0, 20).mapToObj(PullTest::said).toList());
    Event last = PullTest.said(20);
    Event enrolment = Samples.CY.enrolment();
    List<Event> all = new ArrayList<>(common);
    all.addAll(List.of(last, enrolment));
    Rig phone = row.add(Samples.BEN, common, PullTest.ROOM);
    row.add(Samples.ANA, List.of());
    row.add(Samples.GATEWAY, all);
    phone.orphansTheForged = true;
    phone.forged.add(last);

    row.start();
    for (int second = 0; second < 60; second++) {
      row.pass(1_000);
      if (phone.shelf.holds(enrolment.id())) phone.forged.clear();
    }

    assertThat(phone.shelf.holds(last.id())).isTrue();
  }

  /** A sweep for so few asks for no needs, and the relay cannot say who has signed them. */
  @ParameterizedTest(name = "the room has a gap: {0}")
  @CsvSource({"false, 15000", "true, 3000"})
  void severalThatComeThroughARelayDoNotWaitUntilTheyLapse(boolean hasGap, long millis) {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(TALK.subList(0, 35)), PullTest.ROOM);
    if (hasGap) phone.shelf.gaps.add(PullTest.ROOM);
    row.add(Samples.ANA, List.of());
    addGateway();
    phone.orphansTheForged = true;
    phone.forged.addAll(TALK.subList(35, 40));
    row.lie =
        item -> {
          if (isPartOf(ENROLMENT.id().hint(), item)) phone.forged.clear();
          return item;
        };

    row.start();
    row.pass(millis);

    assertThat(TALK).allMatch(each -> phone.shelf.holds(each.id()));
    assertThat(phone.shelf.gaps).isEmpty();
  }

  /** A relay that holds it takes a second request for a sign of a twin, and asks its own source. */
  @ParameterizedTest(name = "the relay holds the enrolment: {0}")
  @ValueSource(booleans = {false, true})
  void anEnrolmentThatFailsToComeIsSoonAskedForAgain(boolean relayHoldsIt) {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(TALK.subList(0, 20)), PullTest.ROOM);
    row.add(Samples.ANA, relayHoldsIt ? List.of(ENROLMENT) : List.of());
    addGateway();

    assertGetsOverALostEnrolment(phone, TALK.subList(20, 40));
  }

  /** So few are left that a sweep would not ask what they need. */
  @Test
  void soIsOneThatAPageNamed() {
    Rig phone = row.add(Samples.BEN, PullTest.withRoom(List.of()), PullTest.ROOM);
    row.add(Samples.ANA, List.of());
    addGateway().shelf.paging =
        new NoPages(Set.of()) {
          @Override
          public Page page(PageQuery query) {
            return new Page(talkAndEnrolment(), PageEnd.at(new OrderKey(0, PullTest.ROOM)), 1);
          }
        };

    assertGetsOverALostEnrolment(phone, TALK.subList(35, 40));
  }

  private Rig addGateway() {
    return row.add(Samples.GATEWAY, PullTest.withRoom(talkAndEnrolment()));
  }

  private static List<Event> talkAndEnrolment() {
    return Stream.concat(Stream.of(ENROLMENT), TALK.stream()).toList();
  }

  private void assertGetsOverALostEnrolment(Rig phone, List<Event> orphans) {
    int hint = ENROLMENT.id().hint();
    phone.orphansTheForged = true;
    phone.forged.addAll(orphans);
    row.lie = item -> isPartOf(hint, item) ? new Item.Lack(null, List.of(hint)) : item;
    row.start();
    for (int i = 0; i < 100 && row.carried(Item.Lack.class).isEmpty(); i++) row.pass(100);
    row.pass(1_000);
    assertThat(orphans).noneMatch(each -> phone.shelf.holds(each.id()));

    row.lie = item -> item;
    phone.forged.clear();
    row.pass(10_000);

    assertThat(phone.shelf.holds(ENROLMENT.id())).isTrue();
    assertThat(TALK).allMatch(each -> phone.shelf.holds(each.id()));
  }

  private static boolean isPartOf(int hint, Item item) {
    return item instanceof Item.Slice slice
        && slice.first() != null
        && slice.first().hint() == hint;
  }
}
