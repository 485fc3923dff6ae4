package harbor.room.event;

/** What came of opening a post of a sealed room. */
public enum Legibility {
  OPENED,
  /** The device is owed the key, which has not come yet. */
  KEY_AWAITED,
  /** Its writer did not know the device, or its user was not in the room. */
  NO_KEY,
  /** It does not decrypt, or was not encrypted. */
  DAMAGED,
  /** Only its stub is held. That can be so in any room. */
  ERASED
}
