package harbor.sync;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Two nodes that hear all of each other's items, a tenth of a second later. */
final class Meeting {
  static final int MTU = 244;
  private static final int STEP_MILLIS = 100;

  static final class Side {
    final Device device;
    final Rig rig;
    final Tap tap;
    private int delivered;

    Side(Device device, List<Event> held, Link.Mode mode) {
      this.device = device;
      this.rig = new Rig(device, held);
      this.tap = rig.attach(new Tap(Link.Medium.BLUETOOTH, mode, MTU, mode == Link.Mode.UNICAST));
    }

    int count() {
      return rig.sync.heldCount();
    }

    private void talkTo(Side other) {
      rig.pass(STEP_MILLIS);
      while (delivered < tap.sent().size())
        other.rig.hear(other.tap, device, tap.sent().get(delivered++));
    }
  }

  private final Side one;
  private final Side other;

  Meeting(Side one, Side other) {
    this.one = one;
    this.other = other;
  }

  Meeting last(long millisMax, BooleanSupplier isOver) {
    for (int at = 0; at < millisMax && !isOver.getAsBoolean(); at += STEP_MILLIS) {
      one.talkTo(other);
      other.talkTo(one);
    }
    return this;
  }

  /** The digests, questions and answers of both. */
  List<Item> finding() {
    return Stream.of(one, other)
        .flatMap(side -> side.tap.sent().stream())
        .filter(
            item ->
                item instanceof Item.Summary
                    || item instanceof Item.Query
                    || item instanceof Item.Reply)
        .toList();
  }

  int findingBytes() {
    return finding().stream().mapToInt(item -> Frame.encode(item).length).sum();
  }
}
