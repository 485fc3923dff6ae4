package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.carry.CarryingSpace;
import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Room;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Pat left the room over an hour ago. What her phone keeps of it must not go back to an older
 * reading.
 */
class FormerRoomTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;

  private record Reading(boolean isAccepted, @Nullable EventId edit, boolean isDeleted) {}

  private final Conference venue = new Conference(3);
  private final Peer olga = new Peer(venue, venue.organiser);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");
  private final Peer pat = venue.member("pat");
  private final List<Event> messages = new ArrayList<>();

  @BeforeEach
  void sheReadsTheTalkAndLeaves() {
    pat.space = new CarryingSpace(50_000);
    pat.restart();
    for (int i = 0; i < 10; i++) messages.add((i % 2 == 0 ? ana : ben).post("walrus " + i));
    venue.meet(olga, ana, ben, pat);
    assertThat(messages).allMatch(pat::shows);
    pat.act(new Action.Leave());
    venue.pass(61 * MINUTE);
  }

  @ParameterizedTest(name = "its author has said {0} things since")
  @ValueSource(ints = {0, 40})
  void aDeletedTextStaysDeletedAndIsErased(int since) {
    for (int i = 0; i < since; i++) tell(ana.post("more"));
    tell(ana.act(new Action.Redact(messages.get(0).id())));
    assertThat(readingOf(messages.get(0)).isDeleted).isTrue();

    evict();

    assertThat(readingOf(messages.get(0)).isDeleted).isTrue();
    venue.pass(25 * HOUR);
    assertThat(held(messages.get(0)).isStub()).isTrue();
  }

  @Test
  void aTextIsErasedThoughThePhoneMissedWhatItsDeletionRestsOn() {
    ana.post("unheard");
    tell(ana.act(new Action.Redact(messages.get(0).id())));
    evict();

    venue.pass(25 * HOUR);
    assertThat(held(messages.get(0)).isStub()).isTrue();

    pat.restart();
    venue.air.hall(pat, ben);
    venue.pass(10 * MINUTE);
    assertThat(held(messages.get(0)).isStub()).isTrue();
    assertThat(held(messages.get(2)).isStub()).isFalse();
  }

  @Test
  void anEditOutlastsTheDailyEviction() {
    evict();
    Event edit = ana.act(new Action.Edit(messages.get(0).id(), "seal"));
    tell(edit);

    venue.pass(37 * HOUR);

    assertThat(readingOf(messages.get(0)).edit).isEqualTo(edit.id());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noEvictionChangesHowAMessageThatStaysReads(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 12; i++) {
        Event target = messages.get(random.nextInt(messages.size()));
        Peer author = target.id().author().equals(ana.device.user()) ? ana : ben;
        if (readingAt(author, target).isDeleted) continue;
        switch (random.nextInt(4)) {
          case 0 -> messages.add(tell(author.post("later")));
          case 1 -> tell(author.act(new Action.Edit(target.id(), "seal " + i)));
          case 2 -> tell(author.act(new Action.Redact(target.id())));
          default -> tell(olga.act(new Action.Redact(target.id())));
        }
        venue.pass(10_000);
      }
      Map<Event, Reading> before = new HashMap<>();
      for (Event each : messages) if (isPlaced(each)) before.put(each, readingOf(each));
      evict();
      if (random.nextBoolean()) pat.restart();
      before.keySet().removeIf(each -> !isPlaced(each));
      assertThat(before).hasSizeGreaterThanOrEqualTo(10);
      before.forEach((each, reading) -> assertThat(readingOf(each)).isEqualTo(reading));
    }
  }

  @Test
  void talkThatABanHasWithdrawnStaysWithdrawn() {
    Peer apart = new Peer(venue, venue.enrol("Oda", Role.ORGANISER));
    tell(apart.device.enrolment());
    tell(apart.act(new Action.Join()));
    tell(apart.act(new Action.Ban(ben.device.user(), "")));
    apart.switchOff();
    assertThat(readingOf(messages.get(1)).isAccepted).isFalse();

    evict();

    assertThat(readingOf(messages.get(1)).isAccepted).isFalse();
  }

  /** Her phone overhears it. */
  private Event tell(Event event) {
    olga.publish(event);
    pat.overhear(venue.organiser, new Item.Slice(null, event.bytes(), false, false, 1));
    venue.pass(100);
    return event;
  }

  private void evict() {
    List<Event> first = Passerby.chatterTo(pat, venue);
    for (int i = 0; i < 40; i++) {
      Passerby.chatterTo(pat, venue);
      venue.pass(1_000);
    }
    assertThat(first).anyMatch(each -> !pat.holds(each));
  }

  private boolean isPlaced(Event event) {
    return pat.replica().history().placed(event.id()) != null;
  }

  private Event held(Event event) {
    return requireNonNull(pat.disk.events().held(event.id()));
  }

  private Reading readingOf(Event message) {
    return readingAt(pat, message);
  }

  private Reading readingAt(Peer node, Event message) {
    Room room = requireNonNull(node.replica().room(venue.creation.id()));
    Entry entry = room.entry(requireNonNull(node.replica().history().placed(message.id())));
    Placed edit = entry.edit();
    return new Reading(
        entry.verdict().isAccepted(), edit == null ? null : edit.id(), entry.redaction() != null);
  }
}
