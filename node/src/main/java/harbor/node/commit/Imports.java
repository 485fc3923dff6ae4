package harbor.node.commit;

import harbor.node.store.OwnEvent;
import harbor.room.Admission;
import harbor.room.Refused;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.sync.lane.Arrival;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The writes that take in events from outside the mesh: see {@code Replica.publish}. */
public record Imports(StoredHistory archive) {
  public Write publish(Event event, Consumer<@Nullable Refused> whenDurable) {
    return new UnsignedWrite(() -> admit(event), whenDurable, event);
  }

  public Write fromFile(Event event, Consumer<@Nullable Refused> whenDurable) {
    UnsignedWrite.Work work =
        () -> {
          if (admit(event) == Admission.STORED) archive.noteImported(event);
        };
    return new UnsignedWrite(work, whenDurable, event);
  }

  public Write asOwn(Event event, OwnEvent own, Consumer<@Nullable Refused> whenDurable) {
    return new UnsignedWrite(() -> storeAsOwn(event, own), whenDurable, event);
  }

  private Admission admit(Event event) throws Refused {
    if (event instanceof Enrolment) archive.history().requireAllowanceFor(event);
    Admission admission = archive.add(new Arrival(event, null, false, false, 0));
    if (admission == Admission.OVERDRAWN) {
      throw new Refused(Refused.Reason.ALLOWANCE_SPENT, "its badge has signed more than it may");
    }
    if (admission == Admission.BAD_SIGNATURE || admission == Admission.UNKNOWN_DEVICE) {
      throw new Refused(Refused.Reason.MALFORMED, "not signed for this venue: " + admission);
    }
    return admission;
  }

  private void storeAsOwn(Event event, OwnEvent own) throws Refused {
    archive.history().requireAllowanceFor(event);
    Admission admission = archive.add(new Arrival(event, null, false, false, 0));
    if (event instanceof Enrolment) return;
    if (admission != Admission.STORED && !archive.isOnlyImported(event.id())) return;
    archive.store.putOwn(own);
    archive.group().deliveries.add(own);
  }
}
