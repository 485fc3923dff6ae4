package harbor.node.story;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.node.store.AccountNotes;
import harbor.node.store.Codec;
import harbor.node.store.Note;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation.Reason;
import harbor.room.event.RoomEvent;
import harbor.room.identity.Role;
import harbor.room.identity.UserId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest {
  private static final long HOUR = 3_600_000;

  private final Conference venue = new Conference(1);
  private final Peer ana = venue.member("Ana");
  private final Peer ben = venue.member("Benedikt");
  private final Peer gateway = venue.gateway("gateway");
  private final Peer olga = new Peer(venue, venue.enrol("Olga", Role.ORGANISER));

  @Test
  void aDeletedMessageAndItsEditsGoADayAfterEachNodeHeardOfIt() {
    RoomEvent message = ana.post("walrus");
    ana.act(new Action.Edit(message.id(), "walrus again"));
    venue.meet(ana, ben, gateway);
    Event reply = ben.act(new Action.Post("penguin", message.id()));
    ana.act(new Action.Redact(message.id()));
    venue.meet(ana, gateway);

    pass(23, ana, ben, gateway);
    assertThat(has(gateway, "walrus")).isTrue();
    pass(1, ana, ben, gateway);
    assertThat(List.of(ana, gateway)).noneMatch(each -> has(each, "walrus"));
    venue.meet(ana, ben, gateway);
    assertThat(List.of(ana, gateway)).noneMatch(each -> has(each, "walrus"));
    assertThat(has(ben, "walrus")).isTrue();
    pass(24, ana, ben, gateway);

    assertThat(List.of(ana, ben, gateway))
        .noneMatch(each -> has(each, "walrus"))
        .allMatch(each -> each.shows(reply) && has(each, "penguin"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"phone", "gateway", "home"})
  void aNewcomerGetsAHistoryThatIsFullOfStubs(String role) {
    List<RoomEvent> messages = new ArrayList<>();
    for (int i = 0; i < 300; i++) messages.add(ana.post("walrus " + i));
    for (RoomEvent each : messages.subList(0, 20)) ana.act(new Action.Edit(each.id(), "walrus"));
    for (RoomEvent each : messages) ana.act(new Action.Redact(each.id()));
    RoomEvent bens = ben.post("walrus");
    venue.meet(ana, ben, gateway, olga);
    Event last = ana.act(new Action.Post("penguin", bens.id()));
    olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    venue.meet(ana, gateway, olga);
    pass(24, gateway);

    Peer newcomer =
        role.equals("phone")
            ? venue.member("Cy")
            : role.equals("home") ? venue.home() : venue.gateway("new");
    if (role.equals("home")) venue.internet.connect(gateway);
    else venue.air.hall(gateway, newcomer);

    venue.within(120_000, () -> newcomer.held().containsAll(gateway.held()));
    assertThat(newcomer.timeline()).isEqualTo(gateway.timeline()).contains(last);
    assertThat(has(newcomer, "walrus") || has(newcomer, "Benedikt")).isFalse();
  }

  @Test
  void aModeratorsDeletionOnlyHidesAndAnOrganisersErases() {
    RoomEvent hidden = ana.post("penguin");
    RoomEvent erased = ana.post("walrus");
    olga.act(new Action.Join());
    venue.meet(ana, ben, olga);
    olga.act(new Action.SetPower(PowerLevels.USUAL.with(ben.device.user(), 50)));
    olga.act(new Action.Redact(erased.id()));
    venue.meet(ana, ben, olga);
    ben.act(new Action.Redact(hidden.id()));

    pass(24, ben);

    assertThat(has(ben, "penguin")).isTrue();
    assertThat(has(ben, "walrus")).isFalse();
  }

  @Test
  void anErasedPersonLosesNamesAndLateTalkButNotWhatNeverLeftTheirPhone() {
    Event early = ben.post("walrus");
    ben.actIn(EventId.VENUE, new Action.Rename("Walrus Ben"));
    venue.meet(ana, ben, gateway, olga);
    ben.post("late walrus");
    venue.meet(ana, ben);
    ben.post("unsent");
    Event order = olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    ben.publish(order);
    venue.meet(gateway, olga);
    assertThat(gateway.shows(early)).isFalse();
    assertThat(gateway.replica().history().displayName(ben.device.user()))
        .isEqualTo("Erased person");

    pass(24, ana, ben, gateway);
    venue.meet(ana, gateway);
    pass(24, ana, ben, gateway);

    for (String words : List.of("alrus", "Benedikt"))
      assertThat(List.of(ana, ben, gateway)).noneMatch(each -> has(each, words));
    assertThat(has(ben, "unsent")).isTrue();
  }

  @Test
  void anErasedPersonsOwnStateGoesAfterTheSameDay() {
    Note<String> anas = AccountNotes.of(ana.device.user());
    Note<String> bens = AccountNotes.of(ben.device.user());
    ana.act(new Action.Redact(ana.post("walrus").id()));
    venue.meet(ana, ben, gateway, olga);
    for (Note<String> each : List.of(anas, bens))
      gateway.replica().putNote(each, "{}", refusal -> {});
    olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    venue.meet(gateway, olga);

    pass(23, gateway);
    assertThat(bens.read(gateway.replica())).isNotNull();
    pass(1, gateway);

    assertThat(bens.read(gateway.replica())).isNull();
    assertThat(anas.read(gateway.replica())).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoAllHerOtherNotesEvenIfAnEarlierReleaseHasLeftThem(boolean wereLeft) {
    UserId user = ben.device.user();
    List<String> keys =
        List.of("account/", "marks/", "push ", "follows.").stream().map(it -> it + user).toList();
    Map<String, String> notes = new HashMap<>(Map.of("marks/" + user + "/!room", "{}"));
    for (String key : keys) notes.put(key, key.startsWith("marks") ? "!room 1 1" : "");
    Runnable store =
        () ->
            notes.forEach(
                (key, text) ->
                    gateway.tell(it -> it.putNote(new Note<>(key, Codec.TEXT), text, none -> {})));
    venue.meet(ben, gateway, olga);
    store.run();
    olga.actIn(EventId.VENUE, new Action.Retire(user, Reason.ERASED));
    venue.meet(gateway, olga);
    pass(1, gateway);
    gateway.restart();
    pass(1, gateway);
    assertThat(notes.keySet()).allMatch(key -> gateway.replica().note(key) != null);

    pass(24, gateway);
    if (wereLeft) {
      store.run();
      pass(1, gateway);
      gateway.restart();
      pass(1, gateway);
    }

    assertThat(notes.keySet()).allMatch(key -> gateway.replica().note(key) == null);
  }

  @Test
  void revokingAThiefWithinTheDaySavesWhatHeErased() {
    Event message = ben.post("walrus");
    venue.meet(ben, gateway, olga);
    olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    venue.meet(gateway, olga);
    pass(23, gateway);

    gateway.publish(venue.revoke(olga.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
    pass(48, gateway);

    assertThat(gateway.shows(message) && has(gateway, "walrus") && has(gateway, "Benedikt"))
        .isTrue();
  }

  @Test
  void aRelaysStubsAreNotStoredAndTheTextsStillCome() {
    Event message = ana.post("walrus");
    venue.meet(ana, ben);
    strip(ben, message, ana.device.enrolment());
    Set<Peer> hall = venue.air.hall(ben, gateway);
    venue.pass(60_000);
    assertThat(gateway.holds(message) || gateway.holds(ana.device.enrolment())).isFalse();

    hall.add(ana);

    venue.within(60_000, () -> gateway.shows(message) && has(gateway, "walrus"));
  }

  @RepeatedTest(20)
  void aHubThatGivesOnlyStubsIsGoneAroundWhateverTheSeed(RepetitionInfo run) {
    Conference other = new Conference(run.getCurrentRepetition());
    Peer author = other.member("Ana");
    Peer censor = other.member("Benedikt");
    Peer leaf = other.gateway("gateway");
    Event message = author.post("walrus");
    other.meet(author, censor);
    strip(censor, message, author.device.enrolment());
    Set<Peer> hall = other.air.hall(censor, leaf);
    other.pass(60_000);

    hall.add(author);

    other.within(60_000, () -> leaf.shows(message) && has(leaf, "walrus"));
  }

  @Test
  void aStubWhoseOrderIsRejectedHasItsTextSought() {
    Event message = ben.post("walrus ".repeat(100));
    venue.meet(ana, ben, olga);
    olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    strip(olga, message, ben.device.enrolment());
    venue.meet(olga, gateway);
    assertThat(has(gateway, "walrus")).isFalse();

    gateway.publish(venue.revoke(olga.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
    gateway.restart();
    venue.air.hall(ana, gateway);

    venue.within(120_000, () -> has(gateway, "walrus") && has(gateway, "Benedikt"));
    assertThat(gateway.replica().history().displayName(ben.device.user())).isEqualTo("Benedikt");
    assertThat(gateway.shows(message)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 63, 66, 69})
  void aTextThatWasLongSoughtInVainComesSoonAfterItsHolder(int minutes) {
    Event message = ben.post("walrus");
    venue.meet(ana, ben, olga);
    olga.actIn(EventId.VENUE, new Action.Retire(ben.device.user(), Reason.ERASED));
    strip(olga, message);
    venue.meet(olga, gateway);
    gateway.publish(venue.revoke(olga.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
    venue.pass(minutes * 60_000L);
    assertThat(has(gateway, "walrus")).isFalse();

    venue.air.hall(ana, gateway);

    venue.within(45_000, () -> has(gateway, "walrus"));
  }

  @ParameterizedTest
  @CsvSource({"-72, false", "72, false", "-72, true", "72, true"})
  void aCorrectedClockShortensNoDay(long skewHours, boolean isSetRightByAReboot) {
    Peer hall = new Peer(venue, venue.enrol("hall", Role.GATEWAY), skewHours * HOUR);
    RoomEvent message = ana.post("walrus");
    List.of(ana.device.enrolment(), ana.act(new Action.Redact(message.id())))
        .forEach(hall::publish);
    ana.timeline().forEach(hall::publish);
    if (isSetRightByAReboot) {
      hall.skewMillis = 0;
      hall.reboot();
    }
    Peer home = venue.home();
    venue.internet.connect(hall);
    venue.pass(60_000);
    home.switchOff();

    hall.switchOff();
    pass(23, hall);
    assertThat(has(hall, "walrus")).isTrue();
    hall.switchOff();
    pass(1, hall);
    assertThat(has(hall, "walrus")).isFalse();
  }

  @Test
  void aDayWithThePowerOffCountsOnceOthersBearTheClockOut() {
    venue.home();
    venue.internet.connect(gateway);
    venue.pass(60_000);
    ana.act(new Action.Redact(ana.post("walrus").id()));
    venue.meet(ana, gateway);
    pass(24);

    gateway.reboot();
    venue.internet.connect(gateway);

    venue.within(60_000, () -> !has(gateway, "walrus"));
  }

  @Test
  void soItDoesAfterAFurtherRestart() {
    venue.home();
    venue.internet.connect(gateway);
    venue.pass(60_000);
    ana.act(new Action.Redact(ana.post("walrus").id()));
    venue.meet(ana, gateway);
    pass(12);
    gateway.reboot();
    venue.internet.connect(gateway);
    venue.pass(60_000);

    pass(12, gateway);
    venue.internet.connect(gateway);

    venue.within(60_000, () -> !has(gateway, "walrus"));
  }

  @Test
  void aTextThatCameBackGoesAgainOnceItsDeletionIsRestored() {
    Event message = ana.post("walrus");
    venue.meet(ana, ben, gateway, olga);
    Cut cut = olga.replica().history().cutOf(ana.device.user());
    ana.act(new Action.Redact(message.id()));
    venue.meet(ana, ben, gateway);
    pass(24, ben, olga);
    assertThat(has(ben, "walrus")).isFalse();
    olga.publish(venue.revoke(ana.device.user(), Reason.LOST, cut));
    venue.air.hall(ben, olga);
    venue.within(120_000, () -> has(ben, "walrus"));

    gateway.restart();
    venue.air.hall(ben, gateway);
    venue.within(600_000, () -> ben.replica().history().erasures().isDeleted(message.id()));
    pass(24, ben);

    assertThat(has(ben, "walrus")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTextThatWasErasedHereIsSoughtOnceItsDeletionIsRejected(boolean byAnEarlierRelease) {
    Event message = ana.post("walrus");
    olga.act(new Action.Join());
    venue.meet(ana, gateway, olga);
    olga.act(new Action.Redact(message.id()));
    venue.meet(gateway, olga);
    pass(24, gateway);
    assertThat(has(gateway, "walrus")).isFalse();
    if (byAnEarlierRelease) {
      for (String note : List.of("stubs", "stubs.0", "stubs.whole", "erasures.clock"))
        gateway.disk.putNote(note, null);
      gateway.disk.commit();
    }
    pass(48, ana, gateway);

    gateway.publish(venue.revoke(olga.device.user(), Reason.STOLEN, Cut.KEEPS_NOTHING));
    venue.air.hall(ana, gateway);

    venue.within(120_000, () -> has(gateway, "walrus"));
    pass(48, gateway);
    assertThat(gateway.shows(message) && has(gateway, "walrus")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHomeServerThatARebootSetsRightShortensNoDay(boolean hearsAPhone) {
    Peer home = venue.home();
    home.skewMillis = -72 * HOUR;
    home.reboot();
    ana.act(new Action.Redact(ana.post("walrus").id()));
    ana.replica().arrivals().placedAfter(0, 1_000).forEach(each -> home.publish(each.event()));
    venue.pass(60_000);

    home.skewMillis = 0;
    home.reboot();
    if (hearsAPhone) venue.internet.connect(ben);
    venue.pass(60_000);
    ben.post("penguin");
    venue.pass(2 * HOUR);

    assertThat(has(home, "penguin")).isEqualTo(hearsAPhone);
    assertThat(has(home, "walrus")).isTrue();
    pass(22, home);
    assertThat(has(home, "walrus")).isFalse();
  }

  @Test
  void aHomeServersDayWithThePowerOffCountsOnceAGatewayBearsItOut() {
    Peer home = venue.home();
    venue.internet.connect(gateway);
    ana.act(new Action.Redact(ana.post("walrus").id()));
    ana.replica().arrivals().placedAfter(0, 1_000).forEach(each -> home.publish(each.event()));
    venue.pass(60_000);
    assertThat(has(home, "walrus")).isTrue();
    home.switchOff();
    venue.pass(24 * HOUR);

    home.reboot();
    venue.internet.connect(gateway);

    venue.within(60_000, () -> !has(home, "walrus"));
  }

  @Test
  void allThatAnEarlierReleaseHadQueuedGoesADayAfterTheUpgrade() {
    ana.act(new Action.Redact(ana.post("walrus").id()));
    pass(20, ana);
    ana.act(new Action.Redact(ana.post("walrus again").id()));
    ana.disk.putNote("erasures.clock", null);
    ana.disk.commit();

    pass(0, ana);
    pass(23, ana);
    assertThat(has(ana, "walrus")).isTrue();
    pass(1, ana);
    assertThat(has(ana, "walrus")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clocksThatWereEquallyWrongShortenNoDayAfterARestartEither(boolean reboots) {
    List<Peer> halls = new ArrayList<>();
    for (String name : List.of("east", "west", "north"))
      halls.add(new Peer(venue, venue.enrol(name, Role.GATEWAY), -72 * HOUR));
    venue.air.hall(halls.toArray(new Peer[0]));
    venue.pass(120_000);
    Peer hall = halls.get(0);
    RoomEvent deletion = ana.act(new Action.Redact(ana.post("walrus").id()));
    ana.replica().arrivals().placedAfter(0, 1_000).forEach(each -> hall.publish(each.event()));
    venue.pass(1_000);
    assertThat(hall.replica().history().placed(deletion.id())).isNotNull();

    if (reboots) halls.forEach(Peer::reboot);
    else hall.restart();
    venue.home();
    halls.forEach(venue.internet::connect);
    venue.pass(120_000);

    assertThat(has(hall, "walrus")).isTrue();
  }

  @Test
  void aBanFromTheVenueCancelsNoneOfItsSubjectsOwnDeletions() {
    RoomEvent message = ben.post("walrus");
    ben.act(new Action.Edit(message.id(), "walrus again"));
    ben.act(new Action.Redact(message.id()));
    ben.post("penguin");
    venue.meet(ana, ben, gateway, olga);
    olga.actIn(EventId.VENUE, new Action.Ban(ben.device.user()));
    venue.meet(gateway, olga);

    pass(24, gateway);

    assertThat(has(gateway, "walrus")).isFalse();
    assertThat(has(gateway, "penguin")).isTrue();
    assertThat(gateway.replica().history().erasures().isDeleted(message.id())).isTrue();
  }

  @Test
  void onlyTheEndEmptiesAStoreAndEmptyNodesPassItOn() {
    ana.post("walrus");
    venue.meet(ana, ben, gateway);
    pass(24 * 365, ana, ben, gateway);
    assertThat(has(gateway, "walrus")).isTrue();

    Event end = venue.end();
    gateway.publish(end);
    venue.pass(60_000);
    Set<Peer> hall = venue.air.hall(gateway, ana);
    venue.pass(120_000);
    hall.clear();
    venue.air.hall(ana, ben);
    venue.pass(120_000);

    for (Peer each : List.of(ana, ben, gateway))
      assertThat(each.held()).containsExactlyInAnyOrder(end.id(), each.device.enrolment().id());
    assertThat(ana.ask(new Action.Rename("Late"), null).refusal())
        .isEqualTo(Refused.Reason.RESTRICTED);
  }

  /** All are switched off meanwhile, and these are started again. */
  private void pass(long hours, Peer... peers) {
    List.of(ana, ben, gateway, olga).forEach(Peer::switchOff);
    venue.pass(hours * HOUR);
    for (Peer each : peers) each.restart();
    venue.pass(10_000);
  }

  private static void strip(Peer relay, Event... events) {
    for (Event each : events) relay.disk.events().replace(each.stub());
    relay.disk.commit();
  }

  private static boolean has(Peer peer, String words) {
    List<Event> events = new ArrayList<>();
    peer.disk.events().forEachEvent(events::add);
    return events.stream().anyMatch(each -> new String(each.bytes(), ISO_8859_1).contains(words));
  }
}
