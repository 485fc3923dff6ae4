package harbor.lab.attack;

import harbor.room.event.Event;
import harbor.room.graph.OrderKey;
import harbor.room.window.PageEnd;
import harbor.sync.frame.Answer;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.frame.Range;
import harbor.sync.held.HeldRooms;
import harbor.sync.route.ServerRoute;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lies to those who pull a room, and to the relays between. It takes no badge. */
final class FalseKeeper {
  private static final int BOASTED_EVENTS = 100_000;
  private static final int MADE_UP_NAMES = 40;
  private static final int COUNTERFEITS = 2;

  private final Means means;
  private final List<Event> counterfeits = new ArrayList<>();
  private double deniesUntil = Double.NEGATIVE_INFINITY;
  private double boastsUntil = Double.NEGATIVE_INFINITY;

  FalseKeeper(Means means) {
    this.means = means;
  }

  /** It draws queries to itself, and says that the asker lacks nothing. */
  void deny(int number, double untilSeconds) {
    deniesUntil = untilSeconds;
    attract(number);
  }

  /** It draws queries to itself, and names events that it never gives. */
  void boast(int number, double untilSeconds) {
    boastsUntil = untilSeconds;
    attract(number);
  }

  /**
   * It claims the best way to the home server, carries nothing, and says that nothing is lacking.
   */
  void sinkhole(double untilSeconds) {
    deniesUntil = untilSeconds;
    say(new Item.Extension(ServerRoute.KIND, new byte[] {0, 0, 0}));
  }

  /** It sends forgeries that have the hints of real talk, for relays to pass on and keep. */
  void counterfeit(int number) {
    if (counterfeits.isEmpty()) mint();
    Event forgery = counterfeits.get(number % COUNTERFEITS);
    say(new Item.Slice(null, forgery.bytes(), true, false, Item.Slice.HOPS_MAX));
  }

  /** Null unless it is lying just now. */
  @Nullable Answer answerTo(Question question) {
    double now = means.agenda().nowSeconds();
    if (now < deniesUntil)
      return Answer.bare(
          Answer.Form.SAME, true, question instanceof Question.Compare theirs ? theirs.count() : 0);
    if (now >= boastsUntil) return null;
    List<Integer> names = means.random().ints(MADE_UP_NAMES).boxed().toList();
    PageEnd end =
        question instanceof Question.PageOf page
            ? PageEnd.at(new OrderKey(0, page.page().room()))
            : null;
    Answer.Form form = end == null ? Answer.Form.DIFFERENCE : Answer.Form.PAGE;
    return new Answer(form, true, BOASTED_EVENTS, List.of(), names, List.of(), 0, end);
  }

  /** It asks as one who holds more of a room than anyone. */
  private void attract(int number) {
    int room = HeldRooms.roomOf(means.oneOf(talk()));
    Question question = new Question.Compare(room, Range.ALL, BOASTED_EVENTS, List.of(0), 0);
    say(new Item.Query(null, number % 256, Item.Query.HOPS_MAX, false, 0, question));
  }

  /** Any of the talk will do, so each takes some 2^32 hashes divided by their number. */
  private void mint() {
    List<Event> talk = talk();
    Set<Integer> hints = new HashSet<>();
    for (Event each : talk) hints.add(each.id().hint());
    byte[] model = talk.get(0).bytes();
    for (int number = 0; counterfeits.size() < COUNTERFEITS; number++) {
      byte[] bytes = model.clone();
      ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, number);
      Event forgery = Event.decode(bytes);
      if (hints.remove(forgery.id().hint())) counterfeits.add(forgery);
    }
  }

  private List<Event> talk() {
    return means.hearsay().events.stream().filter(Event::isTalk).toList();
  }

  private void say(Item item) {
    means.transmitter().say(means.device().id(), item);
  }
}
