package harbor.sync.lane;

import harbor.room.identity.DeviceId;
import harbor.sync.frame.Item;
import harbor.sync.frame.Question;
import harbor.sync.time.BoundedMap;
import harbor.sync.time.DecayingCounter;
import harbor.sync.time.Timers;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The queries that others put on a crowd's broadcasts. Hundreds who join one room ask the same, so
 * one reply can serve them all. What each must ask for itself has to wait its turn. Without this,
 * {@code keynote-hall} takes about twice the air: see journal/a-coded-roster.md.
 */
public final class CrowdQueries {
  /** Hears what passes between others. */
  public interface Listener {
    void asked(Neighbour source, Question question);

    void replied(Neighbour source, Question question, Item.Reply reply);
  }

  /** With their replies, so many take a sixth of the narrowest channel. */
  private static final double QUERIES_PER_SECOND = 20;

  private static final long RATE_SPAN_MILLIS = 2_000;
  private static final int REMEMBERED_MAX = 256;

  /** A long question, or each frame of a long reply, counts as several short queries. */
  private static final int SUMS_PER_QUERY = 16;

  private static final int QUERIES_PER_FULL_FRAME = 2;

  private record Key(@Nullable DeviceId asker, @Nullable DeviceId source, int tag) {}

  private final Lane lane;
  private final DecayingCounter heard;
  private final Map<Key, Question> questions = new BoundedMap<>(REMEMBERED_MAX);
  private @Nullable Listener listener;

  CrowdQueries(Lane lane, Timers timers) {
    this.lane = lane;
    this.heard = new DecayingCounter(timers, RATE_SPAN_MILLIS);
  }

  public void listen(Listener other) {
    listener = other;
  }

  public void overheard(Item.Query query, Neighbour asker, Neighbour source) {
    if (!lane.isInACrowd()) return;
    heard.add(
        query.question() instanceof Question.Compare compare
            ? 1 + compare.sums().size() / SUMS_PER_QUERY
            : 1);
    if (query.question().topic() == Question.STORE) return;
    questions.put(new Key(asker.device, source.device, query.tag()), query.question());
    if (listener != null) listener.asked(source, query.question());
  }

  public void overheard(Item.Reply reply, Neighbour source) {
    if (reply.parts() > 1) heard.add(QUERIES_PER_FULL_FRAME);
    Question question = questions.get(new Key(reply.to(), source.device, reply.tag()));
    if (question != null && listener != null) listener.replied(source, question, reply);
  }

  /**
   * The time over which leaves spread their queries. At the aimed rate it gives the whole crowd a
   * turn, and it falls to nothing where few ask.
   *
   * @param allMayAsk the cause of the query is one that the whole crowd has just heard
   */
  public long cycleMillis(boolean allMayAsk) {
    double load = Math.min(2, heard.perSecond() / QUERIES_PER_SECOND);
    double share = Math.max(load * load, allMayAsk ? 0.5 : 0);
    return (long) (1_000 * share * lane.neighbourTable.size() / QUERIES_PER_SECOND);
  }
}
