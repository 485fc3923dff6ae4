package harbor.room.seal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Entry;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.RoomEvent;
import harbor.room.graph.OrderKey;
import harbor.room.graph.Placed;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random histories with splits, racing invitations and bans, new devices and wiped phones. */
class SealedHistoriesTest {
  private static final int SEEDS = Integer.getInteger("harbor.seeds", 60);
  private static final int STEPS = 150;

  /** A message, and how its writer's node saw the room. */
  private record Sent(
      RoomEvent event,
      String text,
      Set<UserId> members,
      Set<UserId> invited,
      Map<UserId, OrderKey> lastSeenGone,
      Set<Device> known,
      Set<Device> revoked) {}

  private int readAtOnce;
  private int readByGrant;
  private int keptFromRemoved;
  private int readThoughOverlooked;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void membersReadWhatWasSentToThemAndThoseSeenRemovedDoNot(boolean changesLevels) throws Refused {
    for (int seed = 0; seed < SEEDS; seed++) new Run(seed, changesLevels).check();

    System.out.printf(
        "%d read at once, %d by a grant, %d though overlooked, %d kept from the removed%n",
        readAtOnce, readByGrant, readThoughOverlooked, keptFromRemoved);
    assertThat(List.of(readAtOnce, readByGrant, readThoughOverlooked, keptFromRemoved))
        .allMatch(count -> count > SEEDS);
  }

  private final class Run {
    private final int seed;
    private final boolean changesLevels;
    private final Hall.Conference conference;
    private final Random random;
    private final List<Device> devices = new ArrayList<>();
    private final List<Hall> halls = new ArrayList<>();
    private final Map<Device, Hall> places = new HashMap<>();
    private final List<Sent> sent = new ArrayList<>();

    Run(int seed, boolean changesLevels) throws Refused {
      this.changesLevels = changesLevels;
      this.seed = seed;
      conference = new Hall.Conference(seed);
      random = conference.random;
      for (int i = 0; i < 7; i++) devices.add(conference.attendee());
      Hall first = new Hall(conference).found(devices.get(0), devices.get(1), devices.get(2));
      PowerLevels levels = PowerLevels.USUAL.with(devices.get(1).user(), 50);
      first.act(devices.get(0), new Action.SetPower(levels));
      halls.addAll(List.of(first, first.split(), first.split()));
      for (int step = 0; step < STEPS; step++) {
        try {
          step();
        } catch (Refused notAllowed) {
          assertThat(notAllowed.reason()).isIn(Refused.Reason.FORBIDDEN, Refused.Reason.RESTRICTED);
        }
      }
    }

