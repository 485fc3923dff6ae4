package harbor.node;

import harbor.node.store.OwnEvent;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.sync.lane.Arrival;
import org.jspecify.annotations.Nullable;

/** A client's {@link Request}, on its way to becoming an event. */
record Submission(Request request, Answer answer, Archive archive, Readiness readiness, Clock clock)
    implements Write {
  @Override
  public Runnable apply(Group group) throws Refused {
    RoomEvent earlier = earlier();
    RoomEvent event = earlier != null ? earlier : checkAndSign();
    return () -> answer.confirmed(event);
  }

  @Override
  public void refuse(Refused refusal) {
    // A repeat of what was confirmed is confirmed, even if the disk has filled up since.
    RoomEvent earlier = earlier();
    if (earlier != null) answer.confirmed(earlier);
    else answer.refused(refusal);
  }

  private @Nullable RoomEvent earlier() {
    String transaction = request.transaction();
    OwnEvent own = transaction == null ? null : archive.store.ownByTransaction(transaction);
    Placed placed = own == null ? null : archive.history().placed(own.id());
    return placed == null ? null : placed.roomEvent();
  }

  Submission with(Request other) {
    return new Submission(other, answer, archive, readiness, clock);
  }

  RoomEvent checkAndSign() throws Refused {
    archive.backfill.check(request);
    readiness.check(request, archive.history());
    if (request.author().enrolment().badge().role() == Role.ORGANISER) prepareOrganiser();
    return sign();
  }

  /** An organiser's rights rest on an official join, and that on the device's enrolment. */
  private void prepareOrganiser() throws Refused {
    archive.add(new Arrival(request.author().enrolment(), null, false, false, 0));
    Action action = request.action();
    if (action instanceof Action.Join || action instanceof Action.Leave) return;
    if (archive.history().lacksOfficialJoin(request.author(), request.room()))
      with(new Request(request.author(), request.room(), new Action.Join(), null)).sign();
  }

  RoomEvent sign() throws Refused {
    try {
      return new Signing(archive, readiness, clock).sign(request);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request.action());
    }
  }
}
