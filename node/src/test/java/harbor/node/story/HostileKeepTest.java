package harbor.node.story;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.graph.Placed;
import harbor.room.state.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attempts to make a server restore too much, or too little. Olga moderates, and is cut off. */
class HostileKeepTest {
  private static final int MINUTE = 60_000;

  private final Conference venue = new Conference(5);
  private final Peer gateway = venue.gateway("gateway");
  private final Peer olga = new Peer(venue, venue.organiser);
  private final Peer ana = venue.member("ana");
  private final Peer ben = venue.member("ben");

  @Test
  void aReleaseInAHallThatHasNotHeardOfADemotionRestoresNothing() {
    venue.meet(gateway, olga, ana, ben);
    demoteAna();
    ben.publish(ana.post("Held back"));
    RoomEvent next = ana.post("Hear me");
    ben.publish(next);
    gateway.publish(next);
    gateway.publish(ben.act(new Action.React(next.id(), "+")));
    venue.within(3 * MINUTE, () -> gateway.shows(next));

    heal();

    assertThat(isAccepted(next)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {90_000, 60 * MINUTE})
  void aMessageFromTheFutureInTheModeratorsHallDoesNotPutOffADemotion(int aheadMillis) {
    RoomEvent first = ana.post("First");
    venue.meet(gateway, olga, ana);
    Event before = say("Before");
    RawEvents raw = new RawEvents(venue.creation.id());
    long now = venue.wallMillis();
    RoomEvent join = raw.sign(ben.device, null, now, 0, new Body.Join(null));
    olga.publish(ben.device.enrolment());
    olga.publish(join);
    RoomEvent push = raw.sign(ben.device, join, now, now + aheadMillis, new Body.Message("Push"));
    olga.publish(push);
    venue.pass(5_000);
    demoteAna();
    venue.pass(MINUTE);
    Event after = say("After");
    venue.pass(MINUTE);

    heal();

    assertThat(olga.timeline()).containsExactly(first, before, push);
    assertThat(olga.replica().history().verdict(placed(after))).isEqualTo(Verdict.DEMOTED);
  }

  @Test
  void whoeverMakesARoomCannotSpendWhatItsMembersNeedInTheVenuesRooms() {
    EventId den =
        ben.actIn(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL)).id();
    venue.meet(gateway, olga, ana, ben);
    gateway.publish(ana.actIn(den, new Action.Join()));
    for (int i = 0; i < 256; i++)
      gateway.publish(ana.actIn(den, new Action.Post("In the den " + i, null)));
    gateway.publish(ben.actIn(den, new Action.Ban(ana.device.user())));
    gateway.publish(ben.actIn(den, new Action.Unban(ana.device.user(), "")));
    venue.pass(MINUTE);
    Event before = say("Before");
    demoteAna();

    heal();

    assertThat(olga.timeline()).containsExactly(before);
  }

  @Test
  void norWhatTheyNeedInAnotherAttendeesRoom() {
    Peer cy = venue.member("cy");
    Action create = new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL);
    EventId den = ben.actIn(EventId.VENUE, create).id();
    EventId club = cy.actIn(EventId.VENUE, create).id();
    venue.meet(gateway, ana, ben, cy);
    for (EventId room : List.of(den, club)) gateway.publish(ana.actIn(room, new Action.Join()));
    for (int i = 0; i < 256; i++)
      gateway.publish(ana.actIn(den, new Action.Post("In the den " + i, null)));
    Event before = ana.actIn(club, new Action.Post("Before", null));
    gateway.publish(before);
    venue.pass(2_000);
    gateway.publish(ben.actIn(den, new Action.Ban(ana.device.user())));
    venue.pass(2 * MINUTE);
    gateway.publish(cy.actIn(club, new Action.Ban(ana.device.user())));

    heal();

