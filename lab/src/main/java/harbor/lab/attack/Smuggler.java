package harbor.lab.attack;

import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Item;
import harbor.sync.parcel.FecBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Tampers with the parcels in which catch-up travels. It takes no badge. */
final class Smuggler {
  private static final int EVENT_BYTES_MAX = Transmitter.MTU - 24;
  private static final int EVENTS_PER_ENCORE = 6;

  private final Means means;
  private final Random random;

  Smuggler(Means means) {
    this.means = means;
    this.random = means.random();
  }

  /** A false share of the last parcel heard, ahead of the true one: in turn a mix, and plain. */
  void taint(int number) {
    Optional<Hearsay.Said<Item.Share>> heard = lastShare();
    if (heard.isEmpty()) {
      parcel(number);
      return;
    }
    Item.Share real = heard.get().item();
    int index =
        number % 2 == 0
            ? FecBlock.SHARES_MAX - 1 - random.nextInt(16)
            : real.size() - 1 - random.nextInt(real.size() / 2 + 1);
    byte[] poison = means.randomBytes(real.bytes().length);
    Item share = new Item.Share(real.parcel(), real.size(), Math.max(0, index), poison);
    means.transmitter().say(heard.get().by(), share);
  }

  /** In turn: the start of a long parcel that seems to hold news, and a frame full of stubs. */
  void parcel(int number) {
    List<Item> shares = new ArrayList<>();
    if (number % 2 == 0) {
      byte[] unsigned = shortEvent().bytes().clone();
      for (int i = 2; i < 6; i++) unsigned[unsigned.length - i] = (byte) random.nextInt();
      shares.add(new Item.Share(label(), FecBlock.SIZE_MAX, 0, shareOf(unsigned)));
    } else {
      while (shares.size() < 36) {
        int label = label();
        for (int i = 0; i < 3; i++) shares.add(new Item.Share(label, number % 5, i, new byte[0]));
      }
    }
    means.transmitter().say(means.alias(), shares.toArray(Item[]::new));
  }

  /** It lacks all of the last parcel heard, it says. */
  void shortage() {
    Item shortage =
        lastShare()
            .map(said -> new Item.Shortage(said.by(), said.item().parcel(), FecBlock.SIZE_MAX))
            .orElseGet(() -> new Item.Shortage(means.hub(), label(), FecBlock.SIZE_MAX));
    means.transmitter().say(means.madeUpName(), shortage);
  }

  /** Real events in parcels of its own, as if the hub were busy serving somebody else. */
  void encore() {
    DeviceId hub = means.hub();
    for (int i = 0; i < EVENTS_PER_ENCORE; i++) {
      Item share = new Item.Share(label(), 1, 0, shareOf(shortEvent().bytes()));
      means.transmitter().sayBacklogged(hub, share);
    }
  }

  private Optional<Hearsay.Said<Item.Share>> lastShare() {
    return means.hearsay().said(Item.Share.class).stream()
        .filter(said -> said.item().size() > 1)
        .reduce((earlier, later) -> later);
  }

  private Event shortEvent() {
    return means.oneOf(
        means.hearsay().events.stream()
            .filter(event -> event.bytes().length <= EVENT_BYTES_MAX)
            .toList());
  }

  private int label() {
    return random.nextInt(1 << 16);
  }

  private static byte[] shareOf(byte[] event) {
    return new WireWriter().fixed(2, 0).varint(event.length << 1).bytes(event).toBytes();
  }
}
