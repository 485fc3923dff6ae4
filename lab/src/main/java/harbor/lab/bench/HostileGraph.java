package harbor.lab.bench;

import static harbor.lab.bench.HostileGraph.Trait.ABOUT_SELF;
import static harbor.lab.bench.HostileGraph.Trait.ABOUT_VICTIM;
import static harbor.lab.bench.HostileGraph.Trait.AS_SERVER;
import static harbor.lab.bench.HostileGraph.Trait.BACKDATED;
import static harbor.lab.bench.HostileGraph.Trait.CITES_FIRST_LEVELS;
import static harbor.lab.bench.HostileGraph.Trait.CITES_MEMBERSHIP;
import static harbor.lab.bench.HostileGraph.Trait.DANGLES;
import static harbor.lab.bench.HostileGraph.Trait.FOLLOWS;
import static harbor.lab.bench.HostileGraph.Trait.FORK;
import static harbor.lab.bench.HostileGraph.Trait.IN_HONEST_ROOM;
import static harbor.lab.bench.HostileGraph.Trait.IN_VENUE;
import static harbor.lab.bench.HostileGraph.Trait.KEEPS;
import static harbor.lab.bench.HostileGraph.Trait.LARGE;
import static harbor.lab.bench.HostileGraph.Trait.LINKS_FAR_BACK;
import static harbor.lab.bench.HostileGraph.Trait.MANY_TIPS;
import static harbor.lab.bench.HostileGraph.Trait.MISAIMED;
import static harbor.lab.bench.HostileGraph.Trait.NEXT_YEAR;
import static harbor.room.event.Kind.BAN;
import static harbor.room.event.Kind.CREATE;
import static harbor.room.event.Kind.INVITE;
import static harbor.room.event.Kind.JOIN;
import static harbor.room.event.Kind.KEEP;
import static harbor.room.event.Kind.KICK;
import static harbor.room.event.Kind.LEAVE;
import static harbor.room.event.Kind.MESSAGE;
import static harbor.room.event.Kind.OPAQUE;
import static harbor.room.event.Kind.REDACTION;
import static harbor.room.event.Kind.SETTING;
import static harbor.room.event.Kind.SET_JOIN_RULE;
import static harbor.room.event.Kind.SET_POWER;
import static harbor.room.event.Kind.UNBAN;

import harbor.room.event.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A recipe for the events of some hostile badges. In each phase every badge repeats a few steps
 * until it has spent that phase's share of its allowance. Costs that grow faster than the events
 * come from repetition, so a random recipe is a few random loops, and not random events.
 *
 * @param backwards whether the events are delivered last first, so that all wait for one
 */
record HostileGraph(List<Phase> phases, boolean backwards) {
  /**
   * Without any, an event is small, continues its chain in the attackers' room, and names nothing.
   */
  enum Trait {
    IN_HONEST_ROOM,
    IN_VENUE,
    /** It starts a new chain, or has no link. */
    FORK,
    NEXT_YEAR,
    BACKDATED,
    /** A long text, or a long list of users. */
    LARGE,
    /** Its subject is its sender, and not the next badge. */
    ABOUT_SELF,
    /** Its subject, or its target, is an honest user's. */
    ABOUT_VICTIM,
    /** It cites the last event about its sender as its membership. */
    CITES_MEMBERSHIP,
    /** It cites the room's first levels, whatever has happened since. */
    CITES_FIRST_LEVELS,
    /** It names the last event of the room, and of its subject, in {@code after}. */
    FOLLOWS,
    /**
     * Its cut keeps its subject's chains, or its closing keeps all the attackers. A KEEP lists the
     * next stretch of its subject's talk.
     */
    KEEPS,
    /** Its cut has tips all over its subject's events, or its list is of such. */
    MANY_TIPS,
    /** A message is in a thread under the honest user's message. */
    IN_THREAD,
    /** A message replies to an event of another room, and so is rejected. */
    MISAIMED,
    /** Its link names talk that nobody signed. */
    DANGLES,
    /** Its link names the first talk of its device. */
    LINKS_FAR_BACK,
    /** A KEEP has a server's form. */
    AS_SERVER
  }

  record Step(Kind kind, Set<Trait> traits) {
    boolean is(Trait trait) {
      return traits.contains(trait);
    }
  }