    assertThat(isAccepted(before)).isTrue();
  }

  @Test
  void aDeletionCountsThoughNotAllThatCameBeforeItFits() {
    Event regretted = ana.post("Regretted");
    venue.meet(gateway, olga, ana);
    gateway.publish(olga.act(new Action.SetJoinRule(JoinRule.INVITE)));
    for (int i = 0; i < 300; i++) say("Said " + i);
    Event deletion = ana.act(new Action.Redact(regretted.id()));
    gateway.publish(deletion);
    venue.pass(2_000);
    olga.act(new Action.Kick(ana.device.user()));

    heal();

    assertThat(olga.replica().history().erasures().isDeleted(regretted.id())).isTrue();
  }

  @Test
  void aKickedUsersDeletionCountsThoughItGivesAReason() {
    venue.meet(gateway, olga, ana);
    gateway.publish(olga.act(new Action.SetJoinRule(JoinRule.INVITE)));
    Event before = say("Before");
    venue.pass(2_000);
    olga.act(new Action.Kick(ana.device.user()));
    venue.pass(2_000);
    Event deletion = ana.act(new Action.Redact(before.id(), "Hear me"));
    gateway.publish(deletion);

    heal();

    assertThat(isAccepted(before)).isTrue();
    assertThat(olga.replica().history().erasures().isDeleted(before.id())).isTrue();
  }

  @Test
  void aBacklogThatTricklesInAfterAnUnbanIsRestoredWhole() {
    venue.meet(gateway, olga, ana);
    List<Event> said = new ArrayList<>();
    for (int i = 0; i < 60; i++) said.add(ana.post("Said " + i));
    gateway.publish(olga.act(new Action.Ban(ana.device.user())));
    gateway.publish(olga.act(new Action.Unban(ana.device.user(), "")));
    venue.pass(3 * MINUTE);

    for (Event each : said) {
      gateway.publish(each);
      venue.pass(500);
    }
    venue.pass(MINUTE);

    assertThat(gateway.timeline()).isEqualTo(said);
  }

  @Test
  void aGatewayThatHasNotHeardOfASecondDemotionGivesNoVoice() {
    venue.meet(gateway, olga, ana);
    demoteAna();
    olga.act(new Action.SetPower(PowerLevels.USUAL));
    venue.meet(gateway, olga);
    Event between = say("While she may post, by her first grant");
    venue.pass(MINUTE);
    demoteAna();
    venue.pass(MINUTE);
    Event after = say("After the second demotion, by her first grant");
    venue.within(MINUTE, () -> gateway.shows(after));

    heal();

    assertThat(olga.timeline()).containsExactly(between);
    assertThat(gateway.timeline()).containsExactly(between);
  }

  @Test
  void talkStaysThoughItsHallHadMissedASecondMuteThatWasLiftedToo() {
    venue.meet(gateway, olga, ana);
    demoteAna();
    olga.act(new Action.SetPower(PowerLevels.USUAL));
    venue.meet(gateway, olga);
    demoteAna();
    olga.act(new Action.SetPower(PowerLevels.USUAL));
    venue.pass(MINUTE);
    Event said = say("By her first grant");
    venue.within(MINUTE, () -> gateway.shows(said));

    heal();

    assertThat(olga.timeline()).containsExactly(said);
  }

  @Test
  void anUnbanBringsBackMoreThanAnAccountAllows() {
    venue.meet(gateway, olga, ana);
    List<Event> said = new ArrayList<>();
    for (int i = 0; i < 300; i++) said.add(ana.post("Said " + i));
    venue.pass(2_000);
    gateway.publish(olga.act(new Action.Ban(ana.device.user())));
    said.forEach(gateway::publish);

    gateway.publish(olga.act(new Action.Unban(ana.device.user(), "")));
    venue.pass(MINUTE);

    assertThat(said).allMatch(gateway::shows);
  }

  @Test
  void talkThatWaitedOnAGatewayForItsLinkCameInTimeAndSoDidThatLink() {
    venue.meet(gateway, olga, ana);
    Event delayed = ana.post("Delayed");
    Event waiting = say("Waits for it");
    venue.pass(1_000);
    gateway.restart();
    demoteAna();
    venue.pass(5_000);
    say("After");
    gateway.publish(delayed);

    heal();

    assertThat(olga.timeline()).containsExactly(delayed, waiting);
  }

  private Event say(String text) {
    Event said = ana.post(text);
    gateway.publish(said);
    venue.pass(20);
    return said;
  }

  private void demoteAna() {
    venue.pass(2_000);
    olga.act(new Action.SetPower(PowerLevels.USUAL.with(ana.device.user(), -1)));
  }

  private void heal() {
    venue.meet(gateway, olga);
    venue.pass(2 * MINUTE);
    venue.meet(gateway, olga);
  }

  private boolean isAccepted(Event event) {
    return olga.replica().history().verdict(placed(event)).isAccepted();
  }

  private Placed placed(Event event) {
    return requireNonNull(olga.replica().history().placed(event.id()));
  }
}
