package harbor.sync.custody;

import static harbor.sync.Samples.ANA;
import static harbor.sync.Samples.BEN;
import static harbor.sync.Samples.CY;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana has just started, and Ben holds all that she has signed. */
class OwnEventQueryTest {
  private static final long HOLD_MILLIS = 9_500;
  private static final Event FIRST = Samples.message(1, "first");
  private static final Event LAST = Samples.message(2, "last");
  private static final List<Event> ALL = List.of(FIRST, LAST);
  private static final List<Event> BACKUP = List.of(FIRST);

  @Test
  void aWholeDiskSendsSoonAfterTheAnswer() {
    Phone ana = new Phone(ANA, ALL).hears(answerTo(question()));
    assertThat(ana.rig.sync.recall().missesOwnEvents()).isFalse();
    assertThat(ana.rig.sync.holdsSendsUntil()).isLessThan(HOLD_MILLIS);
  }

  @Test
  void anOldDiskWaitsUntilItsLastEventIsBack() {
    Phone ana = new Phone(ANA, BACKUP).hears(answerTo(question()));
    assertThat(ana.rig.sync.recall().missesOwnEvents()).isTrue();

    ana.hears(frame(BEN, new Item.Slice(null, LAST.bytes(), false, false, 0)));
    assertThat(ana.rig.sync.recall().missesOwnEvents()).isFalse();
  }

  @Test
  void noFlippedBitInTheAnswerMakesAWholeDiskWait() {
    byte[] answer = answerTo(question());
    assertThat(
            bitsOf(answer)
                .filter(
                    bit ->
                        new Phone(ANA, ALL)
                            .hears(flip(answer, bit))
                            .rig
                            .sync
                            .recall()
                            .missesOwnEvents()))
        .isEmpty();
  }

  @Test
  void noFlippedBitInTheAnswerLetsAnOldDiskSignEarly() {
    byte[] answer = answerTo(question());
    assertThat(
            bitsOf(answer)
                .filter(bit -> new Phone(ANA, BACKUP).hears(flip(answer, bit)).maySignEarly()))
        .isEmpty();
  }

  /** With her name damaged, Ben answers truly that he holds nothing of that device. */
  @Test
  void noFlippedBitInTheQuestionLetsAnOldDiskSignEarly() {
    byte[] question = question();
    assertThat(
            bitsOf(question)
                .filter(
                    bit ->
                        new Phone(ANA, BACKUP).hears(answerTo(flip(question, bit))).maySignEarly()))
        .isEmpty();
  }

  @Test
  void anAnswerToAnotherDeviceIsNotTakenForOnesOwn() {
    Phone cy = new Phone(CY, BACKUP).hears(answerTo(question()));
    assertThat(cy.rig.sync.recall().missesOwnEvents()).isFalse();
    assertThat(cy.rig.sync.holdsSendsUntil()).isEqualTo(HOLD_MILLIS);
  }

  @Test
  void aLiarKeepsAWholeDiskWaitingFor13SecondsAtMost() {
    Phone ana = new Phone(ANA, ALL);
    for (int second = 0; second < 45; second++) {
      ana.rig.hear(ana.link, CY, new Item.Recalled(ANA.id(), List.of(second)));
      assertThat(ana.rig.sync.recall().missesOwnEvents())
          .as("after %d s", second)
          .isEqualTo(second < 13);
      ana.rig.pass(1_000);
    }
  }

  @Test
  void theLongestAnswerFitsTheSmallestFrame() {
    List<Event> many = IntStream.range(0, 60).mapToObj(Samples::numbered).toList();
    Phone ben = new Phone(BEN, many).hears(question());
    assertThat(ben.link.sent(Item.Recalled.class).get(0).hints())
        .hasSize(OwnEventResponder.HINTS_MAX);
  }

  private static byte[] question() {
    return frame(ANA, new Item.Recall(FIRST.clock()));
  }

  /** An empty frame, if Ben does not answer. */
  private static byte[] answerTo(byte[] question) {
    Phone ben = new Phone(BEN, ALL).hears(question);
    return frame(BEN, ben.link.sent(Item.Recalled.class).toArray(Item[]::new));
  }

  private static byte[] frame(Device sender, Item... items) {
    return new Frame(Frame.tagOf(sender.venue()), sender.id(), false, List.of(items)).encode();
  }

  private static IntStream bitsOf(byte[] frame) {
    return IntStream.range(0, Byte.SIZE * frame.length);
  }

  private static byte[] flip(byte[] frame, int bit) {
    byte[] damaged = frame.clone();
    damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
    return damaged;
  }

  private static final class Phone {
    final Rig rig;
    final Tap link;

    Phone(Device device, List<Event> held) {
      rig = new Rig(device, held);
      link = rig.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 244);
    }

    Phone hears(byte[] frame) {
      rig.sync.heard(link, Rig.PEER, frame);
      rig.pass(500);
      return this;
    }

    boolean maySignEarly() {
      return rig.sync.holdsSendsUntil() < HOLD_MILLIS && !rig.sync.recall().missesOwnEvents();
    }
  }
}
