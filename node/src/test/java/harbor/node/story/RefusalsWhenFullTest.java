package harbor.node.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.store.Codec;
import harbor.node.store.MemoryStore;
import harbor.node.store.Note;
import harbor.node.store.Store;
import harbor.node.time.Clock;
import harbor.room.Refused;
import harbor.room.event.Notary;
import harbor.room.identity.Role;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The store is so large that it takes two seconds to undo a failed write. */
class RefusalsWhenFullTest implements Clock {
  private final Conference venue = new Conference(1);
  private final MemoryStore disk = new MemoryStore();
  private final List<Refused.Reason> refusals = new ArrayList<>();
  private long millis;
  private int rollbacks;

  @Test
  void aFullServerDoesNotReadItsIndexesAgainForEachWriteThatItRefuses() {
    Replica home =
        new Replica(venue.enrol("Home", Role.HOME), slowStore(), Notary.PLAIN, this, new Random(1));
    home.advance();
    disk.setFull(true);

    for (int i = 0; i < 100; i++) writeAfter(300, home);

    assertThat(refusals).hasSize(100).containsOnly(Refused.Reason.STORAGE_FULL);
    assertThat(rollbacks).isOne();

    disk.setFull(false);
    writeAfter(1_000, home);
    assertThat(refusals).hasSize(100);
    assertThat(home.note("key")).isNotNull();
  }

  @Test
  void aRepeatOfWhatItHoldsIsConfirmedMeanwhile() {
    Replica home =
        new Replica(venue.enrol("Home", Role.HOME), slowStore(), Notary.PLAIN, this, new Random(1));
    List<Boolean> confirmed = new ArrayList<>();
    home.publish(venue.organiser.enrolment(), refusal -> confirmed.add(refusal == null));
    home.advance();
    disk.setFull(true);
    writeAfter(300, home);

    home.publish(venue.organiser.enrolment(), refusal -> confirmed.add(refusal == null));
    writeAfter(300, home);

    assertThat(confirmed).containsExactly(true, true);
  }

  private void writeAfter(long pauseMillis, Replica home) {
    millis += pauseMillis;
    home.putNote(
        new Note<>("key", Codec.TEXT),
        "value",
        refusal -> {
          if (refusal != null) refusals.add(refusal.reason());
        });
    home.advance();
  }

  private Store slowStore() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (store, method, arguments) -> {
              if (method.getName().equals("rollback")) {
                rollbacks++;
                millis += 2_000;
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
              }
            });
  }

  @Override
  public long steadyMillis() {
    return millis;
  }

  @Override
  public long wallMillis() {
    return venue.wallMillis() + millis;
  }
}
