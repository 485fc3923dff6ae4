package harbor.sync.link;

/**
 * What the radios in sight advertise about catching up. Anyone with a badge can make that up.
 *
 * @param behind how many lack something of their rooms
 * @param lackingPages how many of those lack the newest talk
 * @param isJammed whether the air is full around one of them, or around this radio
 */
public record Surroundings(int behind, int lackingPages, boolean isJammed) {
  public static final Surroundings CALM = new Surroundings(0, 0, false);
}
