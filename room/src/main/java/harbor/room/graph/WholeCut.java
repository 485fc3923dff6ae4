package harbor.room.graph;

import harbor.room.event.Cut;
import harbor.room.event.EventId;
import harbor.room.event.Revocation;
import harbor.room.identity.DeviceId;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.List;

/**
 * A revocation's cut that keeps every chain, however many there are. If they do not fit, they go
 * into <em>parts</em>: revocations of a device that does not exist. The cut has those as its tips,
 * and so waits for them all.
 *
 * @param parts to be published with the revocation
 */
public record WholeCut(Cut cut, List<Revocation> parts) {
  private static final DeviceId NOBODY = new DeviceId(new UserId(EventId.BADGE_NUMBER_MAX), 0);

  public static WholeCut of(CutBuilder chains, SigningKey venueKey, long clock) {
    Cut single = chains.forRevocation(Cut.TIPS_MAX);
    if (chains.endsLeftOutOf(single).isEmpty()) return new WholeCut(single, List.of());
    List<Revocation> parts = new ArrayList<>();
    List<EventId> ids = new ArrayList<>();
    for (Cut each : chains.completing(single)) {
      Revocation part = Revocation.ofDevice(venueKey, NOBODY, Revocation.Reason.ENDED, each, clock);
      parts.add(part);
      ids.add(part.id());
    }
    return new WholeCut(Cut.at(ids), parts);
  }

  public static boolean isPart(Revocation revocation) {
    return NOBODY.equals(revocation.device());
  }

  /** Those that name the subject's events. */
  public List<Cut> pieces() {
    List<Cut> cuts = new ArrayList<>();
    for (Revocation part : parts) cuts.add(part.cut());
    return cuts.isEmpty() ? List.of(cut) : cuts;
  }
}
