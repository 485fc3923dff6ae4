package harbor.node.link.bluetooth;

/**
 * Bluetooth LE, as a platform provides it. It decides nothing: whom to dial, whom to keep and what
 * the bytes mean is settled above it.
 *
 * <p>Every call, in both directions, is made on one thread of the platform's choice. Calls never
 * block, never throw and never call back before they return. While the radio is off they do
 * nothing.
 */
public interface Radio {
  /** What a legacy advertisement's 31 bytes have left in {@link AirFormat}. */
  int PRESENCE_MAX = 15;

  /** A frame. With its header it fits in one command to the controller. */
  int BROADCAST_MAX = 244;

  /** The share of the time that is spent listening. */
  enum Duty {
    /** No scan at all. Connections still work. */
    OFF,
    /** Android's {@code SCAN_MODE_LOW_POWER}: about a tenth. */
    LOW,
    /** {@code SCAN_MODE_BALANCED}: about a quarter. */
    MEDIUM,
    /** {@code SCAN_MODE_LOW_LATENCY}: all the time. */
    FULL
  }

  /**
   * Whatever the platform needs to dial an advertiser. Addresses rotate, so it is good for a short
   * while, and is never compared with another.
   */
  interface Address {}

  /**
   * Ordered bytes in both directions: an L2CAP channel, or a GATT characteristic's writes and
   * notifications. The bounds between writes need not be kept. Compared by identity.
   */
  interface Connection {
    /** The most that one write takes now, at least 1. Over GATT it is the MTU less 3. */
    int writeMax();

    /** Only once it is open, and not again before {@link Listener#written}. */
    void write(byte[] bytes);

    /** Also gives up a dial. Whatever is reported of it afterwards is ignored. */
    void close();
  }

  /** What the radio reports. */
  interface Listener {
    /**
     * The radio can be used, and neither advertises nor scans until it is told to.
     *
     * @param broadcasts whether it has extended advertising
     */
    void switchedOn(boolean broadcasts);

    /** Off, or no longer permitted. All connections are gone, and need not be reported. */
    void switchedOff();

    /**
     * Another's presence was heard, as often as the platform likes.
     *
     * @param signalDbm its strength: about -40 within reach of an arm, -100 at the limit
     */
    void sighted(Address address, byte[] presence, int signalDbm);

    /** Another's broadcast was heard. It may be reported more than once. */
    void overheard(byte[] frame);

    /** The last broadcast has had its time on the air, or has failed. */
    void broadcastDone();

    /** A connection is ready: one that {@link #dial} returned, or else one that another dialled. */
    void opened(Connection connection);

    void received(Connection connection, byte[] bytes);

    /** The last write has been taken, and another may follow. */
    void written(Connection connection);

    /** The dial failed, or the connection ended. */
    void closed(Connection connection);
  }

  /** The largest broadcast. It never changes. */
  default int broadcastMax() {
    return BROADCAST_MAX;
  }

  /** Called once. The radio counts as off until it reports otherwise. */
  void start(Listener listener);

  /**
   * Advertises these bytes from now on, in place of the last, and lets others connect.
   *
   * @param intervalMillis between two advertisements; at least 100
   */
  void advertise(byte[] presence, int intervalMillis);

  /**
   * Scans for presences and broadcasts from now on. Android allows five starts in 30 s, so a scan
   * starts at most once in 10 s.
   */
  void scan(Duty duty);

  /**
   * Begins to connect. It takes seconds and often fails; the caller gives up by itself, and has one
   * dial under way at most. The other end may be dialling us at the same time.
   */
  Connection dial(Address address);

  /** Only if the radio broadcasts, and not again before {@link Listener#broadcastDone}. */
  void broadcast(byte[] frame);
}
