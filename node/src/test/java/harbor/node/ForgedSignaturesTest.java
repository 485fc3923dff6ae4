package harbor.node;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import harbor.room.identity.VerifyingKey;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A stranger's frames are cheap to read, and full of signatures that are costly to check. */
class ForgedSignaturesTest {
  private static final int FRAMES = 4_000;
  private static final int EVENTS_PER_FRAME = 12;

  private final Random random = new Random(1);
  private final PrintedBadge badge =
      PrintedBadge.issue(SigningKey.generate(random), new UserId(2), Role.ATTENDEE, "Ana", random);
  private final Device device = Device.enrol(badge, SigningKey.generate(random));
  private int checks;
  private int checksBeforeThisTurn;
  private int checksInOneTurnMax;

  @Test
  void theirChecksCountAgainstTheTimeOfTheirLink() {
    Notary counting =
        new Notary() {
          @Override
          public boolean isSignedBy(Event event, Venue venue, VerifyingKey key) {
            checks++;
            return false;
          }
        };
    Link wifi = new SilentWifi();
    try (Node node =
        new Node(new Replica(device, new MemoryStore(), counting, Clock.SYSTEM, random))) {
      node.watch(this::noteTurn);
      node.tell(replica -> replica.attach(wifi));
      byte[] model =
          Revocation.ofBadge(
                  SigningKey.generate(random),
                  device.user(),
                  Revocation.Reason.STOLEN,
                  Cut.KEEPS_NOTHING,
                  0)
              .bytes();
      for (int i = 0; i < FRAMES; i++) node.heard(wifi, Link.EVERYONE, frameOfForgeries(model));
      CompletableFuture<Boolean> floodIsOver = new CompletableFuture<>();
      node.tell(wifi, Link.EVERYONE, replica -> floodIsOver.complete(true));
      node.start();
      floodIsOver.join();
      node.ask(replica -> noteTurn()).join();
    }

    assertThat(checksInOneTurnMax).isBetween(1, 300);
    assertThat(checks).isLessThan(16_000);
  }

  private long noteTurn() {
    checksInOneTurnMax = Math.max(checksInOneTurnMax, checks - checksBeforeThisTurn);
    checksBeforeThisTurn = checks;
    return Long.MAX_VALUE;
  }

  private byte[] frameOfForgeries(byte[] model) {
    List<Item> items = new ArrayList<>();
    for (int i = 0; i < EVENTS_PER_FRAME; i++) {
      byte[] forgery = model.clone();
      ByteBuffer.wrap(forgery).putLong(forgery.length - 48, random.nextLong());
      items.add(new Item.Slice(null, forgery, false, false, 0));
    }
    return new Frame(Frame.tagOf(device.venue()), new DeviceId(new UserId(3), 1), false, items)
        .encode();
  }

  private static final class SilentWifi implements Link {
    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int mtu() {
      return 1_400;
    }

    @Override
    public void send(long peer, byte[] frame) {}
  }
}
