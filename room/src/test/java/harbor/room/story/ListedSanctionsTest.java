package harbor.room.story;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.RoomEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Acts against someone who has said more than they can name, on nodes that lack some of that. */
class ListedSanctionsTest extends Story {
  enum Sanction {
    BAN,
    KICK_FROM_A_CLOSED_ROOM,
    MUTE
  }

  @ParameterizedTest
  @EnumSource
  void atEachStepOfACatchUpItKeepsWhatHasComeAndNothingThatIsBackdated(Sanction sanction)
      throws Refused {
    Site garden = hall.split();
    List<RoomEvent> said = talk(garden, ben, 3_500);
    silenceBen(garden, admin, sanction).forEach(hall::add);

    for (RoomEvent each : said) {
      assertThat(hall.verdict(hall.add(each)).isAccepted()).isTrue();
      if (each.sequence() % 37 == 0)
        assertThat(hall.verdict(hall.add(backdatedAfter(each))).isAccepted()).isFalse();
    }

    hall.checkAgainstRestart();
    hall.meet(garden);
  }

  /** Two moderators act at once, and the second has seen less of one of the subject's devices. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9})
  void theOrderOfArrivalChangesNothingThoughTheEndsAreLost(int seed) throws Refused {
    Random random = new Random(seed);
    Device tablet = conference.newDeviceOf(ben.user());
    Site garden = hall.split();
    Site foyer = hall.split();
    Site annex = hall.split();
    List<RoomEvent> onPhone = talk(garden, ben, 300);
    List<RoomEvent> onTablet = talk(garden, tablet, 300);
    int seenInFoyer = random.nextInt(300);
    int leftOfPhone = random.nextInt(300);
    int leftOfTablet = random.nextInt(300);
    onPhone.forEach(foyer::add);
    onTablet.subList(0, seenInFoyer).forEach(foyer::add);
    List<RoomEvent> events = silenceBen(garden, admin, Sanction.values()[seed % 3]);
    events.addAll(silenceBen(foyer, mod, Sanction.BAN));
    events.addAll(onPhone.subList(0, leftOfPhone));
    events.addAll(onTablet.subList(0, leftOfTablet));

    for (Site site : List.of(hall, annex)) {
      Collections.shuffle(events, random);
      events.forEach(site::add);
      assertThat(site.texts()).hasSize(leftOfPhone + Math.min(seenInFoyer, leftOfTablet));
    }

    hall.meet(annex);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aModeratorsDeletionsHoldMeanwhileToo(boolean isBannedFromTheVenue) throws Refused {
    Site garden = hall.split();
    List<Event> spamAndDeletions = new ArrayList<>();
    for (RoomEvent spam : talk(garden, cy, 400))
      spamAndDeletions.addAll(List.of(spam, garden.act(mod, new Action.Redact(spam.id()))));
    Action demotion = new Action.SetPower(garden.room.levels().with(mod.user(), 0));

    (isBannedFromTheVenue
            ? garden.actWithLists(EventId.VENUE, ana, new Action.Ban(mod.user()))
            : garden.actWithLists(hall.roomId, admin, demotion))
        .forEach(hall::add);

    for (int i = 0; i < 200; i += 2) {
      spamAndDeletions.subList(i, i + 2).forEach(hall::add);
      assertThat(hall.texts()).containsOnly("(redacted)");
    }
  }

  @Test
  void anActThatNamesAllThatItCouldWithdrawHasNoLists() throws Refused {
    talk(hall, ben, 100);
    talk(hall, cy, 300);
    talk(hall, mod, 300);
    Action demotion = new Action.SetPower(hall.room.levels().with(mod.user(), 0));

    for (Action each : List.of(new Action.Ban(ben.user()), new Action.Kick(cy.user()), demotion))
      assertThat(hall.actWithLists(hall.roomId, admin, each)).hasSize(1);
  }

  @Test
  void theListsHoldNearlyFiveThousandMessages() throws Refused {
    aBanHidesNoneOf(4_799);
  }

  /** A flood's lists would put off its ban, so it gets none. */
  @Test
  void aBanOfMoreHidesSomeOnANodeThatIsBehindUntilItCatchesUp() throws Refused {
    Site garden = hall.split();
    List<RoomEvent> said = talk(garden, ben, 10_000);
    silenceBen(garden, mod, Sanction.BAN).forEach(hall::add);

    said.subList(0, 1_000).forEach(hall::add);
    assertThat(1_000 - hall.texts().size()).isBetween(1, said.size() / 30);
    said.forEach(hall::add);

    assertThat(hall.texts()).hasSameSizeAs(said);
  }

  private void aBanHidesNoneOf(int messages) throws Refused {
    Site garden = hall.split();
    List<RoomEvent> said = talk(garden, ben, messages);
    silenceBen(garden, mod, Sanction.BAN).forEach(hall::add);

    for (RoomEvent each : said.subList(0, 200))
      assertThat(hall.verdict(hall.add(each)).isAccepted()).isTrue();
  }

  private List<RoomEvent> silenceBen(Site site, Device author, Sanction sanction) throws Refused {
    List<RoomEvent> events = new ArrayList<>();
    if (sanction == Sanction.KICK_FROM_A_CLOSED_ROOM)
      events.add(site.act(author, new Action.SetJoinRule(JoinRule.INVITE)));
    Action action =
        switch (sanction) {
          case BAN -> new Action.Ban(ben.user());
          case KICK_FROM_A_CLOSED_ROOM -> new Action.Kick(ben.user());
          case MUTE -> new Action.SetPower(site.room.levels().with(ben.user(), -1));
        };
    events.addAll(site.actWithLists(site.roomId, author, action));
    return events;
  }

  private RoomEvent backdatedAfter(RoomEvent talk) {
    long time = talk.clock() + talk.advance() + 1;
    Body body = new Body.Message("backdated");
    return ben.sign(
        new Draft(hall.roomId, 0, null, time, null, talk.citations(), List.of(), body).after(talk));
  }

  private static List<RoomEvent> talk(Site site, Device author, int count) throws Refused {
    List<RoomEvent> events = new ArrayList<>();
    for (int i = 0; i < count; i++) events.add(site.post(author, "m" + i));
    return events;
  }
}
