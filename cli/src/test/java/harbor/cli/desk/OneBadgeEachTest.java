package harbor.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.Room;
import harbor.room.event.EventId;
import harbor.room.event.Revocation.Reason;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random edits of the list, impostors, and acts in the app, at two desks and in the folder. Try
 * {@code -Dseeds}.
 */
class OneBadgeEachTest {
  private static final int STEPS = 80;

  /** What she was handed, and what moderators last decided about her. */
  private static final class Person {
    final String name;
    final List<UserId> badges = new ArrayList<>();
    boolean isListed;
    boolean isBanned;
    int level;

    Person(String name) {
      this.name = name;
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachEndsWithOneBadgeThatHasHerSanctionsAndARerunSignsNothing(int seed, @TempDir Path folder)
      throws Exception {
    try (TwoDesks venue = new TwoDesks(folder, List.of())) {
      Story story = new Story(venue, new Random(seed), new ArrayList<>());
      story.list(story.newcomer());
      for (int i = 0; i < STEPS; i++) story.step();
      venue.sync();
      for (Person each : story.people()) story.checkDesksKnow(each);
      for (Pending each : venue.front.pending()) venue.retire(story.anyDesk(), each.badge());
      story.make();
      Path events = venue.organiser.fest().resolve("venue.events");
      byte[] signed = Files.readAllBytes(events);

      assertThat(venue.make()).contains("badges (0 new)");

      assertThat(events).hasBinaryContent(signed);
      assertThat(venue.front.pending()).isEmpty();
      assertThat(venue.side.pending()).isEmpty();
      Room lobby = venue.room("Lobby");
      for (Person each : story.people()) {
        List<UserId> working = story.workingBadgesOf(each);
        assertThat(working).as("%s of %s", each.badges, each.name).hasSize(1);
        assertThat(lobby.membership(working.get(0)) == Membership.BANNED)
            .as("the ban of %s", each.badges)
            .isEqualTo(each.isBanned);
        assertThat(venue.room("Bar").levels().of(working.get(0)))
            .as("the level of %s", each.badges)
            .isEqualTo(each.level);
        venue.olgaAt(story.anyDesk()).erase(story.anyOf(each.badges).number());
        venue.sync();
        assertThat(each.badges).allMatch(venue.office.erasures()::isErased);
      }
    }
  }

  private record Story(TwoDesks venue, Random random, List<Person> people) {
    void step() throws Exception {
      Person person = people.get(random.nextInt(people.size()));
      switch (random.nextInt(16)) {
        case 0 -> list(random.nextBoolean() ? newcomer() : person);
        case 1 -> admit(newcomer());
        case 2 -> editTheList();
        case 3, 4 -> banOrUnban(person);
        case 5 -> setLevel(person, List.of(-1, 0, 50).get(random.nextInt(3)));
        case 6, 7, 8 -> replaceAtADesk(person);
        case 9 -> retireOne(anyDesk());
        case 10 -> replaceInTheFolder(person);
        case 11, 12 -> revokeHerLatestAndReplaceIt(person);
        case 13, 14 -> deceiveAVolunteer(person);
        default -> make();
      }
    }

    Person newcomer() {
      people.add(new Person("Rene" + people.size()));
      return people.get(people.size() - 1);
    }

    Desk anyDesk() {
      return random.nextBoolean() ? venue.front : venue.side;
    }

    <T> T anyOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    /** They tie her badges and no others, and list all that work but one. */
    void checkDesksKnow(Person person) throws IOException {
      for (Desk desk : List.of(venue.front, venue.side)) {
        assertThat(desk.lineages().of(person.badges.get(0))).hasSameElementsAs(person.badges);
        List<UserId> listed = desk.pending().stream().map(Pending::badge).toList();
        assertThat(workingBadgesOf(person)).filteredOn(each -> !listed.contains(each)).hasSize(1);
      }
    }

    void list(Person person) throws IOException {
      if (!person.isListed) venue.list(person.name);
      person.isListed = true;
      make();
    }

    void make() throws IOException {
      venue.make();
      for (Person each : people) {
        if (each.isListed && venue.rowOf(each.name).contains("harbor:badge"))
          hand(venue.printedFor(each.name), each);
      }
      venue.sync();
    }

    List<UserId> workingBadgesOf(Person person) {
      return person.badges.stream().filter(each -> !venue.office.isBadgeRevoked(each)).toList();
    }

    private void hand(PrintedBadge badge, Person person) {
      if (!person.badges.contains(badge.badge().user()))
        person.badges.add(venue.signIn(badge).user());
    }

    private void admit(Person walkIn) throws IOException {
      hand(anyDesk().admit(walkIn.name, TwoDesks.emailOf(walkIn.name)), walkIn);
    }

    private void editTheList() {
      Collections.shuffle(venue.rows, random);
      venue.rows.set(0, venue.rows.get(0).replaceFirst("^Rene", "René"));
    }

    /** The desk may not have heard of what the other one has just done. */
    private void replaceAtADesk(Person person) throws IOException {
      Desk desk = anyDesk();
      UserId first = person.badges.get(0);
      if (desk.nameOn(first).isEmpty()) venue.sync();
      hand(desk.replace(latestOf(person, desk).number(), true), person);
    }

    private UserId latestOf(Person person, Desk desk) {
      return desk.ask(
          replica -> desk.lineages().currentOf(person.badges.get(0), replica.history()));
    }

    private void revokeHerLatestAndReplaceIt(Person person) throws IOException {
      venue.sync();
      UserId latest = latestOf(person, venue.front);
      // A theft would lift her sanctions.
      boolean isStolen = !person.isBanned && person.level >= 0 && random.nextBoolean();
      venue.olgaAt(anyDesk()).retire(latest.number(), isStolen ? Reason.STOLEN : Reason.LOST);
      replaceAsOlga(person);
    }

    private void replaceAsOlga(Person person) throws IOException {
      venue.sync();
      hand(venue.replaceAsOlga(anyDesk(), latestOf(person, venue.front)), person);
      assertThat(workingBadgesOf(person)).hasSize(1);
    }

    private void deceiveAVolunteer(Person victim) throws Exception {
      venue.sync();
      UserId own = latestOf(victim, venue.front);
      UserId impostor = venue.signIn(anyDesk().replace(own.number(), true)).user();
      venue.sync();
      switch (random.nextInt(3)) {
        case 0 -> venue.retire(anyDesk(), own);
        case 1 -> replaceAtADesk(victim);
        default -> {}
      }
      punish(impostor);
      if (random.nextBoolean()) venue.disown(anyDesk(), impostor);
      else venue.moderate(EventId.VENUE, new Action.Retire(impostor, Reason.ERASED));
      venue.sync();
      if (venue.office.isBadgeRevoked(latestOf(victim, venue.front))) replaceAsOlga(victim);
      checkDesksKnow(victim);
    }

    private void punish(UserId impostor) throws Exception {
      if (venue.room("Lobby").membership(impostor) != Membership.BANNED)
        venue.moderate("Lobby", new Action.Ban(impostor));
      venue.moderate("Bar", new Action.SetPower(venue.room("Bar").levels().with(impostor, -1)));
      if (random.nextBoolean()) venue.moderate(EventId.VENUE, new Action.Ban(impostor));
    }

    private void retireOne(Desk desk) throws IOException {
      venue.sync();
      List<Pending> pending = desk.pending();
      if (!pending.isEmpty())
        venue.retire(desk, pending.get(random.nextInt(pending.size())).badge());
    }

    private void replaceInTheFolder(Person person) throws IOException {
      venue.revoke(oldestWorkingBadgeOf(person), "--reason=lost");
      list(person);
    }

    private void banOrUnban(Person person) throws Exception {
      UserId badge = oldestWorkingBadgeOf(person);
      venue.moderate("Lobby", person.isBanned ? new Action.Unban(badge) : new Action.Ban(badge));
      person.isBanned = !person.isBanned;
    }

    private void setLevel(Person person, int level) throws Exception {
      UserId badge = oldestWorkingBadgeOf(person);
      venue.moderate("Bar", new Action.SetPower(venue.room("Bar").levels().with(badge, level)));
      person.level = level;
    }

    private UserId oldestWorkingBadgeOf(Person person) throws IOException {
      venue.sync();
      return venue.front.lineages().workingOf(person.badges.get(0), venue.office).get(0);
    }
  }
}
