package harbor.node;

import static java.util.Objects.requireNonNull;

import harbor.node.store.Delivery;
import harbor.node.store.OwnEvent;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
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
    RoomEvent event = earlier != null ? earlier : checkAndSign(group);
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

  RoomEvent checkAndSign(Group group) throws Refused {
    readiness.check(request, archive.history());
    if (request.author().enrolment().badge().role() == Role.ORGANISER) prepareOrganiser(group);
    return sign(group);
  }

  /** An organiser's rights rest on an official join, and that on the device's enrolment. */
  private void prepareOrganiser(Group group) throws Refused {
    archive.add(new Arrival(request.author().enrolment(), null, false, false, 0));
    Action action = request.action();
    if (action instanceof Action.Join || action instanceof Action.Leave) return;
    if (archive.history().lacksOfficialJoin(request.author(), request.room()))
      with(new Request(request.author(), request.room(), new Action.Join(), null)).sign(group);
  }

  RoomEvent sign(Group group) throws Refused {
    RoomEvent event = compose();
    archive.add(new Arrival(request.author().enrolment(), null, false, false, 0));
    archive.add(new Arrival(event, null, false, true, 0));
    // The room may not be open, and its last event may have been in the store before this run.
    archive.orderClock.signed(requireNonNull(archive.history().placed(event.id())));
    group.answers.add(() -> readiness.signed(event.device(), request.room()));
    OwnEvent own = new OwnEvent(event.id(), request.transaction(), Delivery.ONLY_ON_THIS_DEVICE);
    archive.store.putOwn(own);
    if (event.kind() != Kind.CREATE) archive.store.putNote(lastSignedKey(), event.id().toString());
    group.deliveries.add(own);
    group.signed.add(new Group.Signed(event.device(), request.room()));
    return event;
  }

  private RoomEvent compose() throws Refused {
    EventId lastSigned = lastSigned();
    archive.timeCreditor.prepareFor(request.author(), request.room());
    try {
      long now = clock.wallMillis();
      long time = timeMin(lastSigned);
      return archive
          .history()
          .compose(request.author(), request.room(), request.action(), now, time, lastSigned);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request.action());
    }
  }

  private long timeMin(@Nullable EventId lastSigned) {
    long time =
        Math.max(
            archive.orderClock.timeToSign(request.room(), archive.history()),
            readiness.timeMin(request.room()));
    Placed lastOwn = archive.store.events().latestOf(request.room(), request.author().id());
    if (lastOwn == null || lastOwn.id().equals(lastSigned)) return time;
    return Math.max(time, archive.orderClock.estimateAfterLoss(lastOwn, archive.history()));
  }

  private @Nullable EventId lastSigned() {
    String note = archive.store.note(lastSignedKey());
    return note == null ? null : EventId.parse(note);
  }

  private String lastSignedKey() {
    return "signed." + request.author().id() + "." + request.room();
  }
}
