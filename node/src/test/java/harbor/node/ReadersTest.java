package harbor.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.store.Codec;
import harbor.node.store.MemoryStore;
import harbor.node.store.Note;
import harbor.node.store.StorageException;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.graph.Placed;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReadersTest {
  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final Replica replica =
      new Replica(device(1), new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, random);
  private final Event bad = device(2).enrolment();
  private final Event good = device(3).enrolment();

  @Test
  void aListenerThatThrowsMissesOnlyThatCall() {
    List<Event> heardByFaulty = new ArrayList<>();
    List<Event> heardBySound = new ArrayList<>();
    listen(
        event -> {
          if (event.equals(bad)) throw new ClassCastException();
          heardByFaulty.add(event);
        });
    listen(heardBySound::add);

    replica.publish(bad, refusal -> {});
    replica.publish(good, refusal -> {});
    replica.advance();

    assertThat(heardByFaulty).contains(good).doesNotContain(bad);
    assertThat(heardBySound).contains(bad, good);
    assertThat(replica.readers().faultCount()).isEqualTo(1);
  }

  @Test
  void anAnswerThatThrowsKeepsNoOtherBack() {
    List<Event> confirmed = new ArrayList<>();
    replica.publish(
        bad,
        refusal -> {
          throw new IllegalStateException();
        });
    replica.publish(good, refusal -> confirmed.add(good));
    replica.advance();

    assertThat(confirmed).containsExactly(good);
  }

  @Test
  void aFailureOfTheStoreUnderAListenerStillStopsTheNode() {
    listen(
        event -> {
          throw new StorageException(StorageException.Reason.DAMAGED, "a bad page", null);
        });

    assertThatThrownBy(replica::advance).isInstanceOf(StorageException.class);
  }

  @Test
  void aNodeOutlivesAWatcherThatThrowsAndAQuestionThatOverflowsTheStack() throws Exception {
    try (Node node = new Node(replica)) {
      node.watch(
          () -> {
            throw new IllegalStateException();
          });
      node.start();

      var overflowed =
          node.ask(
              each -> {
                throw new StackOverflowError();
              });
      assertThatThrownBy(() -> overflowed.get(1, MINUTES))
          .hasCauseInstanceOf(StackOverflowError.class);
      assertThat(node.ask(each -> each.readers().faultCount()).get(1, MINUTES)).isPositive();
    }
  }

  @Test
  void aNodeOutlivesATaskThatThrowsAndRefusesANoteThatCannotBeMade() throws Exception {
    try (Node node = new Node(replica)) {
      node.start();
      CompletableFuture<@Nullable Refused> answer = new CompletableFuture<>();
      Note<Integer> note = new Note<>("number", Codec.INT);

      node.tell(
          each -> {
            throw new IllegalStateException();
          });
      node.tell(each -> each.reviseNote(note, last -> requireNonNull(last) + 1, answer::complete));

      assertThat(answer.get(1, MINUTES)).isNotNull();
      assertThat(node.ask(each -> each.readers().faultCount()).get(1, MINUTES)).isEqualTo(2);
    }
  }

  private void listen(Consumer<Event> onPlaced) {
    replica.listen(
        new Listener() {
          @Override
          public void placed(Placed placed) {
            onPlaced.accept(placed.event());
          }
        });
  }

  private Device device(int user) {
    PrintedBadge badge =
        PrintedBadge.issue(organiser, new UserId(user), Role.ATTENDEE, "Guest", random);
    return Device.enrol(badge, SigningKey.generate(random));
  }
}
