package harbor.matrix.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import harbor.matrix.session.Secrets;
import harbor.matrix.view.Ids;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import java.util.Arrays;

/**
 * Where a browser may go on reading a draft's needs: an event's id, a full stop, and a tag. The tag
 * proves that this host offered that id to that device, so knowing an id is not enough to read.
 */
final class NeedsCursors {
  private static final int TAG_BYTES = 12;

  private final byte[] key = Secrets.draw(32);

  String of(DeviceId browser, CarriedNeeds.Rest rest) {
    String name = Ids.event(rest.id());
    byte[] tag = Secrets.derive(key, (browser + name + rest.isWhole()).getBytes(UTF_8));
    return name + "." + Secrets.text(Arrays.copyOf(tag, TAG_BYTES));
  }

  CarriedNeeds.Rest open(DeviceId browser, String cursor) {
    EventId id = Ids.parseEvent(cursor.replaceFirst("\\..*", ""));
    for (boolean isWhole : new boolean[] {false, true}) {
      CarriedNeeds.Rest rest = new CarriedNeeds.Rest(id, isWhole);
      if (Secrets.same(cursor, of(browser, rest))) return rest;
    }
    // It may be from before a restart, and the browser must then ask for a new draft.
    throw SigningApi.interrupted();
  }
}
