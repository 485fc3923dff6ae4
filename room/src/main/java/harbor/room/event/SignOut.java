package harbor.room.event;

import java.util.Arrays;
import java.util.List;

/**
 * A device's word that it is to be given no more keys. It has the form of a profile, which goes to
 * all who share a room with its user. It needs nothing, so a browser can sign it with no host, and
 * its clock is 0, so it comes before its user's names. No rule reads it.
 */
public final class SignOut {
  /** No UTF-8 text begins with this byte. */
  private static final byte[] BODY = {(byte) 0xfd};

  private SignOut() {}

  public static RoomEvent of(Device device) {
    Body blank = new Body.Profile("");
    Draft draft = new Draft(EventId.VENUE, 0, null, 0, null, Citations.INHERITED, List.of(), blank);
    return device.signWithBody(device.sign(draft), BODY);
  }

  public static boolean is(Event event) {
    return event.kind() == Kind.PROFILE
        && event instanceof RoomEvent profile
        && profile.clock() == 0
        && profile.advance() == 0
        && profile.sequence() == 0
        && !profile.isStub()
        && Arrays.equals(profile.rawBody(), BODY);
  }
}
