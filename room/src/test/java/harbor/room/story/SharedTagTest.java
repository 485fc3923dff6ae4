package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Admission;
import harbor.room.History;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.graph.EventStore;
import harbor.room.graph.MemoryEventStore;
import harbor.room.identity.EncryptionKey;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a forged event costs to refuse, when one badge has many enrolments for its device. */
class SharedTagTest {
  /** Found by a search of three million seeds. */
  private static final List<SigningKey> KEYS_WITH_ONE_TAG =
      IntStream.of(210347, 261271, 702175, 775528, 1144808)
          .mapToObj(seed -> new SigningKey(ByteBuffer.allocate(32).putInt(seed).array()))
          .toList();

  private final Random random = new Random(1);
  private final PrintedBadge badge =
      PrintedBadge.issue(SigningKey.generate(random), new UserId(2), Role.ATTENDEE, "Eve", random);
  private final List<Device> devices =
      KEYS_WITH_ONE_TAG.stream().map(key -> Device.enrol(badge, key)).toList();
  private final EventStore store = new MemoryEventStore();
  private final History history = start();
  private int checks;
  private int enrolmentsRead;

  @Test
  void oneKeyThatIsEnrolled490TimesIsTriedOnceAndNotReadAgain() {
    VerifyingKey key = KEYS_WITH_ONE_TAG.get(0).verifyingKey();
    for (int i = 0; i < 490; i++) {
      Event enrolment = Enrolment.sign(badge, key, EncryptionKey.of(SigningKey.generate(random)));
      assertThat(history.add(enrolment)).isEqualTo(Admission.STORED);
    }
    enrolmentsRead = 0;

    assertThat(checksToRefuseAForgery()).isEqualTo(1);
    assertThat(history.keysOf(devices.get(0).id())).hasSize(1);
    assertThat(enrolmentsRead).isZero();
    assertThat(history.enrolments(devices.get(0).id())).isEqualTo(store.enrolmentsOf(user()));
  }

  @Test
  void fourKeysWithOneTagAllSignForTheirDevice() {
    for (Device device : devices.subList(0, 4)) history.add(device.enrolment());

    for (Device device : devices.subList(0, 4))
      assertThat(history.add(signedBy(device))).isEqualTo(Admission.STORED);
    assertThat(checksToRefuseAForgery()).isEqualTo(4);
    assertThat(start().hasOverdrafts()).isFalse();
  }

  @Test
  void aFifthOverdrawsTheBadgeForGoodAndItsEventsAreNoLongerChecked() {
    for (Device device : devices) history.add(device.enrolment());

    assertThat(checksToRefuseAForgery()).isZero();
    assertThat(history.add(signedBy(devices.get(0)))).isEqualTo(Admission.OVERDRAWN);
    assertThat(start().add(signedBy(devices.get(0)))).isEqualTo(Admission.OVERDRAWN);
  }

  private UserId user() {
    return devices.get(0).user();
  }

  private int checksToRefuseAForgery() {
    Device forger =
        new Device(badge.venue(), devices.get(0).enrolment(), SigningKey.generate(random));
    checks = 0;
    assertThat(history.add(signedBy(forger))).isNotEqualTo(Admission.STORED);
    return checks;
  }

  private static Event signedBy(Device device) {
    Body body = new Body.Profile("Eve");
    return device.sign(
        new Draft(EventId.VENUE, 0, null, 0, null, Citations.INHERITED, List.of(), body));
  }

  private History start() {
    Notary counting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
            checks++;
            return event.isSignedBy(venue, key);
          }
        };
    Object watched =
        Proxy.newProxyInstance(
            EventStore.class.getClassLoader(),
            new Class<?>[] {EventStore.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (method.getName().equals("enrolmentsOf"))
                enrolmentsRead += ((List<?>) result).size();
              return result;
            });
    return new History(badge.venue(), (EventStore) watched, counting, new History.Observer() {});
  }
}
