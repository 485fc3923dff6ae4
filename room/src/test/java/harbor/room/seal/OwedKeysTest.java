package harbor.room.seal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key stays owed through the sign-outs of its reader and its writer, and is given only once. */
class OwedKeysTest {
  private final Hall.Conference conference = new Hall.Conference(1);
  private final Device ana = conference.attendee();
  private final Device ben = conference.attendee();
  private final Device cleo = conference.attendee();
  private final Hall hall = new Hall(conference);

  @BeforeEach
  void found() throws Refused {
    hall.found(ana, ben);
  }

  private Device signInAgain(Device old) {
    Device next = conference.newDeviceOf(old.user());
    hall.add(next.enrolment());
    return next;
  }

  private boolean hasSecondHolder(RoomEvent post) {
    List<?> grants =
        Sealing.of(hall.history)
            .loneKeys
            .grantsNeededBy(requireNonNull(hall.history.placed(post.id())));
    return grants == null || !grants.isEmpty();
  }

  @Test
  void aMemberReadsWhatWasWrittenWhileHeHadNoDeviceAndNothingEarlier() throws Refused {
    RoomEvent before = hall.post(ana, "before");
    hall.add(SignOut.of(ben));
    RoomEvent meanwhile = hall.post(ana, "meanwhile");
    assertThat(hasSecondHolder(meanwhile)).isFalse();
    Device next = signInAgain(ben);
    assertThat(hall.read(next, meanwhile)).isEqualTo("KEY_AWAITED");

    hall.grant(ana);

    assertThat(hall.read(next, meanwhile)).isEqualTo("meanwhile");
    assertThat(hall.read(next, before)).isEqualTo("NO_KEY");
    assertThat(hasSecondHolder(meanwhile)).isTrue();
  }

  @Test
  void anInviteeWhoJoinsAndSignsOutBeforeHerKeyHasComeIsStillOwedIt() throws Refused {
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent post = hall.post(ana, "welcome");
    hall.act(cleo, new Action.Join());
    hall.add(SignOut.of(cleo));
    Device next = signInAgain(cleo);

    hall.grant(ben);

    assertThat(hall.read(next, post)).isEqualTo("welcome");
  }

