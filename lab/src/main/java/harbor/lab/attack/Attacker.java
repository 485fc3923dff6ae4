package harbor.lab.attack;

import harbor.lab.air.LinkStack;
import harbor.lab.air.Receiver;
import harbor.lab.air.Station;
import harbor.lab.record.Line;
import harbor.lab.scenario.Step;
import harbor.lab.setup.Setup;
import harbor.lab.time.Agenda;
import harbor.lab.time.Micros;
import harbor.room.event.Event;
import harbor.room.identity.DeviceId;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Fragments;
import harbor.sync.frame.Item;
import harbor.sync.link.Link;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A node that turns hostile. Until then it only takes note of what its honest software sends and
 * hears. From then on it has the radios to itself, with its own keys and no others. It needs only a
 * station and an agenda, so it is the same in every mode of the lab.
 */
public final class Attacker implements Receiver {
  private static final long RETRY_MICROS = 100 * Micros.MILLISECOND;

  private final Station station;
  private final Consumer<Line> lines;
  private final boolean dials;
  private final Means means;
  private final Fragments fragments = new Fragments();
  private final Transmitter transmitter;
  private final FalseKeeper falseKeeper;
  private boolean hostile;

  /**
   * @param dials whether it may call the home server, which it cannot where that is a real process
   */
  public Attacker(
      String node,
      Setup setup,
      Station station,
      Agenda agenda,
      Random random,
      boolean dials,
      Consumer<Line> lines) {
    this.station = station;
    this.lines = lines;
    this.dials = dials;
    this.transmitter = new Transmitter(setup.cast().venue());
    Hearsay hearsay = new Hearsay(setup.events());
    this.means = new Means(node, setup, agenda, hearsay, transmitter, new HashMap<>(), random);
    this.falseKeeper = new FalseKeeper(means);
    station.tap(hearsay::note);
  }

  /** Only once the honest software is off. Attacks may overlap. */
  public void launch(Step.Attack attack) {
    if (!hostile) takeOver();
    IntConsumer strike = strikeFor(attack);
    for (int i = 0; i < attack.count(); i++) {
      int number = i;
      long delayMicros = Micros.ofSeconds(attack.seconds() * number / attack.count());
      means.agenda().after(delayMicros, () -> onceHeard(attack, () -> strike.accept(number)));
    }
  }

  private IntConsumer strikeFor(Step.Attack attack) {
    Noise noise = new Noise(means);
    Liar liar = new Liar(means);
    Impostor impostor = new Impostor(means);
    Signpost signpost = new Signpost(means);
    Smuggler smuggler = new Smuggler(means);
    BeaconForger forger = new BeaconForger(means);
    return switch (attack.kind()) {
      case FORGE -> new Author(attack, means)::forge;
      case BACKDATE, FLOOD, NEW_KEY -> new Author(attack, means)::post;
      case FORK -> new Author(attack, means)::fork;
      case PHANTOM -> new Author(attack, means)::phantom;
      case DANGLE -> new Author(attack, means)::dangle;
      case BACKDATE_BAN -> new Author(attack, means)::ban;
      case REPLAY -> number -> noise.replay();
      case GARBAGE -> noise::garbage;
      case POISON -> noise::poison;
      case SMEAR -> noise::smear;
      case SPLICE -> noise::splice;
      case MORE -> noise::more;
      case BABBLE -> number -> noise.babble();
      case LIE -> liar::lie;
      case HAVE -> liar::have;
      case SUMMARY -> liar::summary;
      case LISTING -> liar::listing;
      case SKETCH -> liar::sketch;
      case ROOM_SKETCH -> liar::roomSketch;
      case ROOM_WANT -> number -> liar.roomWant();
      case HIDE -> liar::hide;
      case USURP -> liar::usurp;
      case TAINT -> smuggler::taint;
      case PARCEL -> smuggler::parcel;
      case SHORTAGE -> number -> smuggler.shortage();
      case ENCORE -> number -> smuggler.encore();
      case WANT -> liar::want;
      case ASK -> liar::ask;
      case ORPHAN -> liar::orphan;
      case PULSE -> number -> impostor.pulse();
      case PESTER -> liar::pester;
      case HUB -> number -> impostor.hub();
      case BRIDGE -> number -> impostor.bridge();
      case LURE -> signpost::lure;
      case UNSEAT -> signpost::unseat;
      case FLAP -> signpost::flap;
      case GAPS -> signpost::gaps;
      case ROUND_TRIP -> number -> impostor.roundTrip(2 * number < attack.count());
      case PONG -> number -> impostor.pong();
      case BACKLOG -> number -> impostor.backlog();
      case CROWD -> number -> impostor.crowd();
      case RECEIPT -> number -> impostor.receipt();
      case DEPOSE -> number -> forger.depose();
      case MISCOUNT -> forger::miscount;
      case UNITE -> number -> forger.unite();
      case DISOWN -> number -> forger.disown();
      case HAUNT -> number -> forger.haunt();
      case OUTRANK -> number -> forger.outrank();
      case PLEAD -> forger::plead;
      case SCRAMBLE -> number -> forger.scramble();
      case WELL -> signpost::well;
      case GREED -> signpost::greed;
      case RECALLED -> liar::recalled;
      case ASLEEP -> liar::asleep;
      case TOUR -> liar::tour;
      case DENY -> number -> falseKeeper.deny(number, attack.at() + attack.seconds());
      case BOAST -> number -> falseKeeper.boast(number, attack.at() + attack.seconds());
      case SINKHOLE -> number -> falseKeeper.sinkhole(attack.at() + attack.seconds());
      case COUNTERFEIT -> falseKeeper::counterfeit;
    };
  }

