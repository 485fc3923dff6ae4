package harbor.sync.mesh;

import harbor.sync.time.Latest;
import harbor.sync.time.Timers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Names again what a {@link PeerSendQueue} has given a peer that wanted it. A jam can swallow an
 * event and every request for it, and digests would show that only once all the rest had been sent.
 */
final class Recap {
  private static final int COUNT_MAX = 1_024;
  private static final int ROUND_TRIPS = 8;

  private final Partner partner;
  private final Timers timers;

  private final Map<Integer, Long> sentAt = new Latest<>(COUNT_MAX);
  private final Timers.Alarm tell;

  Recap(Partner partner, Timers timers) {
    this.partner = partner;
    this.timers = timers;

    this.tell = timers.alarm(this::tell);
  }

  void add(int hint) {
    sentAt.put(hint, timers.now());
    if (!tell.isSet()) tell.after(gapMillis());
  }

  private void tell() {
    if (!partner.lane.isOpen()) return;
    List<Integer> settled = new ArrayList<>();
    if (!partner.lane.channel.isCongested()) {
      sentAt.forEach(
          (hint, at) -> {
            if (timers.since(at) >= gapMillis() / 2) settled.add(hint);
          });
    }
    settled.forEach(sentAt::remove);
    partner.nameSurely(settled);
    if (!sentAt.isEmpty()) tell.after(gapMillis());
  }

  private long gapMillis() {
    return ROUND_TRIPS * Math.max(1_000L, partner.lane.roundTripMillis());
  }
}
