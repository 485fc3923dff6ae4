package harbor.lab.attack;

import harbor.room.event.Body;
import harbor.room.event.Citations;
import harbor.room.event.Device;
import harbor.room.event.Draft;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.wire.WireWriter;
import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.frame.Root;
import harbor.sync.held.HeldRooms;
import harbor.sync.link.Demand;
import harbor.sync.sketch.PowerSums;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lies about what is held, and asks for answers that it does not need. It takes no badge. */
final class Liar {
  private static final int HINTS = 50;

  /** A sketch of these leaves room for what is in flight. */
  private static final int SKETCHED = 40;

  private final Means means;
  private final Random random;

  Liar(Means means) {
    this.means = means;
    this.random = means.random();
  }

  /** In turn: it names what nobody has, asks for what it has, and sends a false digest. */
  void lie(int number) {
    switch (number % 3) {
      case 0 -> have(number / 3);
      case 1 -> want(number / 3);
      default -> summary(number / 3);
    }
  }

  void have(int number) {
    Item.Tone tone = number % 2 == 0 ? Item.Tone.BULK : Item.Tone.LIVE;
    say(new Item.Have(tone, madeUpHints()));
  }

  /** In turn: one digest of everything, and a frame full of them. */
  void summary(int number) {
    List<Item.Digest> digests = new ArrayList<>();
    for (long i = 0; i < 18; i++) {
      Range range = number % 2 == 0 ? Range.ALL : new Range(100 * i, 100 * i + 99);
      digests.add(new Item.Digest(range, 10_000, random.nextLong()));
    }
    say(new Item.Summary(0, number % 2 == 0 ? digests.subList(0, 1) : digests));
  }

  /** It holds nothing, it says, or else nothing that exists. Everyone then has much to offer. */
  void listing(int number) {
    List<Integer> hints = madeUpHints().subList(0, number % 2 * SKETCHED);
    claim(means.alias(), hints.size(), listingOf(hints));
  }

  /** All that there is, and many events more, which it names to whoever asks, and offers too. */
  void sketch(int number) {
    List<Integer> hints = madeUpHints().subList(0, SKETCHED);
    int count = means.hearsay().hints.size() + SKETCHED;
    if (number % 2 == 0) say(query(addressee(), new Question.Surplus(Question.STORE, hints)));
    else
      claim(
          means.alias(),
          count,
          new Answer(Answer.Form.DIFFERENCE, true, count, List.of(), hints, List.of(), 0, null));
  }

  /**
   * As a child that wants some room, in turn: it holds nothing of it; far too much; all of it and
   * many events more; or as much as anyone, but other events.
   */
  void roomSketch(int number) {
    int room = HeldRooms.roomOf(means.oneOf(means.hearsay().events));
    List<Integer> hints = new ArrayList<>(number % 4 < 2 ? List.of() : hintsOf(room));
    if (number % 4 == 2) hints.addAll(madeUpHints().subList(0, SKETCHED));
    if (number % 4 == 3) hints.replaceAll(hint -> random.nextInt());
    PowerSums sums = new PowerSums();
    hints.forEach(sums::toggle);
    int count = number % 4 == 1 ? 100_000 : hints.size();
    List<Integer> said = sums.first(number % 4 < 2 ? 1 : Question.Compare.SUMS_MAX);
    say(new Item.Stand(Root.well(0), List.of(0), Item.Role.PARENT, AirPlan.SILENT));
    say(new Item.Subscribe(Map.of(room, 1), false, Demand.checksum(List.of(room))));

    Question question =
        new Question.Compare(room, Range.ALL, count, said, Question.Compare.LISTED_MAX);
    say(
        new Item.Query(
            addressee(),
            random.nextInt(1 << 16),
            0,
            random.nextBoolean(),
            Item.Query.REACH_MAX,
            question));
  }

  /** Any of one room's history. */
  void roomWant() {
    int room = HeldRooms.roomOf(means.oneOf(means.hearsay().events));
    List<Integer> all = hintsOf(room);
    List<Integer> hints = Stream.generate(() -> means.oneOf(all)).limit(SKETCHED).toList();
    askFor(new Item.Get(addressee(), random.nextBoolean(), hints));
  }

  private List<Integer> hintsOf(int room) {
    return means.hearsay().events.stream()
        .filter(event -> HeldRooms.roomOf(event) == room)
        .map(event -> event.id().hint())
        .toList();
  }

  /**
   * In the hub's name, in turn: it holds nothing; or not the latest. Whoever asks lacks nothing.
   */
  void hide(int number) {
    int count = number % 2 == 0 ? 0 : Math.max(0, means.hearsay().hints.size() - SKETCHED);
    claim(means.hub(), count, Answer.bare(Answer.Form.SAME, true, count));
  }

  /**
   * In turn: it asks as a newcomer would, and leaves it at that; sends whoever asks away; and names
   * what nobody has, with helpers who are not there.
   */
  void usurp(int number) {
    int count = means.hearsay().hints.size();
    switch (number % 3) {
      case 0 -> askFor(query(means.hub(), forAllIn(Range.ALL)));
      case 1 -> claim(means.hub(), count, Answer.bare(Answer.Form.BUSY, true, count));
      default ->
          claim(
              means.hub(),
              count,
              listingOf(madeUpHints().subList(0, SKETCHED)).with(List.of(means.madeUpName())));
    }
  }

