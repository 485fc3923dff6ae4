package harbor.lab.bench.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

/** The benchmark's checks can fail. */
class ReadingTest {
  private final Ledger ledger = new Ledger();
  private final Latencies latencies = new Latencies();
  private final Reading reading = new Reading(ledger, "room", true);
  private final Ledger.Message first = confirmed();
  private final Ledger.Message second = confirmed();

  private Ledger.Message confirmed() {
    Ledger.Message message = ledger.enter("room", "hello", System.nanoTime(), latencies);
    message.fate = Ledger.Fate.CONFIRMED;
    return message;
  }

  private static ArrayNode timeline(Ledger.Message... messages) {
    ArrayNode events = JsonNodeFactory.instance.arrayNode();
    for (Ledger.Message message : messages) {
      ObjectNode event = events.addObject().put("type", "m.room.message").put("sender", "ana");
      event.putObject("content").put("body", message.text);
      event.put("event_id", "$" + message.serial);
      ObjectNode unsigned = event.putObject("unsigned");
      unsigned.put("chat.harbor.order", "key" + message.serial);
      unsigned.put("chat.harbor.previous", "$" + (message.serial - 1));
    }
    return events;
  }

  @Test
  void aMessageIsMissingUntilItComesAndIsTimedOnce() {
    reading.takeTimeline(timeline(first), false);
    assertThat(reading.countMissing(ledger.owed())).isEqualTo(1);

    reading.takeTimeline(timeline(first, second), true);
    assertThat(reading.countMissing(ledger.owed())).isZero();
    assertThat(latencies.count()).isEqualTo(2);
    assertThat(ledger.faults()).isEmpty();
  }

  @Test
  void whatWasSaidBeforeAPageOpenedIsOwedButNotTimed() {
    reading.noteAbsenceUntil(second.dueNanos + 1);
    Ledger.Message third = ledger.enter("room", "hello", second.dueNanos + 1, latencies);
    reading.takeTimeline(timeline(second, third), true);

    assertThat(reading.countMissing(ledger.owed())).isEqualTo(1);
    assertThat(latencies.count()).isEqualTo(1);
  }

  /** Its first host left the earlier message to be scrolled to, and its next host is behind. */
  @Test
  void aHostThatCatchesUpOvertakesNothingThatAnotherHostGave() {
    reading.takeTimeline(timeline(), true);
    reading.takeTimeline(timeline(second), false);
    reading.noteMove();
    reading.takeTimeline(timeline(), true);
    reading.takeTimeline(timeline(first, second), false);

    assertThat(ledger.faults()).isEmpty();
  }

  @Test
  void aMessageMustNotComeFirstThoughItHasNoLink() {
    Ledger other = new Ledger();
    Reading reader = new Reading(other, "room", false);
    Ledger.Message earlier = other.enter("room", "hello", 0, latencies);
    ArrayNode unlinked = timeline(other.enter("room", "again", 0, latencies));
    unlinked.get(0).withObjectProperty("unsigned").remove("chat.harbor.previous");

    reader.takeTimeline(unlinked, false);
    reader.takeTimeline(timeline(earlier), false);

    assertThat(other.faults()).containsKey("overtaken");
  }

  @Test
  void aRepeatAWrongOrderAndARefusedMessageAreFaults() {
    reading.takeTimeline(timeline(second, first), false);
    reading.takeTimeline(timeline(second), false);
    first.fate = Ledger.Fate.REFUSED;

    assertThat(ledger.faults())
        .containsOnlyKeys("unsorted timeline", "overtaken", "given twice", "refused, yet read");
  }
}
