package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.UserId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ana and Ben have a Bluetooth connection, which loses nothing, in a crowd of a hundred. */
class CrowdedConnectionTest {
  private static final long NOW = 1_000_000;
  private static final long HOUR = 3_600_000;

  private final Event held = Samples.numbered(0);
  private final Rig rig = new Rig(Samples.ANA, List.of(held));
  private final Tap tap = new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244);
  private final Link radio = new Radio();

  CrowdedConnectionTest() {
    rig.sync.share(new StoppedClock());
    rig.sync.attach(radio);
    rig.sync.peerCame(radio, Rig.PEER);
  }

  @Test
  void anInsistentRequestIsAnsweredWithOneCopy() {
    askFor(held, Item.Manner.INSISTENT);
    rig.pass(5_000);
    assertThat(tap.sent(Item.Slice.class)).hasSize(1);
  }

  @Test
  void aRequestIsNotAnsweredAgainWhileTheAnswerMayBeWaitingForAir() {
    for (int i = 0; i < 3; i++) {
      askFor(held, Item.Manner.PLAIN);
      rig.pass(4_000);
    }
    assertThat(tap.sent(Item.Slice.class)).hasSize(1);
    askFor(held, Item.Manner.PLAIN);
    rig.pass(4_000);
    assertThat(tap.sent(Item.Slice.class)).hasSize(2);
  }

  @Test
  void requestsAreRepeatedOnlyOnceTheirAnswersHaveStopped() {
    List<Event> lacking = IntStream.range(1, 41).mapToObj(Samples::numbered).toList();
    hear(new Item.Have(Item.Tone.BULK, lacking.stream().map(each -> each.id().hint()).toList()));
    for (Event event : lacking.subList(0, 10)) {
      rig.pass(5_000);
      hear(Item.Slice.cut(event, 224, true, false, 0).get(0));
    }
    assertThat(askedFor()).isNotEmpty().doesNotHaveDuplicates();
    tap.sent().clear();
    rig.pass(20_000);
    assertThat(askedFor()).contains(lacking.get(39).id().hint());
  }

  @Test
  void whatNewTalkCitesIsFetchedAsTalk() {
    assertThat(requestsAfterTalkOfAge(5_000)).isNotEmpty().noneMatch(Item.Want::bulk);
  }

  @Test
  void whatAnOldEventCitesIsFetchedAsCatchUpThoughItCameAsTalk() {
    assertThat(requestsAfterTalkOfAge(60_000)).isNotEmpty().allMatch(Item.Want::bulk);
  }

  @Test
  void talkIsNotOldBecauseItsAuthorsWallClockIsSlow() {
    assertThat(requestsAfterTalk(NOW - 60_000, 59_000)).isNotEmpty().noneMatch(Item.Want::bulk);
  }

  @Test
  void norIsItInARoomWhoseOrderClockIsAhead() {
    hearTalk(NOW, HOUR, List.of());
    assertThat(requestsAfterTalk(NOW - 60_000, HOUR + 59_000))
        .isNotEmpty()
        .noneMatch(Item.Want::bulk);
  }

  @Test
  void anOldEventIsCatchUpInSuchARoomToo() {
    hearTalk(NOW, HOUR, List.of());
    assertThat(requestsAfterTalk(NOW - 60_000, HOUR)).isNotEmpty().allMatch(Item.Want::bulk);
  }

  private List<Item.Want> requestsAfterTalkOfAge(long millis) {
    return requestsAfterTalk(NOW - millis, 0);
  }

  private List<Item.Want> requestsAfterTalk(long clock, long advance) {
    EventId parent = new EventId(2L << 32, 0, 0);
    hearTalk(clock, advance, List.of(parent));
    rig.pass(20_000);
    return tap.sent(Item.Want.class);
  }

  private void hearTalk(long clock, long advance, List<EventId> parents) {
    EventId room = new EventId(1L << 32, 0, 0);
    Body body = new Body.Message("hello");
    Draft draft = new Draft(room, 0, null, clock, null, Samples.JOINED, parents, body);
    hear(Item.Slice.cut(Samples.BEN.sign(draft.advancedBy(advance)), 224, false, false, 0).get(0));
  }

  private List<Integer> askedFor() {
    return tap.sent(Item.Want.class).stream().flatMap(want -> want.hints().stream()).toList();
  }

  private void askFor(Event event, Item.Manner manner) {
    hear(new Item.Want(null, List.of(event.id().hint()), List.of(), false, manner));
  }

  private void hear(Item item) {
    Frame frame =
        new Frame(Frame.tagOf(Samples.BEN.venue()), Samples.BEN.id(), false, List.of(item));
    rig.sync.heard(radio, Rig.PEER, frame.encode());
  }

  private final class Radio implements Link {
    @Override
    public Medium medium() {
      return tap.medium();
    }

    @Override
    public Mode mode() {
      return tap.mode();
    }

    @Override
    public int mtu() {
      return tap.mtu();
    }

    @Override
    public int radiosInRange() {
      return 100;
    }

    @Override
    public boolean isLossless() {
      return true;
    }

    @Override
    public void send(long peer, byte[] frame) {
      tap.send(peer, frame);
    }
  }

  private static final class StoppedClock implements TimeExchange.Source {
    @Override
    public long nowMillis() {
      return NOW;
    }

    @Override
    public boolean isConfirmed() {
      return true;
    }

    @Override
    public boolean differsFromWallClock() {
      return false;
    }

    @Override
    public void told(long millis, long roundTripMillis, boolean byHome) {}

    @Override
    public void voted(UserId user, long millis, long roundTripMillis, Weight weight) {}

    @Override
    public long voteMillis() {
      return NOW;
    }

    @Override
    public boolean needsVotes() {
      return false;
    }

    @Override
    public boolean hasVoteOf(UserId user) {
      return false;
    }
  }
}