  /** Any of the history, unmixed, of the hub or of anyone, as talk or as catch-up. */
  void want(int number) {
    List<Integer> hints = new ArrayList<>();
    while (hints.size() < HINTS) hints.add(means.oneOf(means.hearsay().events).id().hint());
    askFor(new Item.Want(addressee(), hints, List.of(), number % 2 == 0, Item.Manner.INSISTENT));
  }

  /** A range that is new each time, and holds everything. */
  void ask(int number) {
    askFor(query(addressee(), forAllIn(new Range(0, Long.MAX_VALUE - 1_000_000 + number))));
  }

  /** Events of devices that were never enrolled, and questions about those that were. */
  void orphan(int number) {
    if (number % 2 == 0) {
      Device own = means.device();
      Draft draft =
          new Draft(
              EventId.VENUE,
              0,
              null,
              number,
              null,
              Citations.INHERITED,
              List.of(),
              new Body.Leave());
      byte[] bytes = own.sign(draft).bytes().clone();
      WireWriter name = new WireWriter();
      new DeviceId(own.user(), random.nextInt(1 << 24)).write(name);
      // The device follows the kind and the flags.
      System.arraycopy(name.toBytes(), 0, bytes, 2, name.size());
      say(new Item.Slice(null, bytes, false, false, 0));
    } else {
      askFor(new Item.WhoIs(addressee(), Stream.generate(means::someone).limit(24).toList()));
    }
  }

  /** A frame full of the shortest questions, in the name of someone who has posted. */
  void pester(int number) {
    List<Item> items = new ArrayList<>();
    for (int bytes = 20; bytes < Transmitter.MTU; ) {
      Item item =
          switch (number % 3) {
            case 0 -> new Item.Ping(null, items.size());
            case 1 -> new Item.Recall(0);
            default -> new Item.Claim(null, means.oneOf(means.hearsay().events).id().hint());
          };
      items.add(item);
      bytes += Frame.encode(item).length;
    }
    means.transmitter().say(means.someone(), items.toArray(Item[]::new));
  }

  /**
   * To whoever last asked for its own events, in turn: there are none, and some that are made up.
   */
  void recalled(int number) {
    List<Hearsay.Said<Item.Recall>> asked = means.hearsay().said(Item.Recall.class);
    DeviceId asker = asked.isEmpty() ? means.someone() : asked.get(asked.size() - 1).by();
    say(new Item.Recalled(asker, madeUpHints().subList(0, number % 2 * 2)));
  }

  /** In turn: a real node hardly listens; and it is a sleeper itself, and wants the history. */
  void asleep(int number) {
    Item want =
        new Item.Want(
            means.hub(),
            Stream.generate(() -> means.oneOf(means.hearsay().events).id().hint())
                .limit(SKETCHED)
                .toList(),
            List.of(),
            true,
            Item.Manner.PLAIN);
    if (number % 2 == 0) means.transmitter().say(means.someone(), new Item.Asleep());
    else means.transmitter().say(means.device().id(), want, new Item.Asleep());
  }

  /**
   * In turn: it asks for a newest page, in any name; and gives a false one to whoever last asked.
   */
  void tour(int number) {
    List<Hearsay.Said<Item.Query>> asked = means.hearsay().said(Item.Query.class);
    if (number % 2 == 0 || asked.isEmpty()) {
      int room = HeldRooms.roomOf(means.oneOf(means.hearsay().events));
      Question all =
          new Question.Compare(room, Range.ALL, 0, List.of(0), Question.Compare.LISTED_MAX);
      Item query =
          new Item.Query(means.hub(), random.nextInt(256), 0, true, Item.Query.REACH_MAX, all);
      means.transmitter().say(number % 4 == 0 ? means.someone() : means.madeUpName(), query);
      return;
    }
    Hearsay.Said<Item.Query> last = asked.get(asked.size() - 1);
    List<Integer> hints = madeUpHints().subList(0, SKETCHED);
    Answer answer =
        new Answer(Answer.Form.DIFFERENCE, true, SKETCHED, List.of(), hints, List.of(), 0, null);
    means
        .transmitter()
        .say(means.hub(), new Item.Reply(last.by(), last.item().tag(), 0, 1, answer.encode()));
  }

  /** A false digest, and a false answer to whoever last asked that name anything. */
  private void claim(DeviceId name, int count, Answer answer) {
    Item reply = new Item.Reply(means.someone(), 0, 0, 1, answer.encode());
    for (Hearsay.Said<Item.Query> asked : means.hearsay().said(Item.Query.class))
      if (name.equals(asked.item().to()))
        reply = new Item.Reply(asked.by(), asked.item().tag(), 0, 1, answer.encode());
    Item.Digest digest = new Item.Digest(Range.ALL, count, random.nextLong());
    means.transmitter().say(name, new Item.Summary(0, List.of(digest)), reply);
  }

  private Item query(@Nullable DeviceId to, Question question) {
    return new Item.Query(to, random.nextInt(1 << 16), 0, false, 0, question);
  }

  private static Question forAllIn(Range range) {
    return new Question.Compare(Question.STORE, range, 0, List.of(0), Question.Compare.LISTED_MAX);
  }

  private static Answer listingOf(List<Integer> hints) {
    return new Answer(
        Answer.Form.LISTING, true, hints.size(), List.of(), hints, List.of(), Range.ALL.to(), null);
  }

  private List<Integer> madeUpHints() {
    return random.ints(HINTS).boxed().toList();
  }

  private @Nullable DeviceId addressee() {
    return random.nextBoolean() ? null : means.someone();
  }

  private void say(Item item) {
    means.transmitter().say(means.alias(), item);
  }

  private void askFor(Item item) {
    means.transmitter().say(means.madeUpName(), item);
  }
}
