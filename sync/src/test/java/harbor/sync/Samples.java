package harbor.sync;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.sync.frame.Item;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Devices and events that are the same in every run. */
public final class Samples {
  /** Talk must name a basis, though nothing here looks for it. */
  public static final Citations JOINED = new Citations(null, new EventId(-1, 0, 0), List.of());

  private static final SigningKey ORGANISER = SigningKey.generate(new Random(1));

  /** Its name takes the most bytes that a name can, and so leaves the least room in a frame. */
  public static final Device ANA = device(Integer.MAX_VALUE, Role.ATTENDEE);

  public static final Device BEN = device(Integer.MAX_VALUE - 1, Role.ATTENDEE);
  public static final Device CY = device(3, Role.ATTENDEE);
  public static final Device HOME = device(4, Role.HOME);
  public static final Device GATEWAY = device(5, Role.GATEWAY);

  private static final Event SHORT = message(0, "x".repeat(20));

  private static final Event ELSEWHERE =
      ANA.sign(
          new Draft(
              new EventId(77L << 32, 0, 0),
              0,
              null,
              0,
              null,
              JOINED,
              List.of(),
              new Body.Message("x".repeat(20))));

  private Samples() {}

  /** The beacon of a hub that has long been alone on a link with a round trip of 2 s. */
  public static Item.Presence hubsBeacon() {
    return new Item.Presence(
        Item.Office.HUB, false, false, 2_000, 0, 0, Item.Partition.ofHub(1), List.of());
  }

  public static Event message(long clock, String text) {
    Body body = new Body.Message(text);
    return ANA.sign(new Draft(EventId.VENUE, 0, null, clock, null, JOINED, List.of(), body));
  }

  /** Two events with one hint, which differ only in their last bytes. Sync checks no signatures. */
  public static List<Event> twins(int textBytes) {
    Event model = message(1, "x".repeat(textBytes));
    Map<Integer, Integer> numberByHint = new HashMap<>();
    for (int number = 0; ; number++) {
      Event event = variant(model, number);
      Integer earlier = numberByHint.put(event.id().hint(), number);
      if (earlier != null) return List.of(variant(model, earlier), event);
    }
  }

  /** Short events, all with clock 0, and far cheaper to make than signed ones. */
  public static Event numbered(int number) {
    return variant(SHORT, number);
  }

  /** As {@link #numbered}, in a room that nobody has joined. */
  public static Event ofStrangers(int number) {
    return variant(ELSEWHERE, number);
  }

  private static Event variant(Event model, int number) {
    byte[] bytes = model.bytes().clone();
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, number);
    return Event.decode(bytes);
  }

  public static Device device(int user, Role role) {
    Random random = new Random(user);
    PrintedBadge badge = PrintedBadge.issue(ORGANISER, new UserId(user), role, "guest", random);
    return Device.enrol(badge, SigningKey.generate(random));
  }
}
