package harbor.sync.link;

/**
 * What a phone's stream has carried for other people today, and its user's cap on that. At the cap
 * the stream serves only the phone's own rooms.
 */
public final class MobileData {
  /** Two hours as a whole venue's only bridge, at ten messages a second. */
  public static final long USUAL_CAP_BYTES = 20_000_000;

  /** A frame's own header, and those of TLS, TCP and IP. */
  private static final int HEADER_BYTES = 92;

  private long spentBytes;
  private long capBytes = USUAL_CAP_BYTES;

  /** For something that crosses the stream in a frame of its own. */
  public void spend(int bytes) {
    spentBytes += bytes + HEADER_BYTES;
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
