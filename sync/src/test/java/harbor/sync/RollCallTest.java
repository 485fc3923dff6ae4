package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ana is a leaf among a hundred, and holds the enrolments of seventy. */
class RollCallTest {
  private final List<Device> crowd =
      IntStream.range(100, 200).mapToObj(user -> Samples.device(user, Role.ATTENDEE)).toList();
  private final Rig rig = new Rig(Samples.ANA, List.of());
  private final Tap air = rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, 244);

  @BeforeEach
  void meetTheCrowd() {
    rig.shelf.known.addAll(crowd.subList(0, 70));
    hearTheCrowd();
  }

  private void hearTheCrowd() {
    for (int round = 0; round < 2; round++)
      for (Device each : crowd) rig.hear(air, each, new Item.Recall(0));
  }

  @Test
  void aHeavyRushRestoresASpentReserveButOnlyOnce() {
    talk(0, 500);
    answersUntilTheReserveIsSpent();

    talk(200, 10);
    int afterTheFirst = answersUntilTheReserveIsSpent();
    talk(400, 10);

    assertThat(afterTheFirst).isGreaterThan(answersUntilTheReserveIsSpent() * 5 / 4);
  }

  @Test
  void whatTheRollCallHasNotBroughtIsAskedForByName() {
    for (int second = 0; second < 40; second++) {
      rig.hear(air, Samples.BEN, Samples.hubsBeacon());
      rig.pass(1_000);
    }

    List<Item.WhoIs> questions = air.sent(Item.WhoIs.class);
    assertThat(questions.get(0).devices()).isEmpty();
    assertThat(questions)
        .flatMap(Item.WhoIs::devices)
        .containsAll(crowd.stream().skip(70).map(Device::id).toList())
        .doesNotContain(crowd.get(0).id());
  }

  private void talk(int from, long gapMillis) {
    hearTheCrowd();
    for (int i = from; i < from + 200; i++) {
      Item talk = new Item.Slice(null, message(i).bytes(), false, false, 0);
      rig.hear(air, Samples.BEN, Samples.hubsBeacon(), talk);
      rig.pass(gapMillis);
    }
  }

  private Event message(int number) {
    EventId room = new EventId(7L << 32, 0, 0);
    Body body = new Body.Message("hello");
    return crowd
        .get(number % crowd.size())
        .sign(new Draft(room, 0, null, number, null, Samples.JOINED, List.of(), body));
  }

  private int answersUntilTheReserveIsSpent() {
    List<Integer> hints = IntStream.range(0, 50).mapToObj(i -> message(i).id().hint()).toList();
    for (int answers = 0; ; answers++) {
      air.sent().clear();
      hearTheCrowd();
      rig.hear(
          air,
          Samples.BEN,
          new Item.Want(Samples.ANA.id(), hints, List.of(), true, Item.Manner.PLAIN));
      rig.pass(30_000);
      if (air.sent(Item.Share.class).isEmpty()) return answers;
    }
  }
}
