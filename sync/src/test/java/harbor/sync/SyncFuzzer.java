package harbor.sync;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Frame;
import harbor.sync.frame.TrafficClass;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * Jazzer's target: whatever a node hears, on any kind of link, it throws nothing, never spins, and
 * sends only frames that fit. The input is a script. Each step is a byte that picks the link, the
 * sender and a pause, two bytes of length, and the items of a frame.
 */
public final class SyncFuzzer {
  static final List<Event> EVENTS = events();

  private static final long[] PAUSES_MILLIS = {0, 10, 400, 3_000};

  private SyncFuzzer() {}

  public static void fuzzerTestOneInput(byte[] script) {
    play(script, 244);
  }

  /** Plays a script on the links that leave the least room, and on those that cut the most. */
  static void playOnSmallLinks(byte[] script) {
    play(script, Fragments.FRAME_BYTES_MIN);
    play(script, Link.MTU_MIN);
  }

  private static void play(byte[] script, int bluetoothMtu) {
    Rig rig = new Rig(Samples.ANA, EVENTS.subList(0, EVENTS.size() * 3 / 4));
    List<Tap> taps =
        List.of(
            rig.attach(Link.Medium.BLUETOOTH, Link.Mode.BROADCAST, bluetoothMtu),
            rig.attach(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, bluetoothMtu),
            rig.attach(Link.Medium.WIFI, Link.Mode.BROADCAST, 1_200),
            rig.attach(Link.Medium.INTERNET, Link.Mode.UNICAST, Link.STREAM_MTU));
    rig.sync.seekCustody(EVENTS.get(0).id());
    // Long enough to become a hub, and so to answer everything.
    rig.pass(6_000);
    for (WireReader in = new WireReader(script); in.remaining() >= 3; ) {
      int step = in.u8();
      int length = (int) in.fixed(2);
      byte[] frame = frame(step, in.bytes(Math.min(length, in.remaining())));
      requireStableMeaning(frame);
      rig.sync.heard(taps.get(step & 3), Rig.PEER, frame);
      rig.pass(PAUSES_MILLIS[step >>> 2 & 3]);
    }
    rig.pass(15_000);
  }

  static byte[] script(Random random, int steps) {
    RandomItems items = new RandomItems(random, EVENTS);
    WireWriter out = new WireWriter();
    for (int i = 0; i < steps; i++) {
      byte[] item = Frame.encode(items.next());
      out.u8(random.nextInt(256)).fixed(2, item.length).bytes(item);
    }
    return out.toBytes();
  }

  private static byte[] frame(int step, byte[] items) {
    Device sender = List.of(Samples.BEN, Samples.CY, Samples.HOME, Samples.ANA).get(step >>> 4 & 3);
    Frame header = new Frame(Frame.tagOf(sender.venue()), sender.id(), step >= 192, List.of());
    return new WireWriter().bytes(header.encode()).bytes(items).toBytes();
  }

  private static void requireStableMeaning(byte[] bytes) {
    TrafficClass.tally(bytes, new long[TrafficClass.values().length]);
    Frame frame;
    try {
      frame = Frame.decode(bytes);
    } catch (Malformed rejected) {
      return;
    }
    byte[] once = frame.encode();
    if (!Arrays.equals(once, Frame.decode(once).encode()))
      throw new AssertionError("changed in transit");
  }

  /** Short and long, at both ends of time, and more at one clock than a listing holds. */
  private static List<Event> events() {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      if (i % 4 != 0) events.add(Samples.numbered(i));
      else
        events.add(
            Samples.message(
                i % 8 == 0 ? Event.CLOCK_MAX : i, "x".repeat(i % 40 == 0 ? 8_000 - i : 3 * i)));
    }
    return events;
  }
}
