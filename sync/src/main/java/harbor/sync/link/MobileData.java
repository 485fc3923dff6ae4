package harbor.sync.link;

import harbor.room.event.Event;
import harbor.sync.time.BoundedMap;
import java.util.Map;

/**
 * What a phone's stream has carried for other people today, and its user's cap on that. At the cap
 * the stream serves only the phone's own rooms.
 */
public final class MobileData {
  /** Two hours as a whole venue's only bridge, at ten messages a second. */
  public static final long USUAL_CAP_BYTES = 20_000_000;

  /** A frame's own header, and those of TLS, TCP and IP. */
  private static final int HEADER_BYTES = 92;

  private static final int OFFERED_MAX = 1_024;

  /** The hints of the events that neighbours have given it for the home server. */
  private final Map<Integer, Boolean> offered = new BoundedMap<>(OFFERED_MAX);

  private long spentBytes;
  private long capBytes = USUAL_CAP_BYTES;

  /** For something that crosses the stream in a frame of its own. */
  public void spend(int bytes) {
    spentBytes += bytes + HEADER_BYTES;
  }

  /** It counts only if it crosses, since the home server may have it already. */
  public void noteOffered(Event event) {
    offered.put(event.id().hint(), true);
  }

  /** For every event that leaves on the stream. */
  public void noteSent(Event event) {
    if (!offered.isEmpty() && offered.remove(event.id().hint()) != null)
      spend(event.bytes().length);
  }

  public long spentBytes() {
    return spentBytes;
  }

  /** For a start, and for a new day. */
  public void setSpentBytes(long bytes) {
    spentBytes = bytes;
  }

  public long capBytes() {
    return capBytes;
  }

  public void setCapBytes(long bytes) {
    capBytes = bytes;
  }

  public boolean isUsedUp() {
    return spentBytes >= capBytes;
  }
}
