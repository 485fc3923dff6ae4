package harbor.sync.link;

/** How much energy a node can spare for others, from the most to the least. */
public enum Power {
  /** A gateway, the home server, or a phone on its charger with its screen on. */
  MAINS,
  SCREEN_ON,
  /** As in a pocket. The phone hears few broadcasts or none, and keeps a connection instead. */
  SCREEN_OFF,
  /** As {@link #SCREEN_OFF}, whatever the screen does, and it does not broadcast either. */
  BATTERY_LOW;

  /** Whether the node can afford to listen for broadcasts all the time. */
  public boolean listens() {
    return this == MAINS || this == SCREEN_ON;
  }
}
