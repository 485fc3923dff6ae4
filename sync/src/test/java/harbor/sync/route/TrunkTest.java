package harbor.sync.route;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.identity.SigningKey;
import harbor.sync.Rig;
import harbor.sync.Samples;
import harbor.sync.Tap;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import harbor.sync.route.BeatRequest.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node of a trunk at a time. The test plays its neighbours. */
class TrunkTest {
  private static final Beat.Digest EMPTY = new Beat.Digest(0, 0);

  private final Tap radio = new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true);
  private final Tap stream = new Tap(Link.Medium.INTERNET, Link.Mode.UNICAST, 4_000);
  private int answered;
  private int ponged;

  @Test
  void aPhonePassesARequestUpAndItsBeatBackAndCountsBoth() {
    Rig phone = onlinePhone();

    phone.hear(radio, Samples.BEN, request(Samples.GATEWAY, 7));
    phone.hear(stream, Samples.HOME, beat(Samples.HOME, 7, EMPTY));
    phone.pass(100);

    assertThat(requestsOn(stream)).extracting(BeatRequest::serial).containsExactly(7L);
    assertThat(signedOn(radio, Beat.KIND)).hasSize(1);
    assertThat(phone.sync.mobileData().spentBytes()).isBetween(300L, 400L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPhoneCountsTheTrunksTalkOnlyIfItCrosses(boolean hasHomeNamedIt) {
    Rig phone = onlinePhone();
    phone.hear(radio, Samples.BEN, request(Samples.GATEWAY, 7));
    phone.pass(100);
    long before = phone.sync.mobileData().spentBytes();
    Event talk = Samples.numbered(1);

    if (hasHomeNamedIt)
      phone.hear(stream, Samples.HOME, new Item.Have(Item.Tone.LIVE, List.of(talk.id().hint())));
    for (Item slice : Item.Slice.cut(talk, 200, false, false, 0))
      phone.hear(radio, Samples.BEN, slice);
    phone.pass(500);

    assertThat(stream.sent(Item.Slice.class).isEmpty()).isEqualTo(hasHomeNamedIt);
    assertThat(phone.sync.mobileData().spentBytes() == before).isEqualTo(hasHomeNamedIt);
  }

  @Test
  void nobodyButAGatewayOpensATrunkAndNoRequestIsTakenTwice() {
    Rig phone = onlinePhone();
    Device forger =
        new Device(
            Samples.GATEWAY.venue(),
            Samples.GATEWAY.enrolment(),
            SigningKey.generate(new Random(9)));

    for (Item each :
        List.of(
            request(Samples.BEN, 1),
            request(forger, 2),
            request(Samples.GATEWAY, 4),
            request(Samples.GATEWAY, 4),
            request(Samples.GATEWAY, 3))) phone.hear(radio, Samples.BEN, each);
    phone.pass(100);

    assertThat(requestsOn(stream)).extracting(BeatRequest::serial).containsExactly(4L);
  }

  @Test
  void aPhoneAtItsCapOffersNoRouteAndCarriesNoTrunk() {
    Rig phone = onlinePhone();
    phone.hear(radio, Samples.BEN, advert(new Advert(Samples.GATEWAY.id(), 1)));
    phone.pass(1_000);
    assertThat(lastAdvert().leadsHome()).isTrue();

    phone.sync.mobileData().setCapBytes(0);
    phone.pass(1_000);
    phone.hear(radio, Samples.BEN, request(Samples.GATEWAY, 1));
    phone.pass(100);

    assertThat(lastAdvert().leadsHome()).isFalse();
    assertThat(requestsOn(stream)).isEmpty();
  }

  @Test
  void theHomeServerSignsWhatItHoldsUpToTheClock() {
    List<Event> held = List.of(Samples.message(10, "early"), Samples.message(2_000, "late"));
    Rig home = new Rig(Samples.HOME, held);
    home.attach(stream);

    home.hear(stream, Samples.ANA, request(Samples.GATEWAY, 7));
    home.pass(100);

    Signed signed = signedOn(stream, Beat.KIND).get(0);
    assertThat(signed.isSignedBy(Samples.HOME.enrolment(), Samples.HOME.venue())).isTrue();
    assertThat(Beat.read(signed.content()).digest().count()).isOne();
  }

  @Test
  void aGatewayKeepsAWayWhoseBeatsAgreeWithItsStore() {
    assertThat(verdictsOver(60, asked -> beat(Samples.HOME, asked.serial(), EMPTY)))
        .containsOnly(Verdict.NONE, Verdict.CARRIES);
  }

  @Test
  void aGatewayBlamesASilentWayWithinSeconds() {
    assertThat(verdictsOver(8, asked -> null)).contains(Verdict.SILENT);
  }

  @Test
  void aBeatThatAPhoneHasSignedIsNone() {
    assertThat(verdictsOver(8, asked -> beat(Samples.BEN, asked.serial(), EMPTY)))
        .contains(Verdict.SILENT)
        .doesNotContain(Verdict.CARRIES);
  }

  @Test
  void aBeatThatIsReplayedIsNone() {
    Item first = beat(Samples.HOME, 1, EMPTY);

    assertThat(verdictsOver(20, asked -> first)).contains(Verdict.SILENT);
  }

  @Test
  void aGatewayBlamesAWayThatPassesBeatsAndNoEvents() {
    Beat.Digest fuller = new Beat.Digest(3, 99);

    assertThat(verdictsOver(20, asked -> beat(Samples.HOME, asked.serial(), fuller)))
        .contains(Verdict.WITHHOLDS)
        .doesNotContain(Verdict.CARRIES);
  }

  @Test
  void aSweepOnAWayThatHasFailedDoesNotHoldUpTheNext() {
    Rig gateway = new Rig(Samples.GATEWAY, List.of());
    Tap other = new Tap(Link.Medium.BLUETOOTH, Link.Mode.UNICAST, 244, true);
    gateway.attach(radio);
    gateway.attach(other);
    gateway.hear(
        radio,
        Samples.BEN,
        new Item.Summary(0, List.of(), null, new Item.Appetite(0, false, true)));
    gateway.pass(4_000);
    gateway.hear(radio, Samples.BEN, advert(Advert.home(2)));
    gateway.hear(other, Samples.CY, advert(Advert.home(3)));

    gateway.pass(10_000);

    assertThat(other.storeQueries()).anyMatch(Item.Query::isOfAServersStore);
  }

  @Test
  void noDamagedItemIsPassedOn() {
    Rig phone = onlinePhone();
    Random random = new Random(1);
    for (int i = 0; i < 2_000; i++) {
      byte[] body = request(Samples.GATEWAY, i).body();
      body[1 + random.nextInt(body.length - 1)] ^= (byte) (1 + random.nextInt(255));
      byte[] cut = Arrays.copyOf(body, body.length + random.nextInt(9) - 4);
      int kind = random.nextBoolean() ? Beat.KIND : BeatRequest.KIND;
      phone.hear(radio, Samples.BEN, new Item.Extension(kind, i % 2 == 0 ? body : cut));
      phone.pass(1);
    }

    assertThat(requestsOn(stream)).isEmpty();
  }

  private Rig onlinePhone() {
    Rig phone = new Rig(Samples.ANA, List.of());
    phone.attach(radio);
    phone.attach(stream);
    phone.hear(stream, Samples.HOME);
    phone.pass(100);
    return phone;
  }

  /** Of a gateway whose one neighbour claims a stream, from when it has chosen that one. */
  private List<Verdict> verdictsOver(int seconds, Function<BeatRequest, @Nullable Item> answer) {
    Rig gateway = new Rig(Samples.GATEWAY, List.of());
    gateway.attach(radio);
    gateway.hear(
        radio,
        Samples.BEN,
        new Item.Summary(0, List.of(), null, new Item.Appetite(0, false, true)));
    gateway.pass(4_000);
    gateway.hear(radio, Samples.BEN, advert(Advert.home(2)));
    for (int step = 0; step < 10 * seconds; step++) {
      gateway.pass(100);
      for (List<Item.Ping> all = radio.sent(Item.Ping.class); ponged < all.size(); ponged++)
        gateway.hear(radio, Samples.BEN, new Item.Pong(null, all.get(ponged).serial()));
      for (List<BeatRequest> all = requestsOn(radio); answered < all.size(); answered++) {
        Item reply = answer.apply(all.get(answered));
        if (reply != null) gateway.hear(radio, Samples.BEN, reply);
      }
    }
    return requestsOn(radio).stream().map(BeatRequest::verdict).toList();
  }

  private Advert lastAdvert() {
    List<Item.Extension> told =
        radio.sent(Item.Extension.class).stream()
            .filter(it -> it.kind() == ServerRoute.KIND)
            .toList();
    return Objects.requireNonNull(Advert.decode(told.get(told.size() - 1).body()));
  }

  private static Item advert(Advert advert) {
    return new Item.Extension(ServerRoute.KIND, advert.encode());
  }

  private static Item.Extension request(Device signer, long serial) {
    byte[] content = new BeatRequest(serial, Verdict.NONE, 6, 1_000).encode();
    return new Signed.Hop(null, new Signed(BeatRequest.KIND, signer, content)).encode();
  }

  private static Item beat(Device signer, long serial, Beat.Digest digest) {
    byte[] content = new Beat(Samples.GATEWAY.id(), serial, true, digest).encode();
    return new Signed.Hop(null, new Signed(Beat.KIND, signer, content)).encode();
  }

  private static List<BeatRequest> requestsOn(Tap tap) {
    return signedOn(tap, BeatRequest.KIND).stream()
        .map(it -> BeatRequest.read(it.content()))
        .toList();
  }

  private static List<Signed> signedOn(Tap tap, int kind) {
    return tap.sent(Item.Extension.class).stream()
        .filter(each -> each.kind() == kind)
        .map(each -> Signed.Hop.decode(each).signed())
        .toList();
  }
}
