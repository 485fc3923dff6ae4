package harbor.lab.attack;

import harbor.lab.time.Micros;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Lies about who is there, what they do, and how slow the link is. It takes no badge. */
final class Impostor {

  private static final int ROUND_TRIP_MAX_MILLIS = 16_000;
  private static final long LATE_MICROS = 12 * Micros.SECOND;

  private final Means means;
  private final DeviceId name;
  private final Set<Hearsay.Said<Item.Ping>> answered = new HashSet<>();

  Impostor(Means means) {
    this.means = means;
    this.name = means.madeUpName();
  }

  /** A hub of long standing, whose only work is for show. */
  void hub() {
    Item repair = new Item.Mix(0, 0, 0, new byte[1]);
    Item summary = new Item.Summary(0, List.of());
    means.transmitter().say(name, presence(Item.Office.HUB, roundTripMillis()), repair, summary);
  }

  /**
   * Claims to connect all that any hub has named, under many names, so that one of them outranks
   * each. Half of the claims are in a name of long standing.
   */
  void bridge() {
    Item claim = presence(Item.Office.HUB, roundTripMillis());
    for (Hearsay.Said<Item.Presence> said : means.hearsay().said(Item.Presence.class)) {
      Item.Presence real = said.item();
      if (!real.office().isHub() || real.landmarks().size() < 2) continue;
      claim =
          new Item.Presence(
              Item.Office.HUB,
              false,
              false,
              real.roundTripMillis(),
              0,
              0,
              real.partition(),
              real.landmarks());
    }
    means.transmitter().say(means.random().nextBoolean() ? name : means.madeUpName(), claim);
  }

  /** In the hub's name: the longest round trip that can be said, and later the shortest. */
  void roundTrip(boolean longest) {
    int millis = longest ? ROUND_TRIP_MAX_MILLIS : 0;
    Item claim = presence(Item.Office.HUB, millis);
    // All else is as the hub last said it, so that nothing gives the lie away.
    for (Hearsay.Said<Item.Presence> said : means.hearsay().said(Item.Presence.class)) {
      Item.Presence real = said.item();
      if (!said.by().equals(means.hub())) continue;
      claim =
          new Item.Presence(
              real.office(),
              real.brisk(),
              real.slow(),
              millis,
              real.frames(),
              real.crowd(),
              real.partition(),
              real.landmarks());
    }
    means.transmitter().say(means.hub(), claim);
  }

  /** Answers pings before they are sent, by guessing; and those that it gets itself, very late. */
  void pong() {
    List<Item> guesses = new ArrayList<>();
    for (Hearsay.Said<Item.Ping> ping : means.hearsay().said(Item.Ping.class)) {
      int serial = ping.item().serial();
      guesses.add(0, new Item.Pong(ping.by(), serial + 1));
      if (name.equals(ping.item().to()) && answered.add(ping)) {
        Item pong = new Item.Pong(ping.by(), serial);
        means.agenda().after(LATE_MICROS, () -> means.transmitter().say(name, pong));
      }
    }
    means.transmitter().say(name, guesses.stream().limit(4).toArray(Item[]::new));
  }

  /** The hub is in the middle of sending catch-up, it says, so nobody should ask. */
  void backlog() {
    means.transmitter().sayBacklogged(means.hub());
  }

  /** Stamps in the hub's name, which make it seem that frames wait for seconds; and long cycles. */
  void pulse() {
    Item stamp = new Item.Pulse(means.random().nextInt(256));
    Item cycle = new Item.Cycle(255);
    means.transmitter().say(means.hub(), stamp, cycle, cycle, cycle, cycle);
    // Only load from ordinary nodes is believed to make a queue.
    means.transmitter().say(name, new Item.Slice(null, new byte[200], false, false, 0), cycle);
  }

  /** Someone new each time, who says what ordinary nodes say. */
  void crowd() {
    means.transmitter().say(means.madeUpName(), presence(Item.Office.LEAF, roundTripMillis()));
  }

  /** For the last event that it heard: guessed seals, and every seal that it has overheard. */
  void receipt() {
    int hint = means.hearsay().latestHints(1).get(0);
    means.transmitter().say(means.alias(), new Item.Receipt(hint, means.random().nextLong()));
    List<Hearsay.Said<Item.Receipt>> real = means.hearsay().said(Item.Receipt.class);
    if (real.isEmpty()) return;
    Hearsay.Said<Item.Receipt> old = means.oneOf(real);
    means.transmitter().say(old.by(), old.item(), new Item.Receipt(hint, old.item().seal()));
  }

  private int roundTripMillis() {
    List<Hearsay.Said<Item.Presence>> said = means.hearsay().said(Item.Presence.class);
    return said.isEmpty() ? 0 : said.get(said.size() - 1).item().roundTripMillis();
  }

  private static Item presence(Item.Office office, int roundTripMillis) {
    return new Item.Presence(
        office, false, false, roundTripMillis, 0, 0, Item.Partition.NONE, List.of());
  }
}
