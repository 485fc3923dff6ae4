package harbor.lab.bench.clients;

import static java.util.concurrent.TimeUnit.SECONDS;

import harbor.lab.bench.ChatText;
import harbor.lab.bench.clients.VenuePlan.Place;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;

/**
 * Who does what in a whole venue, and when. Every share works it out alike from the seed, so a
 * reader knows what was said elsewhere, and the shares need not talk to each other.
 */
final class Timetable {
  static final int ORGANISER = -1;
  private static final long ANNOUNCEMENT_GAP_NANOS = SECONDS.toNanos(5);

  /** The first of the rooms is the announcements. */
  record Person(int number, Place at, List<String> rooms) {}

  /**
   * @param nanos from the start
   * @param words empty for a join
   */
  record Step(long nanos, int stage, Person who, String room, String words) {
    boolean isJoin() {
      return words.isEmpty();
    }
  }

  final Person organiser;
  final List<Person> people = new ArrayList<>();
  final List<Step> steps = new ArrayList<>();
  final long endNanos;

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
    Iterator<Person> joiners =
        shuffled(random).stream().filter(each -> each.at != Place.PHONE).iterator();
    long from = SECONDS.toNanos(plan.arrivalSeconds());
    for (int stage = 0; stage < plan.stages().size(); stage++) {
      long length = SECONDS.toNanos(plan.stages().get(stage).seconds());
      int joins = plan.stages().get(stage).joins();
      for (int i = 0; i < joins; i++)
        steps.add(new Step(from + length / joins * i, stage, joiners.next(), premises.keynote, ""));
      for (long at = 0; at < length; at += ANNOUNCEMENT_GAP_NANOS)
        steps.add(
            new Step(from + at, stage, organiser, premises.announcements, ChatText.next(random)));
      List<Person> talkers =
          plan.stages().get(stage).byOthers() ? all.subList(usual.size(), all.size()) : usual;
      int rate =
          plan.stages().get(stage).rate() > 0 ? plan.stages().get(stage).rate() : plan.rate();
      for (long at = 0; at < length; at += (long) (random.nextExponential() * 1e9 / rate)) {
        Person who = talkers.get((int) (talkers.size() * Math.pow(random.nextDouble(), 1.5)));
        String room = who.rooms.get(random.nextInt(1, who.rooms.size()));
        steps.add(new Step(from + at, stage, who, room, ChatText.next(random)));
      }
      from += length;
    }
    steps.sort(Comparator.comparingLong(Step::nanos));
    endNanos = from;
  }

  private List<Person> shuffled(Random random) {
    List<Person> all = new ArrayList<>(people);
    Collections.shuffle(all, random);
    return all;
  }
}
