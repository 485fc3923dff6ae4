package harbor.lab.fuzz;

/**
 * What the fuzzer draws only when it is asked to. Without any, a seed's scenario stays the same.
 */
public enum Extra {
  /** More phones, with places on a floor, and a range. */
  FLOORS,
  /** The floor's radios dial connections, as well as broadcast. */
  CONNECTIONS,
  /** People walk about the floor, and off it. */
  WALKERS,
  /** Screens go off and on. */
  POCKETS,
  /** Frames hold as few as 100 bytes. */
  FRAME_SIZES,
  /** Wi-Fi has no multicast, and may keep its clients apart too. */
  FILTERED_WIFI,
  /** For a while people say more than a channel can carry. */
  OVERLOAD;

  boolean needsAFloor() {
    return this == FLOORS || this == CONNECTIONS || this == WALKERS || this == POCKETS;
  }
}
