package harbor.node.signing;

import static java.util.Objects.requireNonNull;

import harbor.node.commit.Group;
import harbor.node.commit.Request;
import harbor.node.commit.StoredHistory;
import harbor.node.store.Codec;
import harbor.node.store.Delivery;
import harbor.node.store.Note;
import harbor.node.store.OwnEvent;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.Admission;
import harbor.room.Refused;
import harbor.room.Room;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.seal.Sealer;
import harbor.room.seal.Sealing;
import harbor.sync.lane.Arrival;
import org.jspecify.annotations.Nullable;

/** Signs an event with a key that is on this node, and adds it to the group as an own one. */
public record Signing(
    StoredHistory archive,
    Readiness readiness,
    TimeCreditor timeCreditor,
    KeptListSigner keptLists,
    Clock clock) {
  private static final Note<EventId> LAST_SIGNED = new Note<>("signed.", Codec.ID);

  /** Each follows 16 concurrent acts. */
  private static final int LINKING_EVENTS_MAX = 16;

  public Signing(StoredHistory archive, Device self, Readiness readiness, Clock clock) {
    this(
        archive,
        readiness,
        new TimeCreditor(archive, self, clock),
        new KeptListSigner(archive, self),
        clock);
  }

  public RoomEvent sign(Request plain) throws Refused {
    Request request = sealed(plain);
    for (int links = 0; ; links++) {
      try {
        return store(request, compose(request));
      } catch (Refused refusal) {
        boolean needsLink =
            request.action() instanceof Action.SetPower
                && refusal.reason() == Refused.Reason.RESTRICTED;
        if (!needsLink || links == LINKING_EVENTS_MAX) throw refusal;
        signLink(request);
      }
    }
  }

  /**
   * A change of levels must follow the acts that it could undo, and can name only 16. So events
   * that change no level go first, and name the rest.
   */
  private void signLink(Request change) throws Refused {
    Room room = requireNonNull(archive.open(change.room()));
    Request link =
        new Request(change.author(), room.id(), new Action.SetPower(room.levels()), null);
    store(link, compose(link));
  }

  /** A post in a sealed room may first need a new epoch, whose key shares are signed here. */
  private Request sealed(Request plain) throws Refused {
    Sealer.Publisher publisher =
        share -> {
          Request step = new Request(plain.author(), plain.room(), share, null);
          return store(step, compose(step));
        };
    Action action =
        Sealing.of(archive.history())
            .sealer
            .seal(plain.author(), plain.room(), plain.action(), clock.wallMillis(), publisher);
    return new Request(plain.author(), plain.room(), action, plain.transaction());
  }

  private RoomEvent store(Request request, RoomEvent event) throws Refused {
    Group group = archive.group();
    Arrival enrolment = new Arrival(request.author().enrolment(), null, false, false, 0);
    if (archive.add(enrolment) == Admission.UNWARRANTED)
      throw new Refused(Refused.Reason.MALFORMED, "the device's enrolment lacks its badge's name");
    archive.add(new Arrival(event, null, false, true, 0));
    // The room may not be open, and its last event may have been in the store before this run.
    archive.time.signed(requireNonNull(archive.history().placed(event.id())));
    group.answers.add(() -> readiness.signed(event.device(), request.room()));
    OwnEvent own = new OwnEvent(event.id(), request.transaction(), Delivery.ONLY_ON_THIS_DEVICE);
    archive.store.putOwn(own);
    if (event.kind() != Kind.CREATE) lastSignedNote(request).write(archive.store, event.id());
    group.deliveries.add(own);
    group.signed.add(new Group.Signed(event.device(), request.room()));
    return event;
  }

  private RoomEvent compose(Request request) throws Refused {
    EventId lastSigned = lastSignedNote(request).read(archive.store);
    timeCreditor.prepareFor(request.author(), request.room());
    long now = archive.time.dateToSign(request.room(), request.action());
    long time = timeMin(request, lastSigned);
    Device author = request.author();
    return keptLists.composeFor(
        author,
        lists ->
            archive
                .history()
                .compose(author, request.room(), request.action(), now, time, lastSigned, lists));
  }

  private long timeMin(Request request, @Nullable EventId lastSigned) {
    long time =
        Math.max(
            archive.time.timeToSign(request.room(), archive.history()),
            readiness.state.timeMin(request.room()));
    Placed lastOwn = archive.store.events().latestOf(request.room(), request.author().id());
    if (lastOwn == null || lastOwn.id().equals(lastSigned)) return time;
    return Math.max(time, archive.time.estimateAfterLoss(lastOwn, archive.history()));
  }

  private static Note<EventId> lastSignedNote(Request request) {
    return LAST_SIGNED.of(request.author().id() + "." + request.room());
  }
}
