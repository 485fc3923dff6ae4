package harbor.node.line;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.line.NeedsMessage.Names;
import harbor.node.line.NeedsMessage.Need;
import harbor.node.line.NeedsMessage.Question;
import harbor.node.line.NeedsMessage.Request;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.room.wire.Malformed;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NeedsMessageTest {
  private final Random random = new Random(1);

  @Test
  void eachIsReadAsItWasWrittenFitsAPacketAndIsRefusedIfCutShort() {
    for (int i = 0; i < 1_000; i++) {
      NeedsMessage message = any();
      byte[] bytes = message.encode();
      byte[] cut = Arrays.copyOf(bytes, random.nextInt(bytes.length));

      assertThat(NeedsMessage.decode(bytes)).isEqualTo(message);
      assertThat(bytes.length).isLessThan(1_100);
      assertThatThrownBy(() -> NeedsMessage.decode(cut)).isInstanceOf(Malformed.class);
    }
  }

  private NeedsMessage any() {
    return switch (random.nextInt(3)) {
      case 0 ->
          new Request(
              NeedsMessage.Urgency.values()[random.nextInt(3)],
              some(NeedsMessage.ITEMS_MAX, this::need));
      case 1 -> question();
      default ->
          new Names(
              question(),
              some(NeedsMessage.ITEMS_MAX, random::nextInt),
              some(NeedsMessage.ITEMS_MAX / 4, this::room));
    };
  }

  private Need need() {
    return new Need(random.nextInt(), random.nextLong() & Event.CLOCK_MAX);
  }

  private Question question() {
    return random.nextBoolean()
        ? new Question(new UserId(random.nextInt(60_000)), EventId.VENUE)
        : new Question(null, room());
  }

  private EventId room() {
    return new EventId(random.nextLong(), random.nextLong(), random.nextInt());
  }

  private <T> List<T> some(int countMax, Supplier<T> item) {
    return Stream.generate(item).limit(random.nextInt(countMax + 1)).toList();
  }
}
