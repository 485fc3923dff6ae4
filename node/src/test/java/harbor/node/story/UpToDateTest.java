package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.folder.LagFile.Lag;
import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Servers are restored, wiped, replaced and split at random, and an oracle that sees every disk
 * checks what they say of themselves.
 */
class UpToDateTest {
  private static final long STEP_MILLIS = 250;
  private static final long HEALING_MILLIS = 30_000;

  /** For a gateway of which nothing is left that shows it to have served. */
  private static final long GIVING_UP_MILLIS = 15 * 60_000;

  /** A new stream needs two round trips before anything is known. */
  private static final long GREETING_MILLIS = 1_000;

  /** An event that a peer has had for no longer may still be on its way. */
  private static final long FLIGHT_MILLIS = 8_000;

  private enum Fault {
    NONE,
    RESTART,
    RESTORE,
    /** An image of the whole disk, which leaves no sign. */
    ROLL_BACK,
    WIPE,
    REPLACE;

    boolean losesEvents() {
      return this != NONE && this != RESTART;
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, 40L * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noneClaimsItWhileAPeerHoldsMoreAndAllDoSoonAfterHealing(long seed) {
    Servers servers = new Servers(seed);
    for (int round = 0; round < 3; round++) servers.goThroughFaults();
  }

  private static final class Servers {
    private final Conference venue;
    private final Random dice;
    private final Map<Peer, PrintedBadge> badges = new LinkedHashMap<>();
    private final List<Peer> homes = new ArrayList<>();
    private final List<Peer> gateways = new ArrayList<>();
    private final Backbone lines;
    private final Map<Peer, Map<EventId, Long>> heldSince = new HashMap<>();
    private final Map<Long, Long> openSince = new HashMap<>();
    private final Map<Peer, Fault> faults = new LinkedHashMap<>();

    /** What the only home server held before a loss that it knows of. */
    private Set<EventId> lost = Set.of();

    Servers(long seed) {
      venue = new Conference(seed);
      dice = venue.random;
      for (int i = 0; i <= seed % 2; i++) homes.add(start("home " + i, Role.HOME));
      for (int i = 0; i < 2; i++) gateways.add(start("hall " + i, Role.GATEWAY));
      lines = new Backbone(venue, homes.toArray(Peer[]::new));
      Peer first = homes.get(0);
      Peer last = homes.get(homes.size() - 1);
      lines.connect(gateways.get(0), first, last);
      lines.connect(gateways.get(1), last, first);
      heal(HEALING_MILLIS);
    }

    private Peer start(String name, Role role) {
      PrintedBadge badge = venue.print(name, role);
      Peer peer = new Peer(venue, Device.enrol(badge, SigningKey.generate(dice)));
      badges.put(peer, badge);
      return peer;
    }

    void goThroughFaults() {
      Map<Peer, MemoryStore> backups = new HashMap<>();
      Map<Peer, Runnable> images = new HashMap<>();
      for (Peer each : badges.keySet()) {
        backups.put(each, each.disk.copy());
        images.put(each, each.snapshot());
      }
      faults.clear();
      lines.bitsPerSecond = dice.nextBoolean() ? 100_000 : 100_000_000;
      talkAndSplit();
      for (Peer each : badges.keySet()) {
        Fault fault = dice.nextBoolean() ? Fault.NONE : Fault.values()[dice.nextInt(6)];
        faults.put(each, fault);
        if (homes.equals(List.of(each)) && (fault == Fault.RESTORE || fault == Fault.WIPE))
          lost = each.held();
        switch (fault) {
          case NONE -> {}
          case RESTART -> lines.restart(each, each::reboot);
          case RESTORE ->
              lines.restart(each, () -> each.restore(requireNonNull(backups.get(each))));
          case ROLL_BACK -> lines.restart(each, requireNonNull(images.get(each)));
          case WIPE -> lines.restart(each, () -> each.restartWith(new MemoryStore()));
          case REPLACE -> lines.restart(each, () -> each.replace(requireNonNull(badges.get(each))));
        }
        if (fault.losesEvents()) heldSince.remove(each);
      }
      if (faults.values().stream().allMatch(each -> each == Fault.WIPE || each == Fault.REPLACE))
        List.of(venue.organiser.enrolment(), venue.creation).forEach(homes.get(0)::publish);
      talkAndSplit();
      heal(HEALING_MILLIS + (mayMissAWitness() ? GIVING_UP_MILLIS : 0));
      lost = Set.of();
    }

    /** An empty gateway that a home server does not remember is just like a stand-in. */
    private boolean mayMissAWitness() {
      boolean forgets = has(homes, Fault.WIPE) || has(homes, Fault.REPLACE) || homes.size() > 1;
      return homes.stream().anyMatch(each -> requireNonNull(faults.get(each)).losesEvents())
          && (has(gateways, Fault.REPLACE) || (forgets && has(gateways, Fault.WIPE)));
    }

    private boolean has(List<Peer> servers, Fault fault) {
      return servers.stream().anyMatch(each -> faults.get(each) == fault);
    }

    private void talkAndSplit() {
      List<Peer> all = List.copyOf(badges.keySet());
      for (int i = 0; i < 4; i++) {
        if (dice.nextInt(3) == 0) lines.mend();
        Peer home = homes.get(dice.nextInt(homes.size()));
        Peer other = all.get(dice.nextInt(all.size()));
        if (other != home && dice.nextBoolean()) lines.cut(home, other);
        Peer host = all.get(dice.nextInt(all.size()));
        boolean hasRoom = host.replica().room(venue.creation.id()) != null;
        for (int left = dice.nextInt(dice.nextInt(4) == 0 ? 60 : 4); hasRoom && left > 0; left--) {
          String text = new BigInteger(1 + dice.nextInt(20_000), dice).toString(36);
          Event message = venue.organisersMessage(text, venue.wallMillis() + left, 0);
          host.publish(message);
        }
        for (int steps = dice.nextInt(80); steps > 0; steps--) step();
      }
    }

    private void heal(long millis) {
      lines.bitsPerSecond = 100_000_000;
      lines.mend();
      long end = venue.steadyMillis() + millis;
      for (step(); !doubters().isEmpty() || !agree(); step())
        assertThat(venue.steadyMillis())
            .as("%s still catching up after %s", doubters(), faults)
            .isLessThan(end);
      venue.within(60_000, () -> badges.keySet().stream().allMatch(Servers::isLevelForCommands));
      // So that the next round's backups are of a venue in service.
      for (int steps = 0; steps < 60; steps++) step();
    }

    private static boolean isLevelForCommands(Peer server) {
      return Lag.of(server.replica()) == Lag.LEVEL;
    }

    private List<Peer> doubters() {
      return badges.keySet().stream().filter(each -> each.replica().status().catchingUp()).toList();
    }

    private boolean agree() {
      return badges.keySet().stream().map(Peer::held).distinct().count() == 1;
    }

    private void step() {
      venue.pass(STEP_MILLIS);
      long now = venue.steadyMillis();
      for (Peer each : badges.keySet()) {
        Map<EventId, Long> since = heldSince.computeIfAbsent(each, same -> new HashMap<>());
        if (since.size() == each.replica().status().eventsHeld()) continue;
        for (EventId id : each.held())
          if (each.disk.events().placed(id) != null) since.putIfAbsent(id, now);
      }
      for (Peer each : badges.keySet()) if (!each.replica().status().catchingUp()) check(each, now);
    }

    private void check(Peer claimer, long now) {
      for (Peer other : badges.keySet()) {
        long stream = other == claimer ? -1 : lines.streamBetween(claimer, other);
        if (stream < 0 || now - openSince.computeIfAbsent(stream, same -> now) < GREETING_MILLIS)
          continue;
        Set<EventId> owed = new HashSet<>();
        requireNonNull(heldSince.get(other))
            .forEach(
                (id, since) -> {
                  if (now - since > FLIGHT_MILLIS && !claimer.disk.events().holds(id)) owed.add(id);
                });
        assertThat(owed).as("what %s lacks of %s after %s", claimer, other, faults).isEmpty();
      }
      if (!homes.contains(claimer)) return;
      for (Peer hall : gateways)
        assertThat(lost)
            .as("what it has lost, and %s has, after %s", hall, faults)
            .noneMatch(id -> hall.disk.events().holds(id) && !claimer.disk.events().holds(id));
    }
  }
}
