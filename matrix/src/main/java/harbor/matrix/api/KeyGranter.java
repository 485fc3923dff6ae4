package harbor.matrix.api;

import harbor.matrix.feed.FairScheduler;
import harbor.matrix.session.Devices;
import harbor.node.Listener;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.room.Action;
import harbor.room.Change;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.seal.KeyGrants;
import harbor.room.seal.KeyShare;
import harbor.room.seal.Sealing;
import harbor.room.state.Member;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Signs the {@link KeyGrants} that are due from the node's own device, and from those it hosts. */
final class KeyGranter implements Listener {
  /** Any member can grant, so each waits a little, and most then see that another has. */
  private static final int PAUSE_MILLIS_PER_MEMBER = 250;

  private static final int PAUSE_MILLIS_MAX = 10_000;

  private final Node node;
  private final FairScheduler.Timer timer;
  private final Set<UserId> noticed = ConcurrentHashMap.newKeySet();

  // On the node's thread.
  private final Set<EventId> scheduled = new HashSet<>();
  private @Nullable Replica replica;

  KeyGranter(Node node, FairScheduler.Timer timer) {
    this.node = node;
    this.timer = timer;
    node.tell(
        started -> {
          replica = started;
          started.listen(this);
          KeyMarks.attachTo(node, started);
          notice(started.device().user());
        });
  }

  /** Makes up for what was due from a user's device when the last run ended. For any thread. */
  void notice(UserId user) {
    if (noticed.add(user))
      node.tell(started -> started.history().roomsConcerning(user).forEach(this::schedule));
  }

  @Override
  public void placed(Placed placed) {
    if (placed.kind() == Kind.JOIN || KeyShare.is(placed)) schedule(placed.room());
    boolean changesDevices = placed.kind() == Kind.ENROLMENT || SignOut.is(placed.event());
    if (replica != null && changesDevices)
      replica.history().roomsConcerning(placed.id().author()).forEach(this::schedule);
  }

  @Override
  public void changed(Change change) {
    if (change.withdraws() && KeyShare.is(change.placed())) schedule(change.placed().room());
  }

  @Override
  public void reset(EventId room) {
    schedule(room);
  }

  private void schedule(EventId id) {
    Room room = replica == null || scheduled.contains(id) ? null : replica.history().sealedRoom(id);
    if (room == null) return;
    int pauseMax = Math.min(PAUSE_MILLIS_MAX, PAUSE_MILLIS_PER_MEMBER * room.joinedCount());
    grantAfter(ThreadLocalRandom.current().nextInt(pauseMax + 1), id);
  }

  private void grantAfter(long millis, EventId room) {
    if (!scheduled.add(room)) return;
    timer.after(millis, () -> node.tell(now -> now.readers().run(() -> grantIn(room, now))));
  }

  private void grantIn(EventId id, Replica now) {
    scheduled.remove(id);
    Room room = now.history().sealedRoom(id);
    if (room == null) return;
    Queue<DeviceId> granters = new ArrayDeque<>();
    for (Member member : room.members()) granters.addAll(Devices.idsOf(now, member.user()));
    grantInTurns(id, granters, now);
  }

  /** The node does its other work between two devices. */
  private void grantInTurns(EventId id, Queue<DeviceId> granters, Replica now) {
    Room room = now.history().sealedRoom(id);
    DeviceId next = granters.poll();
    if (room == null || next == null) return;
    node.tell(later -> later.readers().run(() -> grantInTurns(id, granters, later)));
    RoomEvent signOut = Devices.signOutDueFrom(now, next);
    // One that is refused is still due at the next turn.
    if (signOut != null) now.publish(signOut, refusal -> {});
    KeyGrants keyGrants = Sealing.of(now.history()).keyGrants;
    List<KeyGrants.Due> owed = keyGrants.dueFrom(next, room);
    Device granter = owed.isEmpty() ? null : Devices.of(now, next);
    if (granter == null) return;
    for (KeyGrants.Due due : owed) {
      Action grant = keyGrants.actionFor(granter, due);
      if (grant != null) now.submit(new Request(granter, id, grant, null), retrying(id));
    }
  }

  private Answer retrying(EventId room) {
    return new Answer() {
      @Override
      public void confirmed(RoomEvent event) {}

      @Override
      public void refused(Refused refusal) {
        switch (refusal.reason()) {
          case CATCHING_UP, STORAGE_FULL, STORAGE_FAILED -> grantAfter(PAUSE_MILLIS_MAX, room);
          default -> {}
        }
      }
    };
  }
}
