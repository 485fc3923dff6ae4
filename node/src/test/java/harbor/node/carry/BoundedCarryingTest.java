package harbor.node.carry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.sync.frame.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedCarryingTest {
  /** A tenth of the usual, so a badge's quota is about ten messages. */
  private static final CarryingSpace SMALL = new CarryingSpace(1_000_000);

  private static final CarryingSpace TINY = new CarryingSpace(60_000);
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noReceiptIsBrokenWhateverComesFailsOrIsForged(int seed) {
    Crowd crowd = new Crowd(seed);
    List<Device> people = crowd.attendees(6);
    List<EventId> rooms = List.of(crowd.room(), crowd.room(), crowd.room(), crowd.room());
    Map<EventId, EventId> lastPosts = new HashMap<>();
    Set<EventId> signedFor = new HashSet<>();
    Set<EventId> ownRooms = new HashSet<>();
    Set<EventId> own = new HashSet<>();
    Set<EventId> everHeld = new HashSet<>();
    RoomEvent join = null;
    try (Carrier carrier = new Carrier(crowd, folder, TINY, seed % 2 == 1)) {
      for (int step = 0; step < 1_500; step++) {
        if (crowd.random.nextInt(40) == 0) carrier.failAfter(1 + crowd.random.nextInt(60));
        if (crowd.random.nextInt(100) == 0) carrier.restart();
        if (crowd.random.nextInt(10) == 0)
          people.set(step % people.size(), crowd.enrol(Role.ATTENDEE));
        Device author = crowd.oneOf(people);
        EventId room = crowd.oneOf(rooms);
        if (step == 100 || step == 1_000) join = crowd.act(carrier.device, room, new Action.Join());
        // A failure can drop her own join, and nobody here answers a request for it.
        if (join != null && step % 500 == 250 && !carrier.held().contains(join.id()))
          giveWithItsPast(crowd, carrier, join);
        EventId answered = crowd.random.nextInt(8) == 0 ? lastPosts.get(room) : null;
        RoomEvent post = crowd.post(author, room, 1 + crowd.random.nextInt(300), answered);
        lastPosts.put(room, post.id());
        if (crowd.random.nextInt(50) == 0) citeAcrossRooms(crowd, author, post);
        carrier.listen();

        int draw = crowd.random.nextInt(100);
        if (draw < 15) {
          giveWithItsPast(crowd, carrier, post);
          if (draw < 5) {
            carrier.failAfter(1 + crowd.random.nextInt(5));
            carrier.claim(author, post);
            carrier.pass(10_000);
          }
          carrier.claim(author, post);
          if (draw < 2) carrier.pass(2_000);
          if (draw < 2) carrier.restart();
        } else if (draw < 20) {
          carrier.hearReceipts(author, carrier.receipted);
          for (EventId id : carrier.receipted)
            carrier.hear(author, new Item.Delivered(List.of(id.hint())));
        } else if (draw < 20 + seed % 4) {
          List<EventId> some =
              carrier.receipted.stream()
                  .sorted()
                  .filter(id -> crowd.random.nextInt(5) > 0)
                  .toList();
          signedFor.addAll(crowd.withTheirPast(some));
          carrier.hearReceipts(crowd.gateway, some);
        } else if (draw == 99 && seed % 3 == 0) {
          crowd.nowMillis += 7 * HOUR;
        }
        carrier.pass(crowd.random.nextInt(2_000));
        if (step % 25 != 0) continue;

        Set<EventId> owed = new HashSet<>(carrier.receipted);
        owed.removeAll(signedFor);
        assertKeeps(crowd, carrier, owed);
        assertKeeps(crowd, carrier, own);
        List<EventId> placed =
            carrier.held().stream()
                .filter(id -> carrier.store().events().placed(id) != null)
                .toList();
        assertKeeps(crowd, carrier, placed);
        assertThat(carrier.replica().status().eventsHeld()).isEqualTo(carrier.held().size());
        everHeld.addAll(placed);
        ownRooms.addAll(carrier.replica().history().roomsConcerning(carrier.device.user()));
        for (EventId id : placed)
          if (ownRooms.contains(requireNonNull(crowd.history.placed(id)).room())) own.add(id);
      }
      carrier.store().verify();
      everHeld.removeAll(carrier.held());
      assertThat(everHeld).as("evicted").isNotEmpty();
      assertThat(carrier.receipted).hasSizeGreaterThan(10);
      assertThat(carrier.failures).isGreaterThan(5);
    }
  }

  /** Only a hostile author does that, and it must not leave a hole under someone's own room. */
  private static void citeAcrossRooms(Crowd crowd, Device author, RoomEvent model) {
    Event other = crowd.events.get(Math.max(0, crowd.events.size() - 1 - crowd.random.nextInt(20)));
    Citations citations = new Citations(null, model.citations().membership(), List.of(other.id()));
    if (!model.needs().contains(other.id()))
      crowd.add(unlinked(crowd, author, model, citations, "See there"));
  }

  private static RoomEvent unlinked(
      Crowd crowd, Device author, RoomEvent model, Citations citations, String text) {
    EventId room = requireNonNull(crowd.history.placed(model.id())).room();
    return author.sign(
        new Draft(
            room, 0, null, ++crowd.nowMillis, null, citations, List.of(), new Body.Message(text)));
  }

  @Test
  void fiftyFloodersBreakNoReceiptAndCauseNoHonestRefusal() {
    Crowd crowd = new Crowd(1);
    EventId session = crowd.room();
    EventId den = crowd.room();
    List<Device> flooders = crowd.attendees(50);
    List<EventId> honest = new ArrayList<>();
    try (Carrier carrier = new Carrier(crowd, folder, SMALL, false)) {
      for (int round = 0; round < 200; round++) {
        for (Device flooder : flooders)
          postAndClaim(crowd, carrier, flooder, den, 1 + round * 7 % 1_000);
        if (round % 2 == 0)
          honest.add(postAndClaim(crowd, carrier, crowd.enrol(Role.ATTENDEE), session, 80));
        if (round % 50 < 49) continue;
        carrier.pass(5_000);
        carrier.restart();
      }

      assertThat(carrier.receipted).containsAll(honest).hasSizeLessThan(2_500);
      assertKeeps(crowd, carrier, carrier.receipted);
      assertThat(carrier.sizeWithout(Set.of())).as("of 9 MB").isLessThan(SMALL.bytes() * 5 / 2);
    }
  }

  @Test
  void aPhoneWithNoRoomGivesNoReceiptUntilAServerHasSignedForItsPledges() {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    try (Carrier carrier = new Carrier(crowd, folder, SMALL, false)) {
      for (Device each : crowd.attendees(700)) postAndClaim(crowd, carrier, each, room, 2_000);
      Device late = crowd.enrol(Role.ATTENDEE);
      EventId refused = postAndClaim(crowd, carrier, late, room, 2_000);
      carrier.pass(120_000);
      assertThat(carrier.receipted).doesNotContain(refused);
      assertKeeps(crowd, carrier, carrier.receipted);

      carrier.hearReceipts(crowd.gateway, carrier.receipted);
      carrier.pass(120_000);
      assertThat(carrier.sizeWithout(Set.of())).isLessThan(SMALL.bytes() + 10_000);
      EventId next = postAndClaim(crowd, carrier, late, room, 2_000);
      carrier.pass(5_000);
      assertThat(carrier.receipted).contains(next);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void anUpgradedPhoneDropsOnlyWhatAServerHasSignedFor(int days) {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    List<EventId> acknowledged = chatter(crowd, room, 20);
    List<EventId> open = chatter(crowd, room, 20);
    Body receipt = new Body.HomeReceipt(acknowledged.stream().map(EventId::high).sorted().toList());
    crowd.add(
        crowd
            .enrol(Role.HOME)
            .sign(
                new Draft(
                    EventId.VENUE,
                    0,
                    null,
                    crowd.nowMillis,
                    null,
                    Citations.INHERITED,
                    List.of(),
                    receipt)));
    try (Carrier carrier = new Carrier(crowd, folder, TINY, true)) {
      for (int day = 0; day < days; day++) pressOn(crowd, carrier, room);
      assertKeeps(crowd, carrier, open);
      assertThat(carrier.held()).doesNotContainAnyElementsOf(acknowledged);

      carrier.hearReceipts(crowd.gateway, open.subList(0, 10));
      for (int second = 0; second < 400; second += 5) {
        carrier.hear(crowd.gateway, new Item.Ping(null, 1));
        carrier.pass(5_000);
      }
      assertThat(
              carrier.said.stream()
                  .flatMap(
                      item -> item instanceof Item.Awaited asked ? asked.hints().stream() : null)
                  .distinct())
          .containsExactlyInAnyOrderElementsOf(
              open.subList(10, 20).stream().map(EventId::hint).toList());
      pressOn(crowd, carrier, room);
      assertKeeps(crowd, carrier, open.subList(10, 20));
      assertThat(carrier.held()).doesNotContainAnyElementsOf(open.subList(0, 10));
    }
  }

  private static void pressOn(Crowd crowd, Carrier carrier, EventId room) {
    crowd.nowMillis += 24 * HOUR;
    carrier.restart();
    chatter(crowd, room, 20);
    carrier.listen();
    carrier.pass(5_000);
  }

  @Test
  void theFileStopsGrowingWithOtherPeoplesTalkAndARoomThatIsJoinedLaterIsWhole()
      throws IOException {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    try (Carrier carrier = new Carrier(crowd, folder, SMALL, false)) {
      long[] sizes = new long[2];
      for (int half = 0; half < 2; half++) {
        chatter(crowd, room, 500);
        carrier.listen();
        carrier.restart();
        sizes[half] = Files.size(folder.resolve("store.db"));
      }
      assertThat(carrier.sizeWithout(Set.of())).isLessThan(SMALL.bytes() * 3 / 2);
      assertThat(sizes[1] - sizes[0])
          .as("for 6,000 events, after %d", sizes[0])
          .isLessThan(6_000 * 40);

      crowd.act(carrier.device, room, new Action.Join());
      carrier.listen();
      carrier.hear(crowd.events);
      carrier.pass(5_000);
      assertThat(requireNonNull(carrier.replica().room(room)).pageAfter(null, Integer.MAX_VALUE))
          .isEqualTo(requireNonNull(crowd.history.room(room)).pageAfter(null, Integer.MAX_VALUE));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDeliveredTextIsGoneWithinADayIfThePhoneWouldMissItsDeletion(boolean isPartial) {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    try (Carrier carrier = new Carrier(crowd, folder, SMALL, false)) {
      if (isPartial) chatter(crowd, room, 300);
      carrier.listen();
      carrier.hearReceipts(crowd.gateway, carrier.held());
      Event delivered = crowd.post(crowd.enrol(Role.ATTENDEE), room, 80, null);
      Event underway = crowd.post(crowd.enrol(Role.ATTENDEE), room, 80, null);
      carrier.listen();
      carrier.hear(
          crowd.gateway, new Item.Offer(carrier.device.id(), true, List.of(underway.id().hint())));
      carrier.hearReceipts(crowd.gateway, List.of(delivered.id()));

      for (int turn = 0; turn < 2; turn++) {
        assertThat(carrier.held()).contains(delivered.id());
        crowd.nowMillis += 12 * HOUR;
        carrier.pass(1_000);
      }

      assertThat(carrier.held()).contains(underway.id());
      assertThat(carrier.held().contains(delivered.id())).isEqualTo(!isPartial);
    }
  }

  @Test
  void aPledgedMessageDoesNotOutlastItsDeletion() {
    Crowd crowd = new Crowd(1);
    EventId room = crowd.room();
    Device author = crowd.enrol(Role.ATTENDEE);
    try (Carrier carrier = new Carrier(crowd, folder, TINY, false)) {
      EventId regretted = postAndClaim(crowd, carrier, author, room, 80);
      Event deletion = crowd.act(author, room, new Action.Redact(regretted, ""));
      carrier.listen();
      carrier.hear(author, new Item.Delivered(List.of(deletion.id().hint())));
      chatter(crowd, room, 30);
      carrier.listen();

      assertThat(carrier.held()).contains(regretted, deletion.id()).hasSizeLessThan(250);
    }
  }

  @Test
  void aFloodThatIsLargerThanTheCacheStillEndsInAnOverdraft() {
    Crowd crowd = new Crowd(1);
    Device flooder = crowd.enrol(Role.ATTENDEE);
    RoomEvent first = crowd.post(flooder, crowd.room(), 1, null);
    try (Carrier carrier = new Carrier(crowd, folder, CarryingSpace.USUAL, false)) {
      carrier.listen();
      for (int i = 0; i < 2_400; i++)
        carrier.hear(
            List.of(unlinked(crowd, flooder, first, first.citations(), "x".repeat(7_000))));

      assertThat(carrier.replica().history().isOverdrawn(first.id())).isTrue();
    }
  }

  /** Each of so many new people says ten things. Returns the last of each. */
  private static List<EventId> chatter(Crowd crowd, EventId room, int people) {
    List<EventId> tips = new ArrayList<>();
    for (int person = 0; person < people; person++) {
      Device author = crowd.enrol(Role.ATTENDEE);
      for (int i = 0; i < 9; i++) crowd.post(author, room, 60, null);
      tips.add(crowd.post(author, room, 60, null).id());
    }
    return tips;
  }

  private static EventId postAndClaim(
      Crowd crowd, Carrier carrier, Device author, EventId room, int length) {
    Event post = crowd.post(author, room, length, null);
    carrier.listen();
    carrier.claim(author, post);
    return post.id();
  }

  private static void giveWithItsPast(Crowd crowd, Carrier carrier, Event event) {
    Set<EventId> past = crowd.withTheirPast(List.of(event.id()));
    carrier.hear(crowd.events.stream().filter(each -> past.contains(each.id())).toList());
  }

  private static void assertKeeps(Crowd crowd, Carrier carrier, Collection<EventId> ids) {
    assertThat(crowd.withTheirPast(ids))
        .filteredOn(id -> carrier.store().events().placed(id) == null)
        .as("missing")
        .isEmpty();
  }
}
