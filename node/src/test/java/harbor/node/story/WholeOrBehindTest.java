package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.Replica;
import harbor.node.store.MemoryStore;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.identity.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An oracle that sees every disk checks what servers say of themselves, in both directions. None is
 * whole while another server holds what it has lost. None that has lost nothing is behind a minute
 * after a fault, whoever is out of reach, and none at all a minute after the healing.
 */
class WholeOrBehindTest {
  private static final long STEP_MILLIS = 500;
  private static final long MINUTE = 60_000;

  private enum Shape {
    ONE_HOME(1),
    /** The home server is told of no gateway in advance. */
    SINGLE_STEPS(1),
    /** The first gateway reaches the home server only through the others. */
    A_HALL_WITH_NO_LINE(1),
    TWO_HOMES(2),
    NO_HOME(0);

    final int homes;

    Shape(int homes) {
      this.homes = homes;
    }
  }

  private enum Mishap {
    NONE,
    RESTART,
    POWER_CUT,
    CHOWN
  }

  private enum Damage {
    LOST_STORE,
    POWER_CUT_AND_LOST_STORE,
    OLD_STORE,
    OLD_FOLDER,
    RESTORED_BACKUP
  }

  @TempDir Path folders;

  static LongStream seeds() {
    return LongStream.range(0, 50L * Integer.getInteger("fuzz.times", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aServerIsBehindJustWhileItMayLackWhatItHad(long seed) {
    Servers servers = new Servers(seed, Shape.values()[(int) (seed % 5)], folders);
    servers.goThroughMishaps();
    servers.goThrough(Damage.values()[(int) (seed / 5 % 5)], true);
    servers.goThrough(Damage.values()[servers.dice.nextInt(5)], false);
    servers.goThroughMishaps();
  }

  private static final class Servers {
    private final Conference venue;
    private final Random dice;
    private final Shape shape;
    private final Map<Peer, KeysFolder> all = new LinkedHashMap<>();
    private final List<Peer> homes = new ArrayList<>();
    private final List<Peer> gateways = new ArrayList<>();
    private final Backbone lines;
    private final Cable cable;
    private final Peer phone;

    Servers(long seed, Shape shape, Path folders) {
      this.shape = shape;
      venue = new Conference(seed);
      dice = venue.random;
      for (int i = 0; i < 3; i++) gateways.add(start("hall " + i, Role.GATEWAY, folders));
      if (shape == Shape.SINGLE_STEPS) venue.roll.clear();
      for (int i = 0; i < shape.homes; i++) homes.add(start("home " + i, Role.HOME, folders));
      lines = new Backbone(venue, homes.toArray(Peer[]::new));
      for (int i = shape == Shape.A_HALL_WITH_NO_LINE ? 1 : 0; i < 3 && shape.homes > 0; i++)
        lines.connect(
            gateways.get(i), homes.get(i % shape.homes), homes.get((i + 1) % shape.homes));
      cable = new Cable(venue, gateways.toArray(Peer[]::new));
      phone = venue.member("ana");
      venue.pass(MINUTE);
      heal("the first start");
    }

    private Peer start(String name, Role role, Path folders) {
      Device device = venue.enrol(name, role);
      KeysFolder folder = new KeysFolder(folders.resolve(name));
      Peer peer = new Peer(venue, device, folder);
      all.put(peer, folder);
      return peer;
    }

    void goThroughMishaps() {
      talkAcrossASplit();
      split();
      Map<Peer, Mishap> mishaps = new LinkedHashMap<>();
      for (Peer each : all.keySet()) mishaps.put(each, suffer(each));
      venue.pass(MINUTE);
      assertThat(doubters()).as("who is behind in %s after %s", shape, mishaps).isEmpty();
      heal(mishaps);
    }

    void goThrough(Damage damage, boolean atHome) {
      Peer victim = (atHome && !homes.isEmpty() ? homes : gateways).get(0);
      KeysFolder folder = requireNonNull(all.get(victim));
      MemoryStore oldStore = victim.disk.copy();
      byte[] oldMarks = folder.copy();
      talkAcrossASplit();
      Set<EventId> owed = owedTo(victim);
      split();
      if (dice.nextBoolean()) gateways.forEach(this::isolate);
      lines.restart(victim, () -> inflict(damage, victim, oldStore, oldMarks));
      for (Peer each : all.keySet()) if (each != victim) suffer(each);

      Set<Peer> hall = venue.air.hall(victim, phone);
      for (long waited = 0; waited < 2 * MINUTE; waited += STEP_MILLIS) {
        venue.pass(STEP_MILLIS);
        if (!victim.replica().status().catchingUp())
          assertThat(owed)
              .as("what %s lacks in %s after %s", victim, shape, damage)
              .allMatch(victim.disk.events()::holds);
      }
      hall.clear();
      heal(victim + "'s " + damage);
    }

    /** What only other gateways have is beyond a split for the home servers too. */
    private Set<EventId> owedTo(Peer victim) {
      boolean followsAHome = !homes.isEmpty() && !homes.contains(victim);
      Set<EventId> owed = new HashSet<>();
      for (Peer each : followsAHome ? homes : all.keySet())
        if (each != victim) owed.addAll(each.held());
      owed.retainAll(victim.held());
      return owed;
    }

    private void inflict(Damage damage, Peer victim, MemoryStore oldStore, byte[] oldMarks) {
      KeysFolder folder = requireNonNull(all.get(victim));
      switch (damage) {
        case LOST_STORE -> victim.restartProcessWith(new MemoryStore());
        case POWER_CUT_AND_LOST_STORE -> {
          folder.cutPower();
          victim.restartWith(new MemoryStore());
        }
        case OLD_STORE -> victim.restartProcessWith(oldStore);
        case OLD_FOLDER -> {
          folder.putBack(oldMarks);
          victim.restartProcessWith(oldStore);
        }
        case RESTORED_BACKUP -> {
          folder.putBack(new byte[0]);
          Replica.noteRestore(oldStore);
          victim.restartWith(oldStore);
        }
      }
    }

    private Mishap suffer(Peer server) {
      KeysFolder folder = requireNonNull(all.get(server));
      Mishap mishap = Mishap.values()[dice.nextInt(4)];
      if (mishap == Mishap.POWER_CUT) folder.cutPower();
      if (mishap == Mishap.CHOWN) folder.chown();
      if (mishap != Mishap.NONE)
        lines.restart(server, mishap == Mishap.POWER_CUT ? server::reboot : server::restart);
      return mishap;
    }

    private void talkAcrossASplit() {
      all.values().forEach(KeysFolder::writeBack);
      split();
      if (homes.size() > 1 && dice.nextBoolean()) isolate(homes.get(1));
      for (Peer host : all.keySet())
        for (int left = dice.nextInt(4); left > 0; left--)
          host.publish(venue.organisersMessage(host + " " + left, venue.wallMillis(), 0));
      venue.pass(20_000);
    }

    private void split() {
      mend();
      for (Peer each : all.keySet()) {
        if (dice.nextInt(3) == 0) cable.unplugged.add(each);
        for (Peer home : homes) if (home != each && dice.nextInt(3) == 0) lines.cut(home, each);
      }
    }

    private void isolate(Peer server) {
      cable.unplugged.add(server);
      for (Peer other : all.keySet()) if (other != server) lines.cut(server, other);
    }

    private void mend() {
      lines.mend();
      cable.unplugged.clear();
    }

    /** Nodes that are alone on a network beacon seldom, so the minute begins once all have met. */
    private void heal(Object cause) {
      mend();
      venue.awaitAgreement(all.keySet().toArray(Peer[]::new));
      for (long waited = 0; !doubters().isEmpty(); waited += STEP_MILLIS) {
        assertThat(waited).as("%s in %s after %s", doubters(), shape, cause).isLessThan(MINUTE);
        venue.pass(STEP_MILLIS);
      }
      venue.pass(MINUTE / 2);
    }

    private List<Peer> doubters() {
      return all.keySet().stream().filter(each -> each.replica().status().catchingUp()).toList();
    }
  }
}