  /** Bots repeat their join at each start. */
  private void repeatJoin(Device device) throws Refused {
    conference.nowMillis += 120_000;
    hall.act(device, new Action.Join());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aCopyOfABadgeThatJoinsGetsNothingThatHerNextDeviceWasGiven(
      boolean isCreator, boolean isInvitedBack) throws Refused {
    hall.act(ana, new Action.Invite(cleo.user()));
    hall.act(cleo, new Action.Join());
    Device first = isCreator ? ana : ben;
    Device holder = isCreator ? ben : ana;
    hall.add(SignOut.of(first));
    RoomEvent post = hall.post(cleo, "meanwhile");
    Device next = signInAgain(first);
    hall.grant(holder);
    assertThat(hall.read(next, post)).isEqualTo("meanwhile");
    if (isInvitedBack) {
      hall.act(next, new Action.Leave());
      hall.act(holder, new Action.Invite(first.user()));
    }
    Device copy = signInAgain(first);
    repeatJoin(copy);

    hall.grant(holder);
    hall.grant(cleo);

    assertThat(hall.read(copy, post)).isEqualTo("NO_KEY");
  }

  @Test
  void aNextDeviceThatRepeatsTheJoinIsStillOwedTheKey() throws Refused {
    hall.add(SignOut.of(ben));
    RoomEvent post = hall.post(ana, "meanwhile");
    Device next = signInAgain(ben);
    repeatJoin(next);

    hall.grant(ana);

    assertThat(hall.read(next, post)).isEqualTo("meanwhile");
  }

  @Test
  void aWriterRepeatsAnothersGrantToNoLaterJoiner() throws Refused {
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent post = hall.post(ana, "welcome");
    hall.act(cleo, new Action.Join());
    hall.grant(ben);
    Device copy = signInAgain(cleo);
    repeatJoin(copy);

    hall.grant(ana);

    assertThat(hall.read(cleo, post)).isEqualTo("welcome");
    assertThat(hall.read(copy, post)).isEqualTo("NO_KEY");
  }

  @Test
  void norDoesASecondWriterUnderAnEpochThatOverlookedHer() throws Refused {
    Hall far = hall.split();
    far.act(ana, new Action.Invite(cleo.user()));
    RoomEvent post = hall.post(ben, "welcome");
    Device dan = conference.attendee();
    hall.act(ben, new Action.Invite(dan.user()));
    hall.act(dan, new Action.Join());
    RoomEvent bens = hall.post(ben, "from Ben");
    RoomEvent dans = hall.post(dan, "from Dan");
    assertThat(SealedBody.shareOf(dans)).isEqualTo(SealedBody.shareOf(bens));
    hall.hear(far);
    hall.act(cleo, new Action.Join());
    hall.grant(ben);
    Device copy = signInAgain(cleo);
    repeatJoin(copy);

    hall.grant(dan);

    assertThat(hall.read(cleo, dans)).isEqualTo("from Dan");
    for (RoomEvent each : List.of(post, bens, dans))
      assertThat(hall.read(copy, each)).isEqualTo("NO_KEY");
  }

  @Test
  void aBrowsersNextDeviceTakesOverALoneKeyWhichThenStillHasOneHolder() throws Refused {
    hall.roomId = EventId.VENUE;
    hall.found(ana);
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent post = hall.post(ana, "for Cleo");
    Epoch epoch =
        requireNonNull(
            Shares.open(
                ana,
                new Shares(hall.history, hall.store)
                    .partsUpTo(hall.roomId, requireNonNull(SealedBody.shareOf(post)))));
    hall.add(SignOut.of(ana));
    Device heir = signInAgain(ana);
    assertThat(hall.grant(heir)).isZero();
    hall.sign(heir, epoch.grantTo(List.of(heir.enrolment())).asAction(hall.roomId, hall.roomId));
    assertThat(hasSecondHolder(post)).isFalse();
    hall.add(cleo.enrolment());

    hall.grant(heir);

    hall.act(cleo, new Action.Join());
    assertThat(List.of(hall.read(heir, post), hall.read(cleo, post))).containsOnly("for Cleo");
    assertThat(hasSecondHolder(post)).isTrue();
  }

  @Test
  @ExpectedToFail("aq5: nothing proves when a device was enrolled")
  void aSecondDeviceThatSignedInBeyondASplitReadsWhatWasWrittenAfterThat() throws Refused {
    Hall far = hall.split();
    Device second = conference.newDeviceOf(ben.user());
    far.add(second.enrolment());
    RoomEvent post = hall.post(ana, "after");
    hall.hear(far);

    hall.grant(ana);

    assertThat(hall.read(second, post)).isEqualTo("after");
  }

  @Test
  @ExpectedToFail("aq4: nothing is sealed to a badge, so the writer's device must come back")
  void someoneWhoHadNotSignedInReadsThoughTheWriterNeverReturns() throws Refused {
    hall.roomId = EventId.VENUE;
    hall.found(ana);
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent report = hall.post(ana, "please help");

    hall.act(cleo, new Action.Join());

    assertThat(hall.read(cleo, report)).isEqualTo("please help");
  }

  /**
   * Two members stay and write, and either may be away for long. Two others, one of them the room's
   * creator, sign in and out. Each post is for the device that its reader had then, or else for the
   * one that she has when a holder first grants.
   */
  @Test
  void underRandomSignOutsOneDeviceOfEachMemberReadsEachPost() throws Refused {
    record Owed(RoomEvent post, int reader) {}
    record Given(RoomEvent post, Device device) {}
    int late = 0;
    for (int seed = 0; seed < 15; seed++) {
      Hall.Conference venue = new Hall.Conference(seed);
      Random random = venue.random;
      Device[] live = {venue.attendee(), venue.attendee()};
      List<Device> all = new ArrayList<>(List.of(live));
      List<Device> writers = List.of(venue.attendee(), venue.attendee());
      Hall room = new Hall(venue).found(live[0], live[1], writers.get(0), writers.get(1));
      List<RoomEvent> posts = new ArrayList<>();
      List<Owed> owed = new ArrayList<>();
      Set<Given> given = new HashSet<>();
      for (int step = 0; step < 40; step++) {
        int reader = random.nextInt(2);
        Device writer = writers.get(random.nextInt(2));
        int dice = random.nextInt(5);
        if (dice < 2 && live[reader] != null) {
          room.add(SignOut.of(live[reader]));
          live[reader] = null;
        } else if (dice < 2) {
          live[reader] = venue.newDeviceOf(all.get(reader).user());
          all.add(live[reader]);
          room.add(live[reader].enrolment());
        } else {
          room.grant(writer);
          for (Owed each : owed)
            if (live[each.reader()] != null
                && given.add(new Given(each.post(), live[each.reader()]))) late++;
          owed.removeIf(each -> live[each.reader()] != null);
          RoomEvent post = room.post(writer, "text");
          posts.add(post);
          for (int i = 0; i < 2; i++)
            if (live[i] == null) owed.add(new Owed(post, i));
            else given.add(new Given(post, live[i]));
        }
      }
      for (RoomEvent post : posts)
        for (Device each : all)
          assertThat(room.read(each, post).equals("text"))
              .as("seed %d, post %d, device %d", seed, posts.indexOf(post), all.indexOf(each))
              .isEqualTo(given.contains(new Given(post, each)));
    }
    assertThat(late).isGreaterThan(100);
  }
}
