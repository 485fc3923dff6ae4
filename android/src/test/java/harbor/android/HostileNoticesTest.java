package harbor.android;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.android.notice.Mailbox;
import harbor.android.notice.MessageNotices;
import harbor.android.power.WakeLocks;
import harbor.hostile.HostileEvents;
import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Random;
import org.junit.After;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;

@RunWith(RobolectricTestRunner.class)
public class HostileNoticesTest {
  @Rule public final Handset phone = new Handset();

  private final WakeLocks locks = new WakeLocks(phone.app);

  @After
  public void release() {
    locks.close();
  }

  @Test
  public void theMailboxReadsWhateverBadgesHaveSigned() {
    Preferences preferences = new Preferences(phone.app);
    preferences.setInterest("everything");
    Random random = new Random(-1);
    SigningKey organiser = SigningKey.generate(random);
    PrintedBadge ana = PrintedBadge.issue(organiser, new UserId(1), Role.ATTENDEE, "Ana", random);
    Device device = Device.enrol(ana, SigningKey.generate(random));
    for (long seed = 1; seed <= 5 * Long.getLong("fuzz.times", 1); seed++) {
      Replica replica = new Replica(device, new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, random);
      replica.listen(new Mailbox(replica, preferences, new MessageNotices(phone.app, locks)));
      for (List<Event> batch : new HostileEvents(organiser, ana, seed).batches()) {
        for (Event event : batch) replica.publish(event, refusal -> {});
        replica.advance();
        OwnRooms.open(replica);
      }

      assertThat(replica.readers().faultCount()).as("seed %d", seed).isZero();
    }
  }
}
