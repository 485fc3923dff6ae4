package harbor.room.story;

import static harbor.room.event.Citations.INHERITED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.event.Version2;
import harbor.room.state.Membership;
import harbor.room.state.Verdict;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A ban of version 2, of someone who had said more than it could name, on nodes that lack some of
 * that.
 */
class KeptListsTest extends Story {
  @Test
  void aBanHidesNothingThatItKeepsHoweverFarBehindANodeIs() {
    talk(hall, ben, 300);
    Site garden = hall.split();
    talk(garden, ben, 300);

    OldBans.ban(garden, hall.roomId, mod, ben).forEach(hall::add);

    assertThat(hall.membership(ben)).isEqualTo(Membership.BANNED);
    assertThat(hall.texts()).hasSize(300);
    hall.checkAgainstRestart();
  }

  @Test
  void atEachStepOfACatchUpItKeepsWhatHasComeAndNothingThatIsBackdated() {
    Site garden = hall.split();
    List<RoomEvent> flood = talk(garden, ben, 3_500);
    List<RoomEvent> ban = OldBans.ban(garden, hall.roomId, mod, ben);
    assertThat(ban).as("three lists, and the ban").hasSize(4);
    ban.forEach(hall::add);

    for (RoomEvent each : flood) {
      assertThat(hall.verdict(hall.add(each))).isEqualTo(Verdict.ACCEPTED);
      if (each.sequence() % 37 != 0) continue;
      Body body = new Body.Message("backdated");
      Draft fork =
          new Draft(
              hall.roomId,
              each.sequence() + 1,
              each.id(),
              each.clock(),
              null,
              INHERITED,
              List.of(),
              body);
      assertThat(hall.verdict(hall.add(Version2.sign(ben, fork)))).isEqualTo(Verdict.BANNED);
    }

    hall.meet(garden);
  }

  @Test
  void aBanFromTheVenueKeepsEachDeletionThatHasComeAndNoTalk() {
    Site garden = hall.split();
    hall.add(talk(garden, mod, 1).get(0));
    List<Event> spamAndDeletions = new ArrayList<>();
    for (RoomEvent spam : talk(garden, cy, 400))
      spamAndDeletions.addAll(
          List.of(spam, garden.forgeInVersion2(mod, INHERITED, spam.id(), new Body.Redaction())));

    OldBans.ban(garden, EventId.VENUE, ana, mod).forEach(hall::add);
    spamAndDeletions.subList(0, 200).forEach(hall::add);

    assertThat(hall.texts()).hasSize(100).containsOnly("(redacted)");
    hall.checkAgainstRestart();
  }

  /** Two moderators ban at once, and the second has seen less of one of the subject's devices. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theOrderOfArrivalChangesNothingThoughTheEndsAreLost(int seed) {
    Device tablet = conference.newDeviceOf(ben.user());
    Site garden = hall.split();
    Site foyer = hall.split();
    Site annex = hall.split();
    List<RoomEvent> onPhone = talk(garden, ben, 300);
    List<RoomEvent> onTablet = talk(garden, tablet, 300);
    onPhone.forEach(foyer::add);
    onTablet.subList(0, 150).forEach(foyer::add);
    List<RoomEvent> events = new ArrayList<>(OldBans.ban(garden, hall.roomId, mod, ben));
    events.addAll(OldBans.ban(foyer, hall.roomId, admin, ben));
    events.addAll(onPhone.subList(0, 101));
    events.addAll(onTablet.subList(0, 201));

    Random random = new Random(seed);
    for (Site site : List.of(hall, annex)) {
      Collections.shuffle(events, random);
      events.forEach(site::add);
      assertThat(site.texts()).hasSize(101 + 150);
    }

    hall.meet(annex);
  }

  @Test
  void theListsOfAnOverdrawnBadgeCountForNothingWhetherOrNotTheyCameFirst() {
    talk(hall, ben, 300);
    Site garden = hall.split();
    Site annex = hall.split();
    talk(garden, ben, 300);
    List<RoomEvent> signed = OldBans.ban(garden, hall.roomId, mod, ben, stranger);
    RoomEvent list = signed.get(0);
    RoomEvent ban = signed.get(1);
    hall.add(list);
    hall.add(ban);
    assertThat(hall.texts()).hasSize(300);

    hall.overdraw(stranger);
    annex.overdraw(stranger);
    annex.add(ban);
    annex.add(list);

    assertThat(annex.texts()).isEqualTo(hall.texts());
    hall.checkAgainstRestart();
    annex.checkAgainstRestart();
  }

  @Test
  void madeUpListsKeepNothingAndBreakNothing() {
    talk(hall, ben, 3);
    Random random = new Random(1);
    List<EventId> lists = new ArrayList<>();
    for (int length : List.of(0, 44, 45, 54, 1_044)) {
      byte[] noise = new byte[length];
      random.nextBytes(noise);
      // It begins before every event.
      if (length > 44) noise[16] = Byte.MIN_VALUE;
      lists.add(
          hall.forgeInVersion2(mod, INHERITED, null, new Body.Opaque(21, ByteBuffer.wrap(noise)))
              .id());
    }
    Collections.sort(lists);
    Body ban = new Body.SetMembership(Kind.BAN, ben.user(), null, Cut.KEEPS_NOTHING);

    hall.forgeInVersion2(mod, new Citations(null, null, lists), null, ban);

    assertThat(hall.texts()).isEmpty();
    hall.checkAgainstRestart();
  }

  private static List<RoomEvent> talk(Site site, Device author, int count) {
    List<RoomEvent> events = new ArrayList<>();
    Citations joined =
        new Citations(
            null, requireNonNull(site.room.member(author.user())).since().id(), List.of());
    for (int i = 0; i < count; i++)
      events.add(site.forgeInVersion2(author, joined, null, new Body.Message("message " + i)));
    return events;
  }
}
