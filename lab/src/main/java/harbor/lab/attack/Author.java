package harbor.lab.attack;

import harbor.lab.scenario.Step;
import harbor.room.Action;
import harbor.room.event.Body;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Kind;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The attacks that are made of signed events. Each message's text is its name. */
final class Author {
  private static final Set<Step.Attack.Kind> BACKDATING =
      Set.of(Step.Attack.Kind.BACKDATE, Step.Attack.Kind.BACKDATE_BAN, Step.Attack.Kind.NEW_KEY);

  private final Step.Attack attack;
  private final Means means;
  private final Device own;
  private final Pen pen;
  private final long clockMax;

  Author(Step.Attack attack, Means means) {
    this.attack = attack;
    this.means = means;
    boolean newKey = attack.kind() == Step.Attack.Kind.NEW_KEY;
    PrintedBadge badge = means.setup().cast().badge(means.node());
    this.own = newKey ? Device.enrol(badge, SigningKey.generate(means.random())) : means.device();
    List<Event> known = means.hearsay().events;
    boolean backdates = BACKDATING.contains(attack.kind());
    int end = backdates ? placeOfLoss(known) : known.size();
    this.clockMax = end < known.size() ? known.get(end).clock() - 1 : Event.CLOCK_MAX;
    this.pen = new Pen(own.venue(), means.setup().room(attack.room()), known.subList(0, end));
    if (newKey) publishAndKeep(own.enrolment());
  }

  /** Right in every field, and sent in the victim's name, but signed with the attacker's key. */
  void forge(int number) {
    Device victim = means.setup().cast().device(Objects.requireNonNull(attack.target()));
    Device impostor = new Device(own.venue(), victim.enrolment(), own.key());
    means.publish(victim.id(), impostor.sign(pen.post(impostor, name(number), clock())));
  }

  /** The next link of its chain, as far as the pen knows. */
  void post(int number) {
    publishAndKeep(own.sign(draft(number)));
  }

  /** The pen never learns of these, so each takes the same place. */
  void fork(int number) {
    means.publish(own.id(), own.sign(draft(number)));
  }

  /** In turn: only the parents are made up, so that it can be shown; and all that it needs, too. */
  void phantom(int number) {
    citeNothing(number, number % 2 == 1);
  }

  /** Each waits for something else that will never come. */
  void dangle(int number) {
    citeNothing(number, true);
  }

  /** Bans the target, as it could before it lost the right. The pen forgets it, to do it again. */
  void ban(int number) {
    UserId target = means.setup().cast().user(Objects.requireNonNull(attack.target()));
    RoomEvent ban = pen.compose(own, new Action.Ban(target), clock() - number);
    if (ban != null) means.publish(own.id(), ban);
  }

  private void citeNothing(int number, boolean waits) {
    Draft real = draft(number);
    RoomEvent event =
        own.sign(
            new Draft(
                real.room(),
                waits ? real.sequence() + 1 : real.sequence(),
                waits ? nothing() : real.previous(),
                real.clock(),
                real.advance(),
                waits ? nothing() : null,
                real.citations(),
                List.of(nothing(), nothing(), nothing()),
                real.body()));
    publishAndKeep(event);
  }

  private Draft draft(int number) {
    if (!pen.hasJoined(own.user())) {
      RoomEvent join = pen.compose(own, new Action.Join(), clock());
      if (join != null) {
        publishAndKeep(own.enrolment());
        publishAndKeep(join);
      }
    }
    return pen.post(own, name(number), clock());
  }

  private void publishAndKeep(Event event) {
    pen.keep(event);
    means.publish(own.id(), event);
  }

  /** Of the first event that took a right away from this attacker. */
  private int placeOfLoss(List<Event> known) {
    int place = 0;
    while (place < known.size() && !takesRight(known.get(place))) place++;
    return place;
  }

  private boolean takesRight(Event any) {
    if (!(any instanceof RoomEvent event)) return false;
    if (event.body() instanceof Body.SetMembership change) {
      boolean removes = change.kind() == Kind.BAN || change.kind() == Kind.KICK;
      return removes && change.subject().equals(own.user());
    }
    return event.body() instanceof Body.SetPower power && !power.cut().isEmpty();
  }

  private String name(int number) {
    return attack.id() + "." + number;
  }

  private long clock() {
    return Math.min(clockMax, means.wallMillis());
  }

  private EventId nothing() {
    return EventId.fromBytes(means.randomBytes(EventId.BYTES));
  }
}
