package harbor.room.seal;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.RoomEvent;
import harbor.room.event.SignOut;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random invitations, joins, leaves, new devices, sign-outs, splits and lost stores. They are
 * judged by when each thing really happened, and not by the audience that a node worked out.
 */
class WhoReadsTest {
  private static final int SEEDS = Integer.getInteger("harbor.seeds", 20);
  private static final int STEPS = 120;

  private final Map<String, Integer> cases = new TreeMap<>();

  private static final class Person {
    final List<Device> devices = new ArrayList<>();

    /** Those that signed in where her join was known. An earlier one may pass for her first. */
    final List<Device> laterDevices = new ArrayList<>();

    @Nullable RoomEvent invitation;
    @Nullable Device joiner;
    @Nullable RoomEvent leave;
  }

  /**
   * @param heard all that its writer's node held
   */
  private record Sent(Person writer, Device device, RoomEvent event, Set<Event> heard) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void aMemberReadsAllFromHerInvitationOnAndNobodyElseDoes(int idleInvitees) throws Refused {
    for (int seed = 0; seed < SEEDS; seed++) new Run(seed, idleInvitees).check();

    System.out.println(cases);
    assertThat(cases.values()).hasSize(7).allMatch(count -> count > SEEDS);
  }

  private final class Run {
    private final int seed;
    private final Hall.Conference conference;
    private final Random random;
    private final List<Person> people = new ArrayList<>();
    private final List<Hall> halls = new ArrayList<>();
    private final List<Sent> sent = new ArrayList<>();
    private final List<Device> signedOut = new ArrayList<>();

    /** Each event had left its node, so a lost store takes none along. */
    private final Hall home;

    Run(int seed, int idleInvitees) throws Refused {
      this.seed = seed;
      conference = new Hall.Conference(seed);
      random = conference.random;
      for (int i = 0; i < 9; i++) {
        people.add(new Person());
        people.get(i).devices.add(conference.attendee());
      }
      Person creator = people.get(0);
      Device first = creator.devices.get(0);
      home = new Hall(conference).found(first);
      creator.joiner = first;
      creator.invitation = home.room().creation().roomEvent();
      for (int i = 0; i < idleInvitees; i++)
        home.act(first, new Action.Invite(conference.attendee().user()));
      for (int i = 0; i < 3; i++) halls.add(home.split());
      for (int i = 0; i < STEPS; i++) step();
    }

    private <T> T any(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    private void step() throws Refused {
      Person actor = any(people.stream().filter(each -> each.invitation != null).toList());
      Device device = any(actor.devices);
      Hall hall = any(halls);
      int dice = random.nextInt(40);
      if (dice < 8) hall.hear(any(halls));
      else if (dice < 9) loseStoreOf(hall);
      else if (dice < 11) signIn(any(people), hall);
      else if (actor.leave == null && !hasSignedOut(device)) act(actor, device, hall, dice);
    }

    private void act(Person actor, Device device, Hall hall, int dice) throws Refused {
      Membership membership = hall.room().membership(device.user());
      if (membership == Membership.INVITED && actor.joiner == null) {
        hall.act(device, new Action.Join());
        actor.joiner = device;
      }
      if (membership != Membership.JOINED) return;
      Person other = any(people);
      if (dice < 12) actor.leave = hall.act(device, new Action.Leave());
      else if (dice < 14 && !device.equals(actor.joiner)) hall.add(signOut(device, hall));
      else if (dice < 20 && other.invitation == null)
        other.invitation = hall.act(device, new Action.Invite(other.devices.get(0).user()));
      else if (dice < 23) hall.grant(device);
      else sent.add(new Sent(actor, device, hall.post(device, "text"), Set.copyOf(hall.events)));
    }

    private RoomEvent signOut(Device device, Hall hall) {
      hall.add(device.enrolment());
      signedOut.add(device);
      return SignOut.of(device);
    }

    private boolean hasSignedOut(Device device) {
      return signedOut.contains(device);
    }

    private void signIn(Person person, Hall hall) {
      Device device = conference.newDeviceOf(person.devices.get(0).user());
      person.devices.add(device);
      if (hall.room().membership(device.user()) == Membership.JOINED)
        person.laterDevices.add(device);
      hall.add(device.enrolment());
    }

    private void loseStoreOf(Hall hall) {
      home.hear(hall);
      halls.remove(hall);
      halls.add(any(halls).split());
    }

    void check() throws Refused {
      halls.forEach(home::hear);
      for (int signed = 1; signed > 0; ) {
        signed = 0;
        for (Person person : people)
          for (Device each : person.devices) if (!hasSignedOut(each)) signed += home.grant(each);
      }
      for (Sent post : sent)
        for (Person person : people) for (Device each : person.devices) check(post, person, each);
    }

    private void check(Sent post, Person person, Device device) {
      RoomEvent invitation = person.invitation;
      if (invitation == null || invitation.clock() > post.event().clock())
        expect(false, "not invited yet", post, device);
      else if (person.leave != null && post.heard().contains(person.leave))
        expect(false, "seen to leave", post, device);
      else if (hasSignedOut(device) && post.heard().contains(SignOut.of(device)))
        expect(false, "seen to sign out", post, device);
      else if (post.heard().contains(invitation) && post.heard().contains(device.enrolment()))
        expect(true, "known to the writer", post, device);
      else if (!device.equals(person.joiner)) {
        if (person.laterDevices.contains(device)) expect(false, "a later device", post, device);
      } else if (person.leave == null
          && canStillGrant(post)
          && !mayBeAnAccomplice(invitation, post))
        expect(true, post.heard().contains(invitation) ? "a late device" : "a race", post, device);
    }

    /** Whoever has left could backdate an invitation, so one that comes late earns no old key. */
    private boolean mayBeAnAccomplice(RoomEvent invitation, Sent post) {
      if (post.heard().contains(invitation)) return false;
      Person inviter = people.get(invitation.sender().number());
      RoomEvent hers = requireNonNull(inviter.invitation);
      if (post.heard().contains(hers))
        return inviter.leave != null && post.heard().contains(inviter.leave);
      return inviter.leave != null || mayBeAnAccomplice(hers, post);
    }

    private boolean canStillGrant(Sent post) {
      return post.writer().leave == null && !hasSignedOut(post.device());
    }

    private void expect(boolean reads, String why, Sent post, Device device) {
      cases.merge(why, 1, Integer::sum);
      assertThat(home.read(device, post.event()).equals("text"))
          .as("seed %d, post %d, for %s: %s", seed, sent.indexOf(post), device.id(), why)
          .isEqualTo(reads);
    }
  }
}
