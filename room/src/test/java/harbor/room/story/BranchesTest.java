package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Notary;
import harbor.room.event.RoomEvent;
import harbor.room.window.LooseEnds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** New talk leads to all the talk that its author has seen, or warns that it does not. */
class BranchesTest extends Story {
  private long clock = conference.nowMillis() + 60_000;

  @Test
  void aLoneMessageIsCitedHoursAndHundredsOfMessagesLater() throws Refused {
    Site garden = hall.split();
    RoomEvent lone = say(garden, cy);
    for (int i = 0; i < 700; i++) say(hall, ben);
    hall.meet(garden);

    assertThat(say(hall, mod).parentHints()).hasSize(2).contains(lone.id().hint());
    assertThat(say(hall, ana).parentHints()).hasSize(1);
  }

  @Test
  void aNodeThatHasRestartedCitesABranchFromBefore() throws Refused {
    Site garden = hall.split();
    RoomEvent lone = say(garden, cy);
    for (int i = 0; i < 300; i++) say(hall, ben);
    hall.meet(garden);
    History restarted =
        new History(conference.venue, hall.store, Notary.PLAIN, new History.Observer() {});

    RoomEvent next = restarted.compose(mod, hall.roomId, new Action.Post("next", null), clock);

    assertThat(next.parentHints()).contains(lone.id().hint());
  }

  @Test
  void aBranchIsCitedAgainOnceWhatCitedItIsWithdrawn() throws Refused {
    Site garden = hall.split();
    Site office = hall.split();
    RoomEvent lone = say(garden, cy);
    for (int i = 0; i < 20; i++) say(hall, ana);
    hall.meet(garden);
    say(hall, ben);
    office.actAt(clock, mod, new Action.Ban(ben.user(), ""));
    hall.meet(office);
    say(hall, admin);

    assertThat(say(hall, mod).parentHints()).contains(lone.id().hint());
  }

  @Test
  void talkThatCrossedOnTheAirIsNotCitedOneByOne() throws Refused {
    List<Site> sites = List.of(hall.split(), hall.split(), hall.split(), hall.split());
    List<Device> authors = List.of(admin, mod, ben, cy);
    for (int i = 0; i < sites.size(); i++)
      hall.add(sites.get(i).actAt(clock + i, authors.get(i), new Action.Post("me too", null)));

    assertThat(say(hall, ana).parentHints()).hasSize(1);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void afterAnySplitEachMessageLeadsToNearlyAllTalkOrWarns(long seed) throws Refused {
    Random random = new Random(seed);
    List<Device> authors = List.of(ana, admin, mod, ben, cy);
    List<Site> sites = List.of(hall, hall.split(), hall.split(), hall.split(), hall.split());
    for (int split = 0; split < 4; split++) {
      int parts = 2 + random.nextInt(4);
      for (int i = random.nextInt(120); i >= 0; i--) {
        int part = Math.min(random.nextInt(parts), random.nextInt(2 * parts));
        say(sites.get(part), authors.get(part));
      }
      for (int round = 0; round < 2; round++) sites.subList(1, 5).forEach(hall::meet);
      int writer = random.nextInt(sites.size());
      for (int i = 1; i <= parts; i++) {
        RoomEvent last = say(sites.get(writer), authors.get(writer));
        List<RoomEvent> uncited = notLedToBy(last, sites.get(writer));
        if (i == parts) assertThat(uncited).isEmpty();
        else if (last.parentHints().size() < RoomEvent.PARENTS_MAX)
          assertThat(uncited).hasSizeLessThan(16);
      }
      if (writer > 0) hall.meet(sites.get(writer));
      sites.subList(1, 5).forEach(hall::meet);
    }
  }

  private static List<RoomEvent> notLedToBy(RoomEvent last, Site site) {
    Set<Integer> reached = new HashSet<>(List.of(last.id().hint()));
    List<RoomEvent> others = new ArrayList<>();
    for (Entry each : site.room.pageBefore(null, Integer.MAX_VALUE)) {
      if (!each.placed().kind().isTalk()) continue;
      RoomEvent talk = each.placed().roomEvent();
      if (reached.contains(talk.id().hint())) reached.addAll(LooseEnds.parentsAndLinkOf(talk));
      else others.add(talk);
    }
    return others;
  }

  private RoomEvent say(Site site, Device author) throws Refused {
    clock += 10_000;
    return site.actAt(clock, author, new Action.Post("said", null));
  }
}