  /**
   * @param share of an allowance; the phases' shares may add up to more than 1
   * @param everyOther whether only the second badge, the fourth and so on take part. The others are
   *     then left with enough of their allowances to retain what these sign
   */
  record Phase(double share, List<Step> steps, boolean everyOther) {
    Phase(double share, List<Step> steps) {
      this(share, steps, false);
    }

    Phase ofEveryOther() {
      return new Phase(share, steps, true);
    }
  }

  /** The worst that were found, by hand or by the fuzzer. */
  static final Map<String, HostileGraph> KNOWN = known();

  private static Map<String, HostileGraph> known() {
    Map<String, HostileGraph> known = new LinkedHashMap<>();
    Phase deepJoins =
        phase(
            0.5,
            step(INVITE, ABOUT_SELF),
            step(INVITE, ABOUT_SELF, CITES_MEMBERSHIP),
            step(JOIN, CITES_MEMBERSHIP));
    known.put("deep-joins", of(deepJoins, phase(0.49, step(SET_JOIN_RULE, KEEPS))));
    known.put(
        "kicks",
        of(
            phase(0.005, step(SET_POWER, KEEPS)),
            phase(0.49, step(LEAVE)),
            phase(0.005, step(JOIN)),
            phase(0.49, step(KICK, FOLLOWS))));
    known.put("invitations", of(phase(0.99, step(INVITE, IN_VENUE, FORK, ABOUT_VICTIM))));
    known.put("buried", of(phase(0.99, step(MESSAGE, IN_HONEST_ROOM, FORK, NEXT_YEAR, MISAIMED))));
    known.put("redactions", of(phase(0.99, step(REDACTION, IN_HONEST_ROOM, ABOUT_VICTIM))));
    known.put("kept-talk", of(phase(0.7, step(MESSAGE)), phase(0.29, step(KICK, KEEPS))));
    known.put("levels", of(phase(0.99, step(SET_POWER, LARGE, CITES_FIRST_LEVELS, BACKDATED))));
    known.put(
        "everything",
        of(
            deepJoins,
            phase(
                0.49,
                step(KICK, KEEPS),
                step(SET_JOIN_RULE, KEEPS),
                step(SET_POWER, KEEPS, CITES_FIRST_LEVELS, BACKDATED))));
    known.put(
        "struck",
        of(
            deepJoins,
            phase(0.05, step(KICK, KEEPS, MANY_TIPS), step(SET_JOIN_RULE, KEEPS)),
            phase(
                0.44,
                step(SET_POWER, ABOUT_SELF, CITES_FIRST_LEVELS, BACKDATED),
                step(KICK, KEEPS),
                step(SET_POWER, KEEPS, CITES_FIRST_LEVELS))));
    // Each cut keeps all that the one before it did, so the joins outlast hundreds of them.
    known.put(
        "nested-cuts",
        of(
            deepJoins,
            phase(0.002, step(JOIN, CITES_MEMBERSHIP)),
            phase(0.002, step(SET_JOIN_RULE, KEEPS)),
            phase(0.48, step(KICK, KEEPS, FOLLOWS))));
    known.put("settings", of(phase(0.99, step(SETTING, LARGE))));
    known.put("rooms", of(phase(0.99, step(CREATE))));
    known.put("backwards", new HostileGraph(List.of(phase(0.99, step(MESSAGE))), true));
    known.put("overdrawn", of(phase(1.01, step(MESSAGE, FOLLOWS))));
    Phase overdraft = phase(0.1, step(SETTING, LARGE, IN_VENUE)).ofEveryOther();
    known.put(
        "retained-talk", of(phase(0.97, step(MESSAGE)), phase(0.01, step(KICK, KEEPS)), overdraft));
    known.put(
        "retained-levels", of(phase(0.97, step(MESSAGE)), phase(0.01, step(SET_POWER)), overdraft));
    // The cuts come first, so all that they keep is stored, although it is nearly two allowances.
    known.put(
        "retained-flood",
        new HostileGraph(
            List.of(phase(1.95, step(MESSAGE)).ofEveryOther(), phase(0.01, step(KICK, KEEPS))),
            true));
    known.put(
        "retained-state",
        new HostileGraph(
            List.of(
                deepJoins,
                phase(1.3, step(KICK, KEEPS), step(SET_JOIN_RULE, KEEPS), step(SET_POWER, KEEPS))
                    .ofEveryOther(),
                phase(0.1, step(KICK, KEEPS))),
            true));
    addLinksAndKeeps(known, deepJoins);
    return Collections.unmodifiableMap(known);
  }

