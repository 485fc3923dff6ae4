package harbor.node.commit;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.link.Organiser;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.Role;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PooledNotaryTest {
  private static final Action CREATE = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);

  private final Organiser organiser = new Organiser(1);
  private final Device ana = organiser.device(Role.ATTENDEE);
  private final Device ben = organiser.device(Role.ATTENDEE);
  private final Venue venue = ana.venue();
  private int checks;

  private final Notary counting =
      new Notary() {
        @Override
        public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
          checks++;
          return Notary.super.isSignedBy(event, venue, key);
        }
      };

  static Stream<Executor> pools() {
    return Stream.of(Runnable::run, never -> {}, work -> new Thread(work).start());
  }

  @ParameterizedTest
  @MethodSource("pools")
  void itAdmitsJustWhatAPlainNotaryDoes(Executor pool) throws Refused {
    compareWithPlain(pool, false);
    compareWithPlain(pool, true);
  }

  private void compareWithPlain(Executor pool, boolean foresees) throws Refused {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Device device = (i % 8 == 0 ? new Organiser(2 + i) : organiser).device(Role.ATTENDEE);
      Event creation = history(Notary.PLAIN).compose(device, EventId.VENUE, CREATE, i);
      for (Event each : List.of(device.enrolment(), creation))
        events.addAll(List.of(each, each, forged(each)));
    }
    Collections.shuffle(events, new Random(1));
    History plain = history(Notary.PLAIN);
    Notary notary = new PooledNotary(Notary.PLAIN, pool, 3);
    History pooled = history(notary);
    Set<Admission> seen = new HashSet<>();
    for (int from = 0; from < events.size(); from += 60) {
      List<Event> group = events.subList(from, from + 60);
      if (foresees) notary.foresee(venue, () -> copiesOf(events));
      pooled.expect(group);
      for (Event event : group) {
        Admission admission = pooled.add(event);
        assertThat(admission).isEqualTo(plain.add(event));
        seen.add(admission);
      }
    }
    assertThat(seen).contains(Admission.STORED, Admission.BAD_SIGNATURE, Admission.UNKNOWN_DEVICE);
  }

  @Test
  void whatWasForeseenIsCheckedOnceAndBeforeItIsAdded() throws Refused {
    Event creation = history(Notary.PLAIN).compose(ana, EventId.VENUE, CREATE, 1);
    List<Event> events = List.of(ana.enrolment(), creation, forged(creation));
    Notary notary = new PooledNotary(counting, Runnable::run, 1);
    History history = history(notary);

    notary.foresee(venue, () -> copiesOf(events));
    notary.foresee(venue, () -> copiesOf(events));
    assertThat(checks).isEqualTo(2);
    history.expect(events);

    assertThat(events.stream().map(history::add))
        .containsExactly(Admission.STORED, Admission.STORED, Admission.BAD_SIGNATURE);
    assertThat(checks).isEqualTo(2);
  }

  @Test
  void aWrongGuessAtADevicesKeyLetsNothingInAndKeepsNothingOut() throws Refused {
    Event own = history(Notary.PLAIN).compose(ana, EventId.VENUE, CREATE, 1);
    Device standIn = new Device(venue, ana.enrolment(), ben.key());
    Event imposture = history(Notary.PLAIN).compose(standIn, EventId.VENUE, CREATE, 2);
    Notary notary = new PooledNotary(Notary.PLAIN, Runnable::run, 1);
    History history = history(notary);
    history.add(ana.enrolment());
    // Ben's key is now taken for that of Ana's device, as after a false enrolment with its tag.
    assertThat(notary.isSignedBy(imposture, venue, ben.key().verifyingKey())).isTrue();

    notary.foresee(venue, () -> List.of(own, imposture));

    assertThat(history.add(imposture)).isEqualTo(Admission.BAD_SIGNATURE);
    assertThat(history.add(own)).isEqualTo(Admission.STORED);
  }

  @Test
  void ofAFloodOnlySoManyWaitAndTheNodesOwnGroupGoesFirst() throws Refused {
    Event creation = history(Notary.PLAIN).compose(ana, EventId.VENUE, CREATE, 1);
    List<Event> checked = new ArrayList<>();
    Notary noting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
            checked.add(event);
            return false;
          }
        };
    List<Runnable> workers = new ArrayList<>();
    Notary notary = new PooledNotary(noting, workers::add, 3);
    history(notary).add(ana.enrolment());

    for (int i = 0; i < 3 * PooledNotary.FORESEEN_MAX; i++) {
      Event forgery = creation.withSignature(ByteBuffer.allocate(64).putInt(i).array());
      notary.foresee(venue, () -> List.of(forgery));
    }
    notary.expect(venue, () -> List.of(new Notary.Claim(creation, ana.key().verifyingKey())));
    workers.forEach(Runnable::run);

    assertThat(workers).hasSize(3);
    assertThat(checked).hasSize(1 + PooledNotary.FORESEEN_MAX).startsWith(creation);
  }

  @Test
  void anAnswerIsGoodOnlyForItsKeyAndItsVenue() throws Refused {
    Event event = history(Notary.PLAIN).compose(ana, EventId.VENUE, CREATE, 1);
    VerifyingKey key = ana.key().verifyingKey();
    Notary notary = new PooledNotary(Notary.PLAIN, Runnable::run, 1);
    notary.expect(
        venue,
        () -> List.of(new Notary.Claim(event, key), new Notary.Claim(ben.enrolment(), null)));
    Venue other = new Organiser(2).device(Role.ATTENDEE).venue();

    assertThat(notary.isSignedBy(event, venue, key)).isTrue();
    assertThat(notary.isSignedBy(event, venue, ben.key().verifyingKey())).isFalse();
    assertThat(notary.isSignedBy(event, other, key)).isFalse();
    assertThat(notary.isSignedBy(ben.enrolment(), venue, key)).isFalse();
    assertThat(notary.isGenuine(ben.enrolment(), other)).isFalse();
  }

  @Test
  void whatANodeHasJustSignedIsNotChecked() throws Refused {
    History history = history(counting);
    history.add(ana.enrolment());
    Event own = history.compose(ana, EventId.VENUE, CREATE, 1);

    assertThat(history.add(own)).isEqualTo(Admission.STORED);
    assertThat(checks).isZero();
    assertThat(history.add(forged(own))).isEqualTo(Admission.BAD_SIGNATURE);
  }

  /** So it is with a draft for a browser, whose key the node does not have. */
  @Test
  void unlessItWasSignedWithAKeyThatIsNotEnrolled() throws Refused {
    History history = history(counting);
    history.add(ana.enrolment());
    Device standIn = new Device(venue, ana.enrolment(), ben.key());

    assertThat(history.add(history.compose(standIn, EventId.VENUE, CREATE, 1)))
        .isEqualTo(Admission.BAD_SIGNATURE);
    assertThat(history.add(history.compose(ben, EventId.VENUE, CREATE, 1)))
        .isEqualTo(Admission.UNKNOWN_DEVICE);
  }

  private History history(Notary notary) {
    return new History(venue, new MemoryEventStore(), notary, new History.Observer() {});
  }

  private static List<Event> copiesOf(List<Event> events) {
    return events.stream().map(each -> Event.decode(each.bytes())).toList();
  }

  private static Event forged(Event event) {
    byte[] bytes = event.bytes().clone();
    bytes[bytes.length - 40] ^= 1;
    return Event.decode(bytes);
  }
}
