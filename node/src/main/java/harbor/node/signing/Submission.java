package harbor.node.signing;

import harbor.node.commit.Group;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.commit.Write;
import harbor.node.partial.Followers;
import harbor.node.store.OwnEvent;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import harbor.room.state.Verdict;
import harbor.sync.lane.Arrival;
import org.jspecify.annotations.Nullable;

/** A client's {@link Request}, on its way to becoming an event. */
public record Submission(
    Request request,
    Answer answer,
    StoredHistory archive,
    Followers followers,
    Readiness readiness,
    Signing signing)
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
    return new Submission(other, answer, archive, followers, readiness, signing);
  }

  /** A join that is not worth an event is confirmed with the room's creation. */
  RoomEvent checkAndSign() throws Refused {
    Room followed = roomOnlyFollowed();
    boolean needsNoJoin = followed != null && followers.needsNoJoin(followed, request.author());
    if (followed != null && needsNoJoin && request.action() instanceof Action.Join)
      return followed.creation().roomEvent();
    if (needsNoJoin && !(request.action() instanceof Action.Leave))
      throw readiness.qualify(new Refused(Verdict.LEVEL_TOO_LOW), request, archive.history());
    readiness.check(request);
    if (request.author().enrolment().badge().role() == Role.ORGANISER) prepareOrganiser();
    if (followed != null && !(request.action() instanceof Action.Join)) {
      if (!(request.action() instanceof Action.Leave)) rehearseIn(followed);
      signJoin();
    }
    return sign();
  }

  /** Whether it is such a join. No unknown past of this device can make that wrong. */
  boolean signsNothing() {
    Room followed = request.action() instanceof Action.Join ? roomOnlyFollowed() : null;
    return followed != null && followers.needsNoJoin(followed, request.author());
  }

  private @Nullable Room roomOnlyFollowed() {
    UserId user = request.author().user();
    if (!followers.followedBy(user).contains(request.room())) return null;
    Room room = archive.open(request.room());
    return room != null && followers.onlyFollows(room, user) ? room : null;
  }

  /** A join cannot be taken back, and tells everyone that she reads the room. */
  private void rehearseIn(Room room) throws Refused {
    long now = archive.time.dateToSign(room.id(), request.action());
    try {
      archive.history().rehearse(request.author(), room, request.action(), now);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request, archive.history());
    }
  }

  private void signJoin() throws Refused {
    with(new Request(request.author(), request.room(), new Action.Join(), null)).sign();
  }

  /** An organiser's rights rest on an official join, and that on the device's enrolment. */
  private void prepareOrganiser() throws Refused {
    archive.add(new Arrival(request.author().enrolment(), null, false, false, 0));
    Action action = request.action();
    if (action instanceof Action.Join || action instanceof Action.Leave) return;
    if (archive.history().lacksOfficialJoin(request.author(), request.room())) signJoin();
  }

  RoomEvent sign() throws Refused {
    try {
      return signing.sign(request);
    } catch (Refused refusal) {
      throw readiness.qualify(refusal, request, archive.history());
    }
  }
}
