package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.lab.bench.ChatText;
import harbor.lab.bench.clients.VenuePlan.Place;
import harbor.matrix.view.Ids;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Who does what in a whole venue, and when. Every share works it out alike from the seed, so a
 * reader knows what was said elsewhere, and the shares need not talk to each other.
 */
final class Timetable {
  static final int ORGANISER = -1;
  private static final long ANNOUNCEMENT_GAP_NANOS = SECONDS.toNanos(5);

  /** The first of the rooms is the announcements. */
  record Person(int number, Place at, List<String> rooms) {
    String session() {
      return rooms.get(1);
    }
  }

  enum Deed {
    SAY,
    JOIN,
    OPEN,
    BAN,
    ERASE,
    BACK_UP
  }

  /**
   * @param nanos from the start
   * @param words of a message, or the id of whoever is banned or erased
   */
  record Step(long nanos, int stage, Deed deed, Person who, String room, String words) {}

  final Person organiser;
  final List<Person> people = new ArrayList<>();
  final List<Step> steps = new ArrayList<>();
  final long endNanos;

  /** By person, the room that her page shows. */
  final Map<Integer, String> shown = new HashMap<>();

  /** Their pages are closed until a stage opens them. */
  private final Set<Person> sleepers = new LinkedHashSet<>();

  Timetable(VenuePlan plan, Premises premises) {
    organiser = new Person(ORGANISER, plan.shares().get(0).at(), List.of(premises.announcements));
    for (VenuePlan.Share share : plan.shares()) {
      for (int i = 0; i < share.people(); i++) {
        List<String> rooms =
            new ArrayList<>(List.of(premises.announcements, premises.drawSession()));
        if (share.at() == Place.PHONE) rooms.add(premises.keynote);
        people.add(new Person(people.size(), share.at(), rooms));
      }
    }

    Random random = new Random(plan.seed());
    List<Person> all = shuffled(random);
    List<Person> usual = all.stream().limit(plan.talkers()).toList();
    for (int i = all.size() - 1; sleepers.size() < plan.opens(); i--)
      if (all.get(i).at != Place.PHONE) sleepers.add(all.get(i));
    all.removeAll(sleepers);
    Iterator<Person> joiners =
        shuffled(random).stream()
            .filter(each -> each.at != Place.PHONE && !sleeps(each))
            .iterator();
    long from = SECONDS.toNanos(plan.arrivalSeconds());
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      long length = SECONDS.toNanos(plan.stages().get(stage).seconds());
      int joins = plan.stages().get(stage).joins();
      for (int i = 0; i < joins; i++)
        steps.add(
            new Step(
                from + length / joins * i, stage, Deed.JOIN, joiners.next(), premises.keynote, ""));
      for (long at = 0; at < length; at += ANNOUNCEMENT_GAP_NANOS)
        steps.add(
            new Step(
                from + at,
                stage,
                Deed.SAY,
                organiser,
                premises.announcements,
                ChatText.next(random)));
      List<Person> talkers =
          plan.stages().get(stage).byOthers() ? all.subList(usual.size(), all.size()) : usual;
      int rate =
          plan.stages().get(stage).rate() > 0 ? plan.stages().get(stage).rate() : plan.rate();
      for (long at = 0; at < length; at += (long) (random.nextExponential() * 1e9 / rate)) {
        Person who = talkers.get((int) (talkers.size() * Math.pow(random.nextDouble(), 1.5)));
        String room = who.rooms.get(random.nextInt(1, who.rooms.size()));
        steps.add(new Step(from + at, stage, Deed.SAY, who, room, ChatText.next(random)));
      }
      from += length;
    }
    addWhatDrawsNothing(plan);
    if (plan.pages() != null) drawScreens(plan.pages(), random);
    steps.sort(Comparator.comparingLong(Step::nanos));
    endNanos = from;
  }

  /** So the talk of a plan is the same with and without its bans, erasures and backups. */
  private void addWhatDrawsNothing(VenuePlan plan) {
    Iterator<Person> openers = sleepers.iterator();
    int removed = plan.badges();
    long from = SECONDS.toNanos(plan.arrivalSeconds());
    for (int index = 0; index < plan.stages().size(); index++) {
      VenuePlan.Stage stage = plan.stages().get(index);
      long length = SECONDS.toNanos(stage.seconds());
      for (int i = 0; i < stage.opens(); i++)
        steps.add(
            new Step(from + length / stage.opens() * i, index, Deed.OPEN, openers.next(), "", ""));
      int removals = stage.erasures() + stage.bans();
      for (int i = 0; i < removals; i++) {
        Deed deed = i < stage.erasures() ? Deed.ERASE : Deed.BAN;
        String user = Ids.user(VenueBenchmark.userOf(removed++));
        steps.add(new Step(from + length / removals * i, index, deed, organiser, "", user));
      }
      if (stage.hasBackup()) steps.add(new Step(from, index, Deed.BACK_UP, organiser, "", ""));
      from += length;
    }
  }

  private void drawScreens(VenuePlan.Pages pages, Random random) {
    for (Person person : people) {
      double draw = random.nextDouble();
      if (draw < pages.inSession() + pages.inAnnouncements())
        shown.put(person.number, draw < pages.inSession() ? person.session() : person.rooms.get(0));
    }
  }

  boolean sleeps(Person person) {
    return sleepers.contains(person);
  }

  /** Who is banned from the venue, or erased. */
  List<UserId> removed() {
    return subjectsOf(Set.of(Deed.BAN, Deed.ERASE));
  }

  List<UserId> erased() {
    return subjectsOf(Set.of(Deed.ERASE));
  }

  private List<UserId> subjectsOf(Set<Deed> deeds) {
    return steps.stream()
        .filter(step -> deeds.contains(step.deed))
        .map(step -> Ids.parseUser(step.words))
        .toList();
  }

  private List<Person> shuffled(Random random) {
    List<Person> all = new ArrayList<>(people);
    Collections.shuffle(all, random);
    return all;
  }
}
