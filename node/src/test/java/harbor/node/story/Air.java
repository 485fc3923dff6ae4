package harbor.node.story;

import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.parcel.Parcels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Bluetooth as promised: 100 kbit/s from each radio, a second each way, and a tenth lost. */
final class Air {
  private static final double BYTES_PER_MILLI = 12.5;
  private static final long DELAY_MILLIS = 1_000;

  record Said(Peer sender, Item item) {}

  private record Label(Peer sender, int parcel) {}

  final List<Said> said = new ArrayList<>();

  /** Otherwise each listener misses a tenth of the frames. */
  boolean isLossless;

  /** How many others each radio counts around it, though they carry nothing. */
  int radiosInRange;

  private final Conference conference;
  private final List<Set<Peer>> halls = new ArrayList<>();
  private Predicate<Item> jammed = item -> false;

  Air(Conference conference) {
    this.conference = conference;
  }

  /** All in a hall hear one another. Nodes may be added and removed, and be in several. */
  Set<Peer> hall(Peer... peers) {
    Set<Peer> hall = new LinkedHashSet<>(List.of(peers));
    halls.add(hall);
    return hall;
  }

  /** From now on such items, and no others, vanish from the frames that carry them. */
  void jam(Predicate<Item> items) {
    jammed = items;
  }

  /**
   * From now on nothing gets through that shows the event, nor the end of a deflated parcel of it.
   */
  void withhold(Event event) {
    Map<Integer, List<Item.Share>> parcels = new HashMap<>();
    jam(
        item -> {
          if (reveals(item, event)) return true;
          if (!(item instanceof Item.Share share)) return false;
          List<Item.Share> passed =
              parcels.computeIfAbsent(share.parcel(), id -> new ArrayList<>());
          passed.add(share);
          boolean shows =
              Parcels.contentsOf(passed).stream()
                  .anyMatch(bytes -> Arrays.equals(bytes, event.bytes()));
          if (shows) passed.remove(passed.size() - 1);
          return shows;
        });
  }

  /** Who in a hall has sent this short event whole, once for each time. */
  List<Peer> sendersOf(Event event, Set<Peer> hall) {
    List<Peer> senders = new ArrayList<>();
    Map<Label, List<Item.Share>> parcels = new LinkedHashMap<>();
    for (Said each : said) {
      if (each.item() instanceof Item.Share share) {
        Label label = new Label(each.sender(), share.parcel());
        parcels.computeIfAbsent(label, first -> new ArrayList<>()).add(share);
      } else if (carries(each.item(), event)) {
        senders.add(each.sender());
      }
    }
    parcels.forEach(
        (label, shares) -> {
          for (byte[] bytes : Parcels.contentsOf(shares))
            if (Arrays.equals(bytes, event.bytes())) senders.add(label.sender());
        });
    senders.retainAll(hall);
    return senders;
  }

  /** Whether anything of a short event could be learned from the item, unless it is deflated. */
  static boolean reveals(Item item, Event event) {
    // A mix does not say which events it spans.
    return carries(item, event)
        || (item instanceof Item.Share share && share.index() >= share.size())
        || item instanceof Item.Mix;
  }

  private static boolean carries(Item item, Event event) {
    byte[] bytes = event.bytes();
    // In a parcel it may be cut in two. Of two parts of its signature, one is then whole.
    if (item instanceof Item.Share share)
      return contains(share.bytes(), bytes, bytes.length - 16)
          || contains(share.bytes(), bytes, bytes.length - 8);
    return item instanceof Item.Slice slice && Arrays.equals(slice.bytes(), bytes);
  }

  private static boolean contains(byte[] share, byte[] event, int from) {
    for (int at = 0; at + 8 <= share.length; at++)
      if (Arrays.equals(share, at, at + 8, event, from, from + 8)) return true;
    return false;
  }

  final class Radio implements Link {
    private final Peer owner;
    private long freeAt;

    Radio(Peer owner) {
      this.owner = owner;
    }

    @Override
    public Medium medium() {
      return Medium.BLUETOOTH;
    }

    @Override
    public Mode mode() {
      return Mode.BROADCAST;
    }

    @Override
    public int radiosInRange() {
      return radiosInRange;
    }

    @Override
    public int mtu() {
      return 244;
    }

    @Override
    public void send(long peer, byte[] bytes) {
      owner.requireNothingUnsynced();
      Frame frame = Frame.decode(bytes);
      frame.items().forEach(item -> said.add(new Said(owner, item)));
      frame.items().removeIf(jammed);
      long now = conference.steadyMillis();
      freeAt = Math.max(freeAt, now) + (long) (bytes.length / BYTES_PER_MILLI);
      conference.after(freeAt - now + DELAY_MILLIS, () -> deliver(frame.encode()));
    }

    private void deliver(byte[] frame) {
      Set<Peer> listeners = new LinkedHashSet<>();
      for (Set<Peer> hall : halls) if (hall.contains(owner)) listeners.addAll(hall);
      listeners.remove(owner);
      for (Peer each : listeners) {
        if (conference.random.nextInt(10) > 0 || isLossless)
          each.tell(replica -> replica.heard(each.radio, EVERYONE, frame));
      }
    }
  }
}