  private void takeOver() {
    hostile = true;
    station.tap(frame -> {});
    // On Wi-Fi it must run discovery like anyone else, or nobody would listen.
    for (Link link : new LinkStack(station, means.device(), this, means.random(), false).links()) {
      if (link.mode() == Link.Mode.BROADCAST && carriesBroadcasts(link.medium()))
        transmitter.open(link, Link.EVERYONE);
    }
  }

  private boolean carriesBroadcasts(Link.Medium medium) {
    return station.links().stream()
        .anyMatch(it -> it.medium() == medium && it.mode() == Link.Mode.BROADCAST);
  }

  /** A strike waits for a link, and counts only if it went on the air. */
  private void onceHeard(Step.Attack attack, Runnable strike) {
    for (Link link : station.links()) if (dials && !transmitter.hasPeerOn(link)) link.dial();
    long bytesBefore = transmitter.bytesSent();
    if (transmitter.reachesAnyone()) strike.run();
    int bytes = (int) (transmitter.bytesSent() - bytesBefore);
    if (bytes == 0) means.agenda().after(RETRY_MICROS, () -> onceHeard(attack, strike));
    else lines.accept(new Line.Attacked(now(), means.node(), attack.id(), 1, bytes));
  }

  /** It wants its own events to spread, so it gives those to whoever asks it, and nothing else. */
  @Override
  public void heard(Link link, long peer, byte[] bytes) {
    byte[] frame = fragments.reassemble(bytes);
    if (frame == null) return;
    means.hearsay().note(frame);
    DeviceId self = means.device().id();
    for (Item item : Hearsay.itemsOf(frame)) {
      if (item instanceof Item.Query query) answer(query, link, peer);
      if (!(item instanceof Item.Addressed request)) continue;
      if (request.to() == null ? link.mode() == Link.Mode.BROADCAST : !self.equals(request.to()))
        continue;
      Set<Integer> hints = new LinkedHashSet<>();
      if (item instanceof Item.Get get) hints.addAll(get.hints());
      if (item instanceof Item.Want want) {
        hints.addAll(want.hints());
        want.pieces().forEach(piece -> hints.add(piece.hint()));
      }
      for (int hint : hints) {
        Event event = means.made().get(hint);
        if (event != null) transmitter.say(self, event);
      }
    }
  }

  private void answer(Item.Query query, Link link, long peer) {
    Answer lie = falseKeeper.answerTo(query.question());
    if (lie == null) return;
    Item reply = new Item.Reply(null, query.tag(), 0, 1, lie.encode());
    long to = link.mode() == Link.Mode.BROADCAST ? Link.EVERYONE : peer;
    transmitter.sayTo(link, to, means.device().id(), reply);
  }

  @Override
  public void peerCame(Link link, long peer) {
    transmitter.open(link, peer);
  }

  @Override
  public void peerLeft(Link link, long peer) {
    transmitter.close(link, peer);
  }

  private double now() {
    return means.agenda().nowSeconds();
  }
}
