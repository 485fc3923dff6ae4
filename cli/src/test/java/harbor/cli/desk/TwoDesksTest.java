package harbor.cli.desk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.node.Replica;
import harbor.node.folder.DataFolder;
import harbor.room.Action;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.identity.UserId;
import harbor.room.state.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.StdIo;

/** Each desk, and the venue's folder, knows what the others did. Each story has its own people. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TwoDesksTest {
  private TwoDesks venue;

  @BeforeAll
  void open(@TempDir Path folder) throws Exception {
    venue =
        new TwoDesks(
            folder,
            List.of(
                "Ana", "Ben", "Cy", "Dee", "Eve", "Flo", "Gus", "Hal", "Ivy", "Jo", "Kim", "Lea",
                "Mo", "Nan", "Oda", "Pia", "Quin", "Rut", "Sam", "Tea", "Uli"));
  }

  @AfterAll
  void close() throws IOException {
    venue.close();
  }

  @Test
  void aBadgeThatOneDeskHasReplacedIsRetiredAtTheOtherAndNotReplacedAgain() throws Exception {
    UserId first = signIn("Ana");
    UserId second = replace(venue.front, first);
    venue.sync();

    assertThatThrownBy(() -> replace(venue.side, first)).hasMessageContaining(second.toString());
    assertThat(venue.side.pending()).contains(new Pending(first, second, true, List.of()));
    venue.retire(venue.side, first);

    assertThat(venue.front.pending()).map(Pending::badge).doesNotContain(first);
  }

  @Test
  void ofTwoReplacementsThatWereMadeApartOneIsListedToBeRetired() throws Exception {
    UserId first = signIn("Ben");
    List<UserId> all = List.of(first, replace(venue.front, first), replace(venue.side, first));
    venue.sync();

    assertThat(venue.front.pending())
        .map(Pending::badge)
        .filteredOn(all::contains)
        .hasSize(2)
        .contains(first)
        .isSubsetOf(venue.side.pending().stream().map(Pending::badge).toList());
  }

  @Test
  void aBanFollowsThroughReplacementsAtTwoDesks() throws Exception {
    UserId first = signIn("Cy");
    UserId second = venue.signIn(venue.front.replace(first.number(), false)).user();
    venue.moderate("Lobby", new Action.Ban(first));
    venue.sync();
    UserId third = replace(venue.side, second);

    venue.retire(venue.side, second);
    venue.retire(venue.front, first);

    assertThat(venue.room("Lobby").membership(third)).isEqualTo(Membership.BANNED);
  }

  @Test
  void theFolderActsOnTheBadgeThatADeskGaveHer() throws Exception {
    UserId first = signIn("Dee");
    UserId second = replace(venue.front, first);
    venue.retire(venue.front, first);

    venue.rooms += "moderators = Dee\n";
    venue.make();

    assertThat(venue.room("Bar").levels().of(second)).isEqualTo(50);
    assertThat(venue.rowOf("Dee")).isEqualTo(second + ",Dee,Dee@example.org,attendee,");
    assertThat(venue.organiser.venue(0, "list"))
        .containsPattern(first + " +attendee +Dee \\(retired\\)")
        .containsPattern(second + " +attendee +Dee\n");
    assertThat(venue.organiser.venue(1, "revoke", first.toString(), "--keep-nothing"))
        .contains("Dee now has " + second);

    venue.rooms = venue.rooms.replace("moderators = Dee\n", "");
    venue.rows.removeIf(row -> row.startsWith("Dee,"));
    assertThat(venue.make()).contains("valid until revoked: " + second + " Dee");
  }

  @Test
  void theFolderGivesAVolunteersReplacementNoRightsBeforeAnOrganiserHasSeenIt() throws Exception {
    UserId first = signIn("Eve");
    venue.moderate("Lobby", new Action.SetPower(venue.room("Lobby").levels().with(first, 50)));
    UserId second = replace(venue.front, first);

    assertThat(venue.make()).contains("Eve also has " + second);
    assertThat(venue.room("Lobby").levels().of(second)).isZero();
  }

  @Test
  void aWalkInWhoIsListedLaterKeepsHerBadge() throws Exception {
    UserId badge = venue.side.admit("Wanda", "wanda@example.org").badge().user();
    UserId namesake = venue.side.admit("Walt", "").badge().user();
    venue.list("Wanda");
    venue.list("Walt");
    venue.side.admit("Wim", "");
    venue.rows.add("Wim,");

    assertThat(venue.make()).contains("who gave no email, has " + namesake, "Wim gets u");
    assertThat(venue.rowOf("Wanda")).startsWith(badge + ",");
  }

  @Test
  void aBanInAClosedRoomWaitsAtTheDeskUntilItIsHandedOn() throws Exception {
    Device host = venue.signIn(venue.front.admit("Host", ""));
    EventId room =
        venue.act(host, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    UserId first = signIn("Flo");
    venue.act(host, room, new Action.Configure("name", "Den"));
    venue.act(host, room, new Action.Ban(first));
    venue.act(host, room, new Action.SetJoinRule(JoinRule.INVITE));
    venue.sync();

    assertThatThrownBy(() -> replace(venue.front, first)).hasMessageContaining("Only an organiser");
    UserId second = venue.front.replace(first.number(), true).badge().user();
    venue.retire(venue.front, first);

    assertThat(venue.front.pending()).contains(new Pending(first, second, false, List.of("Den")));
    assertThat(venue.make()).contains("'Den' is closed");
    venue.act(host, room, new Action.SetJoinRule(JoinRule.PUBLIC));
    venue.retire(venue.side, first);
    assertThat(venue.room("Den").membership(second)).isEqualTo(Membership.BANNED);
    assertThat(venue.front.pending()).map(Pending::badge).doesNotContain(first);
  }

  @Test
  void aCopyOfADeskStopsBeforeAnyBadgeOfTheOtherIsUsed(@TempDir Path data) throws Exception {
    venue.front.admit("Xaver", "");
    venue.sync();
    Path file = venue.organiser.fest().resolve("setup/gateway-front/desk");
    Desk copy = new Desk(file, data, venue.side.ask(Replica::device).venue(), venue.side.node);

    copy.refresh();

    assertThat(copy.obstacle()).contains("Another copy");
  }

  @Test
  @StdIo({"yes", "u11"})
  void theFolderErasesHimUnderEachOfHisBadges() throws Exception {
    UserId first = signIn("Gus");
    venue.revoke(first, "--reason=lost");
    venue.make();
    UserId second = signIn("Gus");
    venue.sync();
    UserId third = replace(venue.side, second);

    assertThat(venue.revoke(first, "--erase"))
        .contains("(%s, %s, %s)".formatted(first, second, third));
    assertThat(List.of(first, second, third)).allMatch(venue.office.erasures()::isErased);
  }

  @Test
  @StdIo({"yes", "u11"})
  void theNextRunGivesNoBadgeToSomeoneWhomTheFolderHasErased(@TempDir Path folder)
      throws Exception {
    List<String> names = List.of("Ana", "Ben", "Cy", "Dee", "Eve", "Flo", "Gus");
    try (TwoDesks other = new TwoDesks(folder, names)) {
      UserId gus = other.signIn(other.printedFor("Gus")).user();
      other.revoke(gus, "--erase");

      assertThat(other.make()).contains("(0 new).", gus + " is erased").doesNotContain("Gus gets");
    }
  }

  @Test
  void soDoesADeskAndHisMessagesThenLeaveTheFolder() throws Exception {
    Device phone = venue.signIn(venue.printedFor("Hal"));
    EventId lobby = venue.room("Lobby").id();
    venue.act(phone, lobby, new Action.Join());
    venue.act(phone, lobby, new Action.Post("Call 555-0101", null));
    venue.revoke(phone.user(), "--reason=lost");
    venue.make();
    UserId second = signIn("Hal");
    venue.sync();
    Path events = venue.organiser.fest().resolve("setup/gateway-side/venue.events");
    assertThat(events).content(ISO_8859_1).contains("555-0101");

    venue.olgaAt(venue.front).erase(second.number());
    venue.make();

    assertThat(venue.office.erasures().isErased(phone.user())).isTrue();
    assertThat(events).content(ISO_8859_1).doesNotContain("555-0101");
  }

  @Test
  void aReplacementThatAnImpostorGotIsTakenBackWithoutHarmToTheHolder() throws Exception {
    UserId own = signIn("Ivy");
    UserId impostor = replace(venue.front, own);

    venue.disown(venue.side, impostor);
    venue.olgaAt(venue.side).erase(impostor.number());
    venue.sync();

    assertThat(venue.office.erasures().isErased(impostor)).isTrue();
    assertThat(venue.office.isBadgeRevoked(own)).isFalse();
    assertThat(venue.front.pending()).map(Pending::badge).doesNotContain(own);
  }

  @Test
  void aBanFromBeforeATheftIsStillHandedOn() throws Exception {
    UserId first = signIn("Jo");
    venue.moderate("Lobby", new Action.Ban(first));
    UserId second = replace(venue.front, first);
    UserId third = replace(venue.front, second);
    venue.sync();

    venue.olgaAt(venue.front).retire(second.number(), Revocation.Reason.STOLEN);
    venue.sync();

    assertThat(venue.room("Lobby").membership(third)).isEqualTo(Membership.BANNED);
  }

  @Test
  void soIsOneFromABadgeOfAStolenDesk(@TempDir Path folder) throws Exception {
    try (TwoDesks other = new TwoDesks(folder, List.of("Lu"))) {
      UserId first = other.printedFor("Lu").badge().user();
      Device second = other.signIn(other.front.replace(first.number(), false));
      other.retire(other.front, first);
      other.act(second, other.room("Lobby").id(), new Action.Join());
      other.moderate("Lobby", new Action.Ban(second.user()));

      other.revoke(other.front.ask(Replica::device).user(), "--reason=stolen");
      other.make();

      UserId third = other.printedFor("Lu").badge().user();
      assertThat(third).isNotEqualTo(first);
      assertThat(other.room("Lobby").membership(third)).isEqualTo(Membership.BANNED);
    }
  }

  @Test
  void aDeskGivesADismissedOrganiserNoLevelBack() throws Exception {
    venue.list("Max");
    venue.organisers = "Olga, Max";
    venue.make();
    Device max = venue.signIn(venue.printedFor("Max"));
    EventId room =
        venue.act(max, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    venue.act(max, room, new Action.Configure("name", "Stage"));
    venue.revoke(max.user(), "--reason=ended");
    venue.organisers = "Olga";
    venue.make();
    UserId second = signIn("Max");
    venue.sync();

    UserId third = replace(venue.front, second);
    venue.retire(venue.front, second);

    assertThat(venue.room("Stage").levels().of(third)).isZero();
  }

  @Test
  void aBanInAClosedRoomBindsTheReplacementFromItsOpening() throws Exception {
    Device host = venue.signIn(venue.front.admit("Hostess", ""));
    EventId room =
        venue.act(host, EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL));
    UserId first = signIn("Kim");
    venue.act(host, room, new Action.Configure("name", "Nook"));
    venue.act(host, room, new Action.Ban(first));
    venue.act(host, room, new Action.SetJoinRule(JoinRule.INVITE));
    Device second = venue.signIn(venue.front.replace(first.number(), true));
    venue.retire(venue.front, first);

    // As by a node that had not heard of the replacement.
    venue.act(host, room, new Action.SetJoinRule(JoinRule.PUBLIC));

    assertThatThrownBy(() -> venue.act(second, room, new Action.Join()))
        .hasMessage("Your earlier badge is banned from this room.");
    venue.act(host, room, new Action.Unban(first));
    venue.act(second, room, new Action.Join());
    assertThat(venue.room("Nook").membership(second.user())).isEqualTo(Membership.JOINED);
  }

  @Test
  void twoCopiesOfADeskThatNeverMeetCanIssueOneNumberAndStopOnceTheyDo(@TempDir Path folder)
      throws Exception {
    try (TwoDesks other = new TwoDesks(folder, List.of())) {
      Path file = other.organiser.fest().resolve("setup/gateway-front/desk");
      Desk copy = new Desk(file, folder, other.side.ask(Replica::device).venue(), other.side.node);
      List<UserId> issued = new ArrayList<>();
      // More than the desk's thousand numbers, which neither copy can know.
      for (int i = 0; i < 501; i++)
        for (Desk each : List.of(other.front, copy))
          issued.add(each.admit("Guest", "").badge().user());
      assertThat(issued.stream().distinct().count()).isLessThan(issued.size());

      other.sync();
      copy.refresh();

      assertThat(List.of(other.front, copy))
          .allSatisfy(each -> assertThat(each.obstacle()).contains("Another copy"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/xc4-twin-desks-go-on.md",
      withExceptions = AssertionError.class)
  void twoCopiesOfADeskAndItsLedgerStopOnceTheyMeet(@TempDir Path folder, @TempDir Path data)
      throws Exception {
    try (TwoDesks other = new TwoDesks(folder, List.of())) {
      other.front.admit("Xaver", "");
      other.sync();
      Path ledger = other.organiser.folder().resolve("front").resolve(DataFolder.DESK_LEDGER);
      Files.copy(ledger, data.resolve(DataFolder.DESK_LEDGER));
      Path file = other.organiser.fest().resolve("setup/gateway-front/desk");
      Desk copy = new Desk(file, data, other.side.ask(Replica::device).venue(), other.side.node);
      other.front.admit("Alice", "");
      copy.admit("Bob", "");

      other.sync();
      copy.refresh();

      assertThat(List.of(other.front, copy))
          .allSatisfy(each -> assertThat(each.obstacle()).contains("Another copy"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/xc3-a-change-of-role-unties-a-person.md",
      withExceptions = AssertionError.class)
  void anOrganiserWhoStepsDownIsStillKnownByBothBadges(@TempDir Path folder) throws Exception {
    try (TwoDesks other = new TwoDesks(folder, List.of())) {
      other.list("Mia");
      other.organisers = "Olga, Mia";
      other.make();
      UserId first = other.signIn(other.printedFor("Mia")).user();
      other.revoke(first, "--reason=lost");
      other.organisers = "Olga";
      other.make();
      UserId second = other.signIn(other.printedFor("Mia")).user();
      other.sync();

      assertThat(other.front.lineages().of(second)).containsExactly(first, second);
    }
  }

  @Test
  void anOrganiserWhoReplacesASecondLostBadgeEndsTheFirstToo() throws Exception {
    UserId first = signIn("Lea");
    UserId second = replace(venue.front, first);
    venue.sync();

    venue.olgaAt(venue.side).replace(second.number(), Revocation.Reason.LOST);
    venue.sync();

    assertThat(List.of(first, second)).allMatch(venue.office::isBadgeRevoked);
  }

  @Test
  void aBanOfHisReplacementFromTheVenueGetsNobodyAThirdBadge() throws Exception {
    UserId first = signIn("Mo");
    UserId second = venue.signIn(venue.front.replace(first.number(), false)).user();
    venue.moderate(EventId.VENUE, new Action.Ban(second));
    venue.sync();

    assertThatThrownBy(() -> replace(venue.side, first)).hasMessageContaining("replaced already");
    assertThat(venue.side.pending()).contains(new Pending(first, second, true, List.of()));
  }

  @Test
  void aReplacementThatWasTakenBackStaysAnothersWhenHerOwnBadgeEnds() throws Exception {
    UserId own = signIn("Nan");
    UserId impostor = venue.signIn(venue.front.replace(own.number(), false)).user();
    venue.moderate(EventId.VENUE, new Action.Ban(impostor));
    venue.disown(venue.front, impostor);

    UserId next =
        venue.olgaAt(venue.side).replace(own.number(), Revocation.Reason.LOST).badge().user();
    venue.retire(venue.side, own);

    assertThat(venue.office.isBadgeRevoked(next)).isFalse();
    assertThat(venue.front.lineages().of(own)).containsExactly(own, next);
    assertThat(venue.front.lineages().of(impostor)).containsExactly(impostor);
  }

  @ParameterizedTest
  @CsvSource({"Oda, LOST", "Pia, STOLEN"})
  void aSecondBadgeThatIsRevokedStaysHersAndTheFirstStaysListed(String name, Revocation.Reason why)
      throws Exception {
    UserId first = signIn(name);
    UserId second = replace(venue.front, first);

    venue.olgaAt(venue.front).retire(second.number(), why);
    venue.sync();

    assertThat(venue.side.lineages().of(second)).containsExactly(first, second);
    assertThat(venue.side.pending()).contains(new Pending(first, second, true, List.of()));
  }

  @Test
  void anImpostorWhoIsErasedAloneInTheAppLeavesHisVictimFree() throws Exception {
    UserId own = signIn("Quin");
    UserId impostor = venue.signIn(venue.front.replace(own.number(), false)).user();
    venue.moderate("Lobby", new Action.Ban(impostor));
    venue.moderate(EventId.VENUE, new Action.Ban(impostor));
    venue.moderate(EventId.VENUE, new Action.Retire(impostor, Revocation.Reason.ERASED));
    venue.sync();

    assertThat(venue.front.pending()).map(Pending::badge).doesNotContain(own);
    UserId next = venue.replaceAsOlga(venue.side, own).badge().user();

    assertThat(venue.office.isBadgeRevoked(next)).isFalse();
    assertThat(venue.room("Lobby").membership(next)).isNotEqualTo(Membership.BANNED);
  }

  @Test
  void noErasureSpreadsFromAStolenReplacementToTheBadgeThatStillWorks() throws Exception {
    UserId own = signIn("Rut");
    UserId impostor = replace(venue.front, own);
    venue.olgaAt(venue.front).retire(impostor.number(), Revocation.Reason.STOLEN);

    venue.olgaAt(venue.front).erase(impostor.number());
    venue.sync();

    assertThat(venue.office.isBadgeRevoked(own)).isFalse();
    assertThat(venue.side.lineages().of(own)).containsExactly(own);
  }

  @ParameterizedTest
  @CsvSource({"badge", "desk"})
  void norFromOneThatKeptNothingOrCameFromAStolenDesk(String stolen, @TempDir Path folder)
      throws Exception {
    try (TwoDesks other = new TwoDesks(folder, List.of("Lu"))) {
      UserId own = other.signIn(other.printedFor("Lu")).user();
      UserId impostor = other.signIn(other.front.replace(own.number(), false)).user();
      other.sync();
      if (stolen.equals("desk"))
        other.revoke(other.front.ask(Replica::device).user(), "--reason=stolen");
      else other.organiser.venue(0, "revoke", impostor.toString(), "--keep-nothing");
      other.make();
      other.sync();

      other.olgaAt(other.side).erase(impostor.number());
      other.sync();

      assertThat(other.office.erasures().isErased(impostor)).isTrue();
      assertThat(other.office.erasures().isErased(own)).isFalse();
    }
  }

  @Test
  void aBadgeThatACutOffDeskMadeBesideABannedReplacementIsListedToBeRetired() throws Exception {
    UserId first = signIn("Sam");
    UserId banned = venue.signIn(venue.front.replace(first.number(), false)).user();
    venue.moderate(EventId.VENUE, new Action.Ban(banned));
    UserId third = replace(venue.side, first);
    UserId fourth = venue.signIn(venue.side.replace(third.number(), false)).user();
    venue.sync();

    assertThat(venue.front.pending()).map(Pending::badge).contains(first, third, fourth);
    assertThatThrownBy(() -> replace(venue.side, fourth)).hasMessageContaining("replaced already");
  }

  @Test
  void onlyAnOrganiserDisownsAndOnlyADesksReplacement() throws Exception {
    Device first = venue.signIn(venue.printedFor("Uli"));
    UserId second = replace(venue.front, first.user());
    venue.moderate(EventId.VENUE, new Action.Ban(second));

    venue.act(first, EventId.VENUE, new Action.Disown(second));
    venue.sync();

    assertThat(venue.side.lineages().of(second)).containsExactly(first.user(), second);
    assertThatThrownBy(() -> venue.disown(venue.side, first.user()))
        .hasMessageContaining("No desk");
  }

  @Test
  void aDeskIsNotRevokedAsLostWhichWouldEndItsBadgesUnasked() {
    String desk = venue.side.ask(Replica::device).user().toString();
    String history = "--history=" + venue.organiser.fest().resolve("setup/gateway-office/data");

    assertThat(venue.organiser.venue(2, "revoke", desk, "--reason=lost", history, "--force"))
        .contains("is a desk");
  }

  private UserId signIn(String name) throws IOException {
    return venue.signIn(venue.printedFor(name)).user();
  }

  private static UserId replace(Desk desk, UserId lost) throws IOException {
    return desk.replace(lost.number(), false).badge().user();
  }
}
