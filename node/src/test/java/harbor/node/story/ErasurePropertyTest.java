package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Action;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Deletions, a revocation, wrong clocks, restarts and a full disk meet one gateway in any order.
 */
class ErasurePropertyTest {
  /** Shortened with the delay, since a lone or full node wakes each second. */
  private static final long HOUR = 100_000;

  private static final long DAY = 24 * HOUR;

  @RepeatedTest(60)
  void aTextEndsErasedExactlyIfAnOrderIsInForceAndNeverEarly(RepetitionInfo run) {
    Story story = new Story(run.getCurrentRepetition());
    for (int step = 0; step < 24; step++) {
      story.step();
      for (Event each : story.messages)
        if (story.isErased(each)) assertThat(story.hadItsDay(each)).as("step %d", step).isTrue();
    }

    story.pass(2 * DAY + HOUR);
    assertThat(story.messages).filteredOn(story::isOrdered).allMatch(story::isErased);

    story.meetAHolderOfEveryText();
    assertThat(story.messages).allMatch(each -> story.isErased(each) == story.isOrdered(each));
  }

  private record Order(Event message, boolean isThiefs, long heardAt) {}

  private static final class Story {
    final List<Event> messages = new ArrayList<>();
    private final List<Order> orders = new ArrayList<>();
    private final Random random;
    private final Conference venue;
    private final Peer ana;
    private final Peer thief;
    private final Peer holder;
    private final Peer gateway;
    private long now;
    private long revokedAt = Long.MAX_VALUE;
    private boolean isFull;

    Story(int seed) {
      venue = new Conference(seed);
      random = new Random(venue.random.nextLong());
      ana = venue.member("Ana");
      holder = venue.member("Ben");
      gateway = venue.gateway("gateway");
      thief = new Peer(venue, venue.enrol("Olga", Role.ORGANISER));
      thief.act(new Action.Join());
      for (int i = 0; i < 8; i++) messages.add(ana.post("walrus " + i));
      venue.meet(ana, holder, gateway, thief);
      List.of(ana, holder, thief).forEach(Peer::switchOff);
    }

    void step() {
      switch (random.nextInt(9)) {
        case 0 -> delete(ana);
        case 1, 2 -> delete(thief);
        case 3 -> {
          if (random.nextInt(3) == 0) revoke();
        }
        case 4 -> gateway.restart();
        case 5 -> {
          gateway.switchOff();
          pass(random.nextInt(30) * HOUR);
          gateway.skewMillis =
              (random.nextInt(145) - 72) * (random.nextBoolean() ? HOUR : 3_600_000);
          gateway.reboot();
        }
        case 6 -> isFull = !isFull;
        default -> pass(random.nextInt(30) * HOUR);
      }
      gateway.disk.setFull(isFull);
      gateway.tell(replica -> replica.eraser().setDelay(DAY));
      gateway.tell(
          replica -> replica.putNote(new Note<>("step", Codec.TEXT), "at " + now, refusal -> {}));
      pass(2_000);
    }

    private void delete(Peer author) {
      if (isFull) return;
      Event message = messages.get(random.nextInt(messages.size()));
      boolean isThiefs = author == thief;
      if (orders.stream()
          .anyMatch(each -> each.message.equals(message) && each.isThiefs == isThiefs)) return;
      author.restart();
      pass(180_000);
      gateway.publish(author.act(new Action.Redact(message.id())));
      author.switchOff();
      orders.add(new Order(message, isThiefs, now));
    }

    private void revoke() {
      if (isFull || revokedAt <= now) return;
      gateway.publish(venue.revoke(thief.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
      revokedAt = now;
    }

    void meetAHolderOfEveryText() {
      gateway.disk.setFull(false);
      holder.restart();
      venue.air.hall(holder, gateway);
      pass(900_000);
    }

    void pass(long millis) {
      venue.pass(millis);
      now += millis;
    }

    boolean isErased(Event message) {
      return requireNonNull(gateway.disk.events().held(message.id())).isStub();
    }

    boolean isOrdered(Event message) {
      return orders.stream()
          .anyMatch(each -> each.message.equals(message) && (!each.isThiefs || revokedAt > now));
    }

    boolean hadItsDay(Event message) {
      return orders.stream()
          .filter(each -> each.message.equals(message))
          .anyMatch(each -> each.heardAt + DAY <= (each.isThiefs ? Math.min(now, revokedAt) : now));
    }
  }
}