    private <T> T any(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    private void step() throws Refused {
      Device actor = random.nextInt(3) == 0 ? devices.get(random.nextInt(2)) : any(devices);
      Hall hall = places.computeIfAbsent(actor, newcomer -> any(halls));
      UserId other = any(devices).user();
      int dice = random.nextInt(40);
      if (hall.room().membership(actor.user()) == Membership.INVITED && dice < 30) {
        hall.act(actor, new Action.Join());
        return;
      }
      if (changesLevels && dice >= 37) {
        int level = random.nextInt(3) == 0 ? -1 : 0;
        hall.act(
            actor,
            new Action.SetPower(
                hall.room().levels().with(new UserId(1 + random.nextInt(6)), level)));
        return;
      }
      switch (dice) {
        case 0, 1, 2, 3, 4, 5, 6, 7 -> hall.act(actor, new Action.Invite(other));
        case 8, 9 -> hall.act(actor, new Action.Kick(other));
        case 10 -> hall.act(actor, new Action.Ban(other));
        case 11 -> hall.act(actor, new Action.Unban(other));
        case 12 -> hall.act(actor, new Action.Leave());
        case 13 -> devices.add(conference.newDeviceOf(other));
        case 14 -> devices.add(conference.newDeviceOf(other, null));
        case 15 -> revoke(any(devices.subList(2, devices.size())), hall);
        case 16 -> wipe(hall);
        case 17 -> hall.restart();
        case 18, 19, 20 -> hall.hear(any(halls));
        case 21, 22 -> hall.grant(actor);

        default -> say(actor, hall);
      }
    }

    private void revoke(Device lost, Hall hall) {
      Cut cut = hall.history.cutOf(lost.user());
      hall.add(
          Revocation.ofDevice(conference.organiser, lost.id(), Revocation.Reason.LOST, cut, 0));
    }

    /** Its devices keep their keys and go on from another node. What they had sent comes later. */
    private void wipe(Hall hall) {
      Hall restored = any(halls).split();
      halls.add(restored);
      places.replaceAll((device, place) -> place == hall ? restored : place);
    }

    private void say(Device writer, Hall hall) throws Refused {
      String text = "planted phrase " + sent.size();
      RoomEvent event = hall.post(writer, text);
      Sent said =
          new Sent(
              event,
              text,
              new HashSet<>(),
              new HashSet<>(),
              new HashMap<>(),
              new HashSet<>(),
              new HashSet<>());
      for (Device each : devices) {
        Membership membership = hall.room().membership(each.user());
        boolean isIn = membership == Membership.JOINED || membership == Membership.INVITED;
        if (isIn && !hasLeftSinceInvited(each.user(), hall)) said.members().add(each.user());
        if (membership == Membership.INVITED) said.invited().add(each.user());
        hall.history.stateEvents(hall.roomId).stream()
            .filter(act -> isDepartureOf(each.user(), act))
            .map(Placed::key)
            .max(Comparator.naturalOrder())
            .ifPresent(key -> said.lastSeenGone().put(each.user(), key));
        if (hall.store.holds(each.enrolment().id())) said.known().add(each);
        if (hall.history.isRevoked(each.id())) said.revoked().add(each);
      }
      sent.add(said);
    }

    /** One device may leave while another joins, by the invitation that is thus used up. */
    private boolean hasLeftSinceInvited(UserId user, Hall hall) {
      for (Entry each : hall.room().acceptedPage(true, null, Integer.MAX_VALUE)) {
        Placed act = each.placed();
        if (!user.equals(act.subject())) continue;
        if (act.kind() == Kind.LEAVE) return true;
        if (act.kind() == Kind.CREATE) return false;
        if (act.kind() == Kind.INVITE && !act.id().author().equals(user)) return false;
      }
      return true;
    }

    void check() throws Refused {
      Hall end = new Hall(conference);
      halls.forEach(end::hear);
      for (Device each : devices) end.grant(each);
      for (Device each : devices) assertThat(end.grant(each)).as("seed %d", seed).isZero();
      for (Event each : end.events)
        assertThat(new String(each.bytes(), ISO_8859_1)).doesNotContain("planted");
      for (Sent said : sent) {
        Set<Device> readers = new HashSet<>();
        for (Device each : devices)
          if (end.read(each, said.event()).equals(said.text())) readers.add(each);
        for (Device each : devices) check(said, each, readers, end);
      }
    }

    private void check(Sent said, Device device, Set<Device> readers, Hall end) {
      String what = "seed " + seed + ": " + said.text() + " for " + device.id();
      if (!said.members().contains(device.user())
          && !said.revoked().contains(device)
          && wasInvitedBefore(said, device.user(), end)) {
        if (readers.contains(device)) readThoughOverlooked++;
      } else if (!said.members().contains(device.user()) || said.revoked().contains(device)) {
        assertThat(readers).as(what).doesNotContain(device);
        assertThat(couldKnowKey(device, said, end)).as(what).isFalse();
        if (hasJoined(device, end)) keptFromRemoved++;
      } else if (said.known().contains(device)) {
        assertThat(readers).as(what).contains(device);
        readAtOnce++;
      } else if (said.invited().contains(device.user())
          && hasJoined(device, end)
          && end.audience().includes(device.id())
          && readers.stream().anyMatch(each -> said.known().contains(each) && isIn(each, end))) {
        assertThat(readers)
            .as(what)
            .anyMatch(each -> each.user().equals(device.user()) && hasJoined(each, end));
        if (readers.contains(device)) readByGrant++;
      }
    }

    private static boolean isDepartureOf(UserId user, Placed act) {
      return user.equals(act.subject())
          && List.of(Kind.LEAVE, Kind.KICK, Kind.BAN).contains(act.kind());
    }

    /** Before the message, and after every departure of hers that its writer had seen. */
    private boolean wasInvitedBefore(Sent said, UserId user, Hall end) {
      OrderKey gone = said.lastSeenGone().get(user);
      return end.history.stateEvents(end.roomId).stream()
          .anyMatch(
              act ->
                  act.kind() == Kind.INVITE
                      && user.equals(act.subject())
                      && (gone == null || act.key().compareTo(gone) > 0)
                      && act.event().clock() < said.event().clock());
    }

    /** Whether it signed, or is listed in, any share at all of the message's epoch. */
    private boolean couldKnowKey(Device device, Sent said, Hall end) {
      EventId epoch =
          shareIn(requireNonNull(SealedBody.shareOf(said.event())), end).header().epoch();
      for (Event each : end.shares()) {
        KeyShare share = shareIn(each.id(), end);
        boolean knows = share.lists(device.id()) || ((RoomEvent) each).device().equals(device.id());
        if (knows && share.header().epoch().equals(epoch)) return true;
      }
      return false;
    }

    private KeyShare shareIn(EventId id, Hall hall) {
      return requireNonNull(KeyShare.in(requireNonNull(hall.history.placed(id))));
    }

    private boolean isIn(Device device, Hall hall) {
      return hall.room().membership(device.user()) == Membership.JOINED
          && hall.history.couldPost(hall.roomId, device.id())
          && hall.audience().includes(device.id());
    }

    private boolean hasJoined(Device device, Hall hall) {
      return hall.history.stateEvents(hall.roomId).stream()
          .anyMatch(act -> act.kind() == Kind.JOIN && act.roomEvent().device().equals(device.id()));
    }
  }
}