  private static void addLinksAndKeeps(Map<String, HostileGraph> known, Phase deepJoins) {
    Phase bans = phase(0.003, step(BAN));
    Step keeping = step(KEEP, KEEPS);
    Step serving = step(KEEP, KEEPS, AS_SERVER, FORK);
    // Each KEEP ends the wait of hundreds, and the cuts must follow what then links up.
    known.put(
        "released",
        of(
            phase(0.55, step(MESSAGE, DANGLES), step(MESSAGE)),
            phase(0.04, step(KICK, KEEPS, MANY_TIPS), step(SET_JOIN_RULE, KEEPS)),
            phase(0.4, serving)));
    known.put(
        "late-links",
        new HostileGraph(
            List.of(
                phase(0.55, step(MESSAGE)),
                phase(0.1, step(BAN, KEEPS, MANY_TIPS)),
                phase(0.34, serving)),
            true));
    known.put(
        "forked-links",
        of(
            phase(0.6, step(MESSAGE, LINKS_FAR_BACK), step(MESSAGE)),
            phase(0.39, step(KICK, KEEPS, MANY_TIPS))));
    // Whether the talk is entitled depends on all the joins, and each change of levels on all
    // KEEPs.
    known.put(
        "restored",
        of(
            new Phase(0.2, deepJoins.steps()),
            phase(0.35, step(MESSAGE)),
            bans,
            phase(0.33, keeping, serving),
            phase(0.1, step(SET_POWER, KEEPS), step(UNBAN), step(BAN))));
    known.put(
        "same-keeps", of(phase(0.01, step(MESSAGE)), bans, phase(0.97, step(KEEP, MANY_TIPS))));
    Step lateTalk = step(MESSAGE, IN_HONEST_ROOM, NEXT_YEAR);
    Step lateKeep = step(KEEP, IN_HONEST_ROOM, NEXT_YEAR, KEEPS, AS_SERVER);
    Phase joinsInHall = phase(0.3, step(JOIN, IN_HONEST_ROOM));
    known.put("lost-badges", of(joinsInHall, phase(0.3, lateTalk), phase(0.39, lateKeep)));
    known.put(
        "lost-and-often-kept", of(joinsInHall, phase(0.001, lateTalk), phase(0.68, lateKeep)));
    known.put(
        "buried-keeps",
        of(
            phase(0.3, step(MESSAGE, IN_HONEST_ROOM, NEXT_YEAR, MISAIMED)),
            phase(0.3, step(KEEP, IN_HONEST_ROOM, NEXT_YEAR, AS_SERVER, MANY_TIPS)),
            phase(0.39, step(KEEP, IN_HONEST_ROOM, NEXT_YEAR, AS_SERVER))));
  }

  /** By its name among the known ones, or by a seed. */
  static HostileGraph named(String name) {
    HostileGraph known = KNOWN.get(name);
    return known != null ? known : random(Long.parseLong(name));
  }

  private static HostileGraph random(long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<Kind> kinds = List.copyOf(EnumSet.range(CREATE, OPAQUE));
    List<Kind> stateKinds = List.copyOf(EnumSet.range(SET_POWER, LEAVE));
    List<Phase> phases = new ArrayList<>();
    int count = 1 + random.nextInt(3);
    double spent = random.nextInt(8) == 0 ? 1.01 : 0.99;
    while (phases.size() < count) {
      List<Step> steps = new ArrayList<>();
      for (int i = random.nextInt(3); i >= 0; i--) {
        Set<Trait> traits = EnumSet.noneOf(Trait.class);
        for (Trait trait : Trait.values()) {
          if (random.nextInt(trait.compareTo(ABOUT_SELF) < 0 ? 7 : 3) == 0) traits.add(trait);
        }
        List<Kind> choice = random.nextBoolean() ? kinds : stateKinds;
        steps.add(new Step(choice.get(random.nextInt(choice.size())), traits));
      }
      phases.add(new Phase(spent / count, steps));
    }
    return new HostileGraph(phases, random.nextInt(6) == 0);
  }

  private static HostileGraph of(Phase... phases) {
    return new HostileGraph(List.of(phases), false);
  }

  private static Phase phase(double share, Step... steps) {
    return new Phase(share, List.of(steps));
  }

  private static Step step(Kind kind, Trait... traits) {
    return new Step(kind, Set.of(traits));
  }
}
