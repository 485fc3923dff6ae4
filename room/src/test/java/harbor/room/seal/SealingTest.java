package harbor.room.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Body;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.Kind;
import harbor.room.event.Notary;
import harbor.room.event.PowerLevels;
import harbor.room.event.Revocation;
import harbor.room.event.Right;
import harbor.room.event.RoomEvent;
import harbor.room.graph.EventStore;
import harbor.room.graph.Relation;
import harbor.room.identity.EncryptionKey;
import harbor.room.state.Membership;
import harbor.room.window.Page;
import harbor.room.window.PageQuery;
import harbor.room.wire.WireReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SealingTest {
  private final Hall.Conference conference = new Hall.Conference(1);
  private final Device ana = conference.attendee();
  private final Device ben = conference.attendee();
  private final Device eve = conference.attendee();
  private final Hall hall = new Hall(conference);

  @BeforeEach
  void found() throws Refused {
    hall.found(ana, ben, eve);
  }

  @Test
  void membersShareOneEpochEvenAcrossARestart() throws Refused {
    RoomEvent first = hall.post(ana, "one");
    hall.restart();
    RoomEvent second = hall.post(ben, "two");
    RoomEvent edit = hall.act(ana, new Action.Edit(first.id(), "uno"));
    RoomEvent reaction = hall.act(eve, new Action.React(first.id(), "👍"));

    assertThat(hall.shares()).hasSize(1);
    for (Device each : List.of(ana, ben, eve)) {
      assertThat(List.of(first, second, edit, reaction))
          .extracting(post -> hall.read(each, post))
          .containsExactly("one", "two", "uno", "👍");
    }
    assertThat(hall.read(conference.attendee(), first)).isEqualTo("NO_KEY");
  }

  @Test
  void aSealedMessageCostsAtMostFortyBytesMore() throws Refused {
    Hall plain = new Hall(conference);
    plain.roomId = plain.act(ana, new Action.Create(JoinRule.INVITE, PowerLevels.USUAL)).id();
    for (Hall each : List.of(hall, plain, hall, plain)) each.post(ana, "before");

    for (String text : List.of("", "See you at eight", "x".repeat(Body.TEXT_BYTES_MAX))) {
      RoomEvent sealed = hall.post(ana, text);
      assertThat(sealed.bytes().length - plain.post(ana, text).bytes().length).isEqualTo(39);
      assertThat(hall.read(ben, sealed)).isEqualTo(text);
    }
  }

  @Test
  void aDeviceThatEnrolledNoEncryptionKeyReadsAndWrites() throws Refused {
    Device hosted = conference.newDeviceOf(ben.user(), null);

    assertThat(hall.read(ana, hall.post(hosted, "there"))).isEqualTo("there");
    assertThat(hall.read(hosted, hall.post(ana, "back"))).isEqualTo("back");
  }

  @Test
  void aKeyOfSmallOrderStopsNobodyElse() throws Refused {
    Device bad =
        conference.newDeviceOf(eve.user(), EncryptionKey.read(new WireReader(new byte[32])));
    hall.add(bad.enrolment());

    RoomEvent post = hall.post(ana, "still");

    assertThat(hall.read(ben, post)).isEqualTo("still");
    assertThat(hall.read(bad, post)).isEqualTo("DAMAGED");
  }

  @Test
  void anInviteeWhoseDeviceWasUnknownIsGrantedTheKeyAndACopyOfTheBadgeIsNot() throws Refused {
    RoomEvent before = hall.post(ana, "before");
    Device cleo = conference.attendee();
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent welcome = hall.post(ana, "welcome");
    hall.add(cleo.enrolment());
    assertThat(hall.grant(ben)).isZero();
    hall.act(cleo, new Action.Join());
    assertThat(hall.read(cleo, welcome)).isEqualTo("KEY_AWAITED");

    assertThat(hall.grant(ben)).isOne();

    assertThat(hall.read(cleo, welcome)).isEqualTo("welcome");
    assertThat(hall.read(cleo, before)).isEqualTo("NO_KEY");
    assertThat(hall.grant(eve)).isZero();
    hall.grant(ana);
    Device thief = conference.newDeviceOf(cleo.user());
    hall.act(thief, new Action.Join());
    for (Device each : List.of(ana, ben, eve, cleo)) assertThat(hall.grant(each)).isZero();
    assertThat(hall.read(thief, welcome)).isEqualTo("NO_KEY");
  }

  @Test
  void aMemberWhomTheWriterHadNotHeardOfIsGrantedTheKey() throws Refused {
    Hall far = hall.split();
    Device cleo = conference.attendee();
    hall.act(ana, new Action.Invite(cleo.user()));
    RoomEvent post = far.post(ben, "to all");
    hall.act(cleo, new Action.Join());
    hall.hear(far);

    assertThat(hall.grant(ben)).isOne();

    assertThat(hall.read(cleo, post)).isEqualTo("to all");
    assertThat(hall.grant(ben)).isZero();
  }

  @Test
  void anEpochThatWasGrantedIsNotUsedAgainOnceThatInvitationHasFallen() throws Refused {
    PowerLevels strict = PowerLevels.USUAL.requiring(Right.INVITE, 50);
    hall.act(ana, new Action.SetPower(strict.with(ben.user(), 50)));
    Hall bens = hall.split();
    Hall anas = hall.split();
    Device cleo = conference.attendee();
    bens.act(ben, new Action.Invite(cleo.user()));
    hall.post(eve, "first");
    bens.act(cleo, new Action.Join());
    hall.hear(bens);
    assertThat(hall.grant(eve)).isOne();
    anas.act(ana, new Action.SetPower(strict));
    hall.hear(anas);

    assertThat(hall.read(cleo, hall.post(eve, "without Cleo"))).isEqualTo("NO_KEY");
  }

  @Test
  void aBackdatedInvitationByALeaverOrANewcomerEarnsNoOldKey() throws Refused {
    Hall past = hall.split();
    hall.act(eve, new Action.Leave());
    conference.nowMillis += 60_000;
    RoomEvent secret = hall.post(ana, "secret");
    Device newcomer = conference.attendee();
    EventId invitation = hall.act(ana, new Action.Invite(newcomer.user())).id();
    hall.add(newcomer.enrolment());
    List<Device> accomplices = List.of(conference.attendee(), conference.attendee());
    conference.nowMillis -= 60_000;
    past.act(eve, new Action.Invite(accomplices.get(0).user()));
    EventId join = hall.forge(newcomer, invitation, new Body.Join(null)).id();
    hall.forge(
        newcomer,
        join,
        new Body.SetMembership(Kind.INVITE, accomplices.get(1).user(), null, Cut.KEEPS_NOTHING));
    hall.hear(past);
    for (Device each : accomplices) hall.act(each, new Action.Join());

    assertThat(hall.grant(ana)).isZero();
    for (Device each : accomplices) assertThat(hall.read(each, secret)).isEqualTo("NO_KEY");
  }

  @Test
  void theNewestPageHasItsKeysAndEveryoneToSealTo() throws Refused {
    Device quiet = conference.newDeviceOf(eve.user());
    Device lost = conference.newDeviceOf(eve.user());
    hall.add(quiet.enrolment());
    hall.add(lost.enrolment());
    hall.add(
        Revocation.ofDevice(
            conference.organiser, lost.id(), Revocation.Reason.LOST, Cut.KEEPS_NOTHING, 0));
    for (int i = 0; i < 100; i++) hall.post(ana, "old");
    RoomEvent newest = hall.post(ana, "newest");
    Page page = Objects.requireNonNull(hall.history.page(PageQuery.newest(hall.roomId, 5)));

    Hall phone = new Hall(conference);
    phone.roomId = hall.roomId;
    page.events().forEach(phone::add);
    phone.history.moveWindow(hall.roomId, page.end().start());
    phone.history.settle();

    assertThat(page.events()).hasSizeLessThan(30);
    assertThat(phone.read(ben, newest)).isEqualTo("newest");
    assertThat(phone.audience()).isEqualTo(hall.audience());
  }

  @Test
  void aGrantOfRubbishDoesNotStopTheWritersOwn() throws Refused {
    Device cleo = conference.attendee();
    hall.act(ana, new Action.Invite(cleo.user()));
    Epoch epoch = Epoch.madeBy(eve, hall.audience(), conference.nowMillis);
    hall.post(eve, "mine");
    RoomEvent welcome = hall.post(ana, "welcome");
    hall.act(cleo, new Action.Join());
    KeyShare grant = epoch.grantTo(List.of(cleo.enrolment()));
    hall.sign(eve, spoiltFor(cleo, grant).asAction(hall.roomId, hall.roomId));

    assertThat(hall.grant(ana)).isOne();

    assertThat(hall.read(cleo, welcome)).isEqualTo("welcome");
  }

  @Test
  void anEpochThatGivesOneMemberRubbishIsNotUsed() throws Refused {
    KeyShare share =
        Epoch.madeBy(eve, hall.audience(), conference.nowMillis).sharesFor(hall.audience()).get(0);
    hall.sign(eve, spoiltFor(ben, share).asAction(hall.roomId, hall.roomId));

    assertThat(hall.read(ben, hall.post(ana, "for Ben too"))).isEqualTo("for Ben too");
  }

  private static KeyShare spoiltFor(Device victim, KeyShare share) {
    share.wrapsFor(victim.id()).get(0).bytes()[40] ^= 1;
    return share;
  }

  @Test
  void anEpochFromSomeoneWhoWasRemovedIsNotUsedThoughItLeavesHerOut() throws Refused {
    Hall hers = hall.split();
    hall.act(ana, new Action.Kick(eve.user()));
    KeyShare share =
        Epoch.madeBy(eve, hall.audience(), conference.nowMillis).sharesFor(hall.audience()).get(0);
    RoomEvent bait = hers.sign(eve, share.asAction(hall.roomId, hall.roomId));
    hall.hear(hers);

    RoomEvent post = hall.post(ana, "without Eve");

    assertThat(SealedBody.shareOf(post)).isNotEqualTo(bait.id());
    assertThat(hall.read(eve, post)).isEqualTo("NO_KEY");
  }

  @Test
  void aWrapThatIsReplayedWithOtherInviteesEarnsNoGrant() throws Refused {
    hall.act(ana, new Action.Kick(eve.user()));
    RoomEvent secret = hall.post(ana, "without Eve");
    KeyShare old =
        Objects.requireNonNull(
            KeyShare.in(hall.history.related(Relation.REACTION, hall.roomId).iterator().next()));
    hall.act(ana, new Action.Invite(eve.user()));
    hall.act(eve, new Action.Join());
    KeyShare.Header header =
        new KeyShare.Header(old.header().epoch(), old.header().audience(), List.of(eve.user()));
    hall.sign(eve, new KeyShare(header, old.wraps()).asAction(hall.roomId, hall.roomId));

    KeyGrants keyGrants = Sealing.of(hall.history).keyGrants;
    assertThat(keyGrants.dueFrom(ana.id(), hall.room()))
        .isNotEmpty()
        .allMatch(due -> keyGrants.actionFor(ana, due) == null);
    assertThat(hall.read(eve, secret)).isEqualTo("NO_KEY");
  }

  @Test
  void aLeaverWhoCitesAnOldJoinGetsNoKeyUntilSheIsInvitedAgain() throws Refused {
    EventId oldJoin = Objects.requireNonNull(hall.room().member(eve.user())).since().id();
    hall.act(eve, new Action.Leave());
    hall.forge(
        eve, oldJoin, new Body.SetMembership(Kind.INVITE, eve.user(), null, Cut.KEEPS_NOTHING));
    hall.forge(eve, oldJoin, new Body.Join(null));
    assertThat(hall.room().membership(eve.user())).isEqualTo(Membership.JOINED);

    assertThat(hall.read(eve, hall.post(ana, "gone"))).isEqualTo("NO_KEY");

    hall.act(eve, new Action.Leave());
    hall.act(ben, new Action.Invite(eve.user()));
    assertThat(hall.read(eve, hall.post(ana, "back"))).isEqualTo("back");
  }

  @Test
  void aBanOfAnEpochsMakerLeavesOthersTalkReadable() throws Refused {
    Hall far = hall.split();
    hall.act(ana, new Action.Ban(eve.user()));
    far.post(eve, "withdrawn");
    RoomEvent post = far.post(ben, "stays");
    hall.hear(far);

    assertThat(hall.shares()).hasSize(1);
    assertThat(hall.read(ana, post)).isEqualTo("stays");
  }

  @Test
  void anOverdraftOfAnEpochsMakerOnlyDelaysOthersTalk() throws Refused {
    Hall far = hall.split();
    hall.post(eve, "mine");
    RoomEvent post = hall.post(ben, "stays");
    Body heavy = new Body.Setting("", "x".repeat(Body.TEXT_BYTES_MAX));
    while (!far.history.hasOverdrafts()) far.forge(eve, hall.roomId, heavy);
    far.hear(hall);
    hall.hear(far);
    assertThat(far.read(ana, post)).isEqualTo("KEY_AWAITED");

    assertThat(hall.grant(ben)).isOne();
    // The grant makes the share count again, and only then is that stored.
    far.hear(hall);
    far.hear(hall);

    assertThat(far.read(ana, post)).isEqualTo("stays");
    assertThat(hall.grant(ben)).isZero();
  }

  @Test
  void aLargeAudienceTakesSeveralSharesWhichOthersUseToo() throws Refused {
    List<Device> devices = new ArrayList<>(List.of(ana));
    for (int i = 0; i < 140; i++) devices.add(conference.newDeviceOf((i < 70 ? ben : eve).user()));
    for (Device each : devices) hall.add(each.enrolment());

    hall.post(ana, "first");
    RoomEvent post = hall.post(eve, "all");

    assertThat(hall.shares()).hasSize(2);
    for (Device each : devices) assertThat(hall.read(each, post)).isEqualTo("all");
  }

  @Test
  void anyDamageToABodyShowsAsSuch() throws Refused {
    RoomEvent post = hall.post(ana, "whole");
    for (int at = 0; at < post.rawBody().length; at++) {
      byte[] flipped = post.rawBody();
      flipped[at] ^= 1;
      for (byte[] body : List.of(flipped, Arrays.copyOf(post.rawBody(), at)))
        assertThat(hall.read(ben, hall.add(ana.signWithBody(post, body)))).isEqualTo("DAMAGED");
    }
    assertThat(hall.read(ben, hall.post(ana, "next"))).isEqualTo("next");
  }

  @Test
  void anyDamageToAShareStopsNothing() throws Refused {
    KeyShare share =
        Epoch.madeBy(eve, hall.audience(), conference.nowMillis).sharesFor(hall.audience()).get(0);
    RoomEvent blank = hall.split().sign(eve, share.asAction(hall.roomId, hall.roomId));
    for (int at = 1; at < share.toBytes().length; at++) {
      byte[] flipped = share.toBytes();
      flipped[at] ^= (byte) (1 + conference.random.nextInt(255));
      hall.add(eve.signWithBody(blank, flipped));
      hall.add(eve.signWithBody(blank, Arrays.copyOf(flipped, at)));
    }

    assertThat(hall.read(ben, hall.post(ana, "next"))).isEqualTo("next");
  }

  @Test
  void aFloodOfSharesCostsOthersFewReadsAndFewGrants() throws Refused {
    Device cleo = conference.attendee();
    hall.act(ana, new Action.Invite(cleo.user()));
    Epoch epoch = Epoch.madeBy(eve, hall.audience(), conference.nowMillis);
    RoomEvent post = hall.post(eve, "first");
    KeyShare share = epoch.sharesFor(hall.audience()).get(0);
    KeyShare grant = epoch.grantTo(List.of(ben.enrolment()));
    hall.act(cleo, new Action.Join());
    int flood = 1_000;
    for (int i = 0; i < flood; i++)
      hall.sign(eve, (i % 2 == 0 ? share : grant).asAction(hall.roomId, hall.roomId));
    int[] calls = {0};
    InvocationHandler counter =
        (proxy, method, arguments) -> {
          calls[0]++;
          return method.invoke(hall.store, arguments);
        };
    EventStore counted =
        (EventStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventStore.class}, counter);
    hall.history = new History(ana.venue(), counted, Notary.PLAIN, new History.Observer() {});

    assertThat(hall.read(ben, post)).isEqualTo("first");
    assertThat(Sealing.of(hall.history).keyGrants.dueFrom(ben.id(), hall.room()))
        .hasSizeBetween(1, KeyGrants.FAVOURS_MAX);

    assertThat(calls[0]).isLessThan(2 * flood);
  }

  @Test
  void nobodyCanPassAnothersCiphertextOffAsTheirOwn() throws Refused {
    RoomEvent post = hall.post(ana, "I agree");
    RoomEvent copy = hall.add(eve.signWithBody(hall.split().post(eve, ""), post.rawBody()));

    assertThat(hall.read(ben, copy)).isEqualTo("DAMAGED");
  }

  @Test
  void plainTextIsNeitherSignedNorShown() {
    assertThatThrownBy(() -> hall.sign(ana, new Action.Post("plain", null)))
        .hasMessageContaining("only encrypted");
    assertThat(hall.read(ben, hall.forge(ana, hall.roomId, new Body.Message("plain"))))
        .isEqualTo("DAMAGED");
  }
}
