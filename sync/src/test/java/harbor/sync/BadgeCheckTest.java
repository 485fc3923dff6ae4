package harbor.sync;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.UserId;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone's one peer on Wi-Fi goes by a true host's name, and brings no events. */
class BadgeCheckTest {
  private final Event own = Samples.numbered(0);
  private final List<Event> held = List.of(own);
  private final Rig phone = new Rig(Samples.ANA, held);
  private final Rig gateway = new Rig(Samples.HOME, held);
  private final Tap atGateway = gateway.attach(Link.Medium.WIFI, Link.Mode.UNICAST, 1_200);
  private final Wifi wifi = new Wifi();

  @BeforeEach
  void meet() {
    phone.sync.share(new Time());
    gateway.sync.share(new Time());
    phone.sync.attach(wifi);
    phone.sync.peerCame(wifi, Rig.PEER);
  }

  @Test
  void aTrueGatewayInASilentVenueIsAskedEveryFewMinutesAndPasses() {
    pass(170, vote -> vote);
    assertThat(wifi.challenges).isZero();

    pass(830, vote -> vote);
    assertThat(wifi.challenges).isBetween(5, 10);
    assertThat(wifi.verdicts).hasSize(5).containsOnly(true);
  }

  @Test
  void aPhoneThatOnlyReadsFindsOutAStrangerAndTakesTheTrueGatewayBack() {
    pass(
        240,
        vote -> new Item.Vote(null, vote.nonce(), vote.millis(), vote.standing(), vote.seal() ^ 1));
    assertThat(wifi.verdicts).containsExactly(false);

    pass(60, vote -> vote);
    assertThat(wifi.verdicts).containsExactly(false, true);
  }

  @Test
  void anOverheardAnswerDoesNotPassALaterChallenge() {
    pass(200, vote -> vote);
    Item.Vote old = atGateway.sent(Item.Vote.class).get(0);

    pass(220, vote -> new Item.Vote(null, vote.nonce(), old.millis(), old.standing(), old.seal()));

    assertThat(wifi.verdicts).containsExactly(true, false);
  }

  @Test
  void aPeerThatPassesButGetsAMessageNoReceiptIsGivenUpAllTheSame() {
    phone.sync.seekCustody(own.id());

    pass(130, vote -> vote);
    assertThat(wifi.verdicts).startsWith(true).endsWith(false);

    pass(600, vote -> vote);
    assertThat(wifi.verdicts).endsWith(false).containsOnlyOnce(false);
  }

  @Test
  void theLinkIsToldOnlyWhileAReceiptFailsToCome() {
    pass(60, vote -> vote);
    assertThat(wifi.overdue).isZero();

    phone.sync.seekCustody(own.id());
    pass(60, vote -> vote);
    assertThat(wifi.overdue).isGreaterThan(2);
  }

  @Test
  @ExpectedToFail(
      value = "To a phone that only reads, a hostile gateway looks just like a silent venue",
      withExceptions = AssertionError.class)
  void aPhoneThatOnlyReadsLooksBeyondAPeerThatPassesAndBringsNothingForAnHour() {
    pass(3_600, vote -> vote);

    assertThat(wifi.verdicts).contains(false);
  }

  /** Challenges reach the true gateway, and its answers are tampered with on their way back. */
  private void pass(int seconds, UnaryOperator<Item.Vote> tamper) {
    for (int second = 0; second < seconds; second++) {
      phone.pass(1_000);
      int answered = atGateway.sent(Item.Vote.class).size();
      for (Item query : wifi.queries) gateway.hear(atGateway, Samples.ANA, query);
      wifi.queries.clear();
      gateway.pass(1_000);
      atGateway.sent(Item.Vote.class).stream().skip(answered).map(tamper).forEach(this::hear);
      hear(new Item.Ping(null, second));
    }
  }

  private void hear(Item item) {
    Device name = Samples.HOME;
    Frame frame = new Frame(Frame.tagOf(name.venue()), name.id(), false, List.of(item));
    phone.sync.heard(wifi, Rig.PEER, frame.encode());
  }

  private static final class Wifi implements Link {
    final List<Item> queries = new ArrayList<>();
    final List<Boolean> verdicts = new ArrayList<>();
    int challenges;
    int overdue;

    @Override
    public Medium medium() {
      return Medium.WIFI;
    }

    @Override
    public Mode mode() {
      return Mode.UNICAST;
    }

    @Override
    public int mtu() {
      return 1_200;
    }

    @Override
    public void send(long peer, byte[] frame) {
      for (Item item : Frame.decode(frame).items()) {
        if (!(item instanceof Item.VoteQuery)) continue;
        queries.add(item);
        challenges++;
      }
    }

    @Override
    public void receiptIsOverdue() {
      overdue++;
    }

    @Override
    public void setProved(long peer, boolean proved) {
      verdicts.add(proved);
    }
  }

  /** It is confirmed, so that no question is about the time. */
  private static final class Time implements TimeExchange.Source {
    @Override
    public long nowMillis() {
      return 1_000_000;
    }

    @Override
    public long voteMillis() {
      return nowMillis();
    }

    @Override
    public boolean isConfirmed() {
      return true;
    }

    @Override
    public boolean differsFromWallClock() {
      return false;
    }

    @Override
    public boolean needsVotes() {
      return false;
    }

    @Override
    public boolean hasVoteOf(UserId user) {
      return false;
    }

    @Override
    public void told(long millis, long roundTripMillis, boolean byHome) {}

    @Override
    public void voted(UserId user, long millis, long roundTripMillis, Weight weight) {}
  }
}
