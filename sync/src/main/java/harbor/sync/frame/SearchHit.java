package harbor.sync.frame;

import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.Comparator;
import java.util.List;

/**
 * One room or person that a {@link Question.Search} has found.
 *
 * @param rank the lower, the earlier it is listed
 * @param members how many have joined the room, by the finder's word
 * @param hints the events that it takes to list it. The first stands for it
 */
public record SearchHit(long rank, int members, List<Integer> hints) {
  public static final int HINTS_MAX = 64;

  /** So many rooms take about a second of a Bluetooth link. */
  public static final int PER_ANSWER_MAX = 20;

  public static final Comparator<SearchHit> IN_ORDER =
      Comparator.comparingLong(SearchHit::rank)
          .thenComparing(SearchHit::key, Integer::compareUnsigned);

  public SearchHit {
    Malformed.unless(!hints.isEmpty() && hints.size() <= HINTS_MAX, Flaw.OUT_OF_RANGE);
  }

  public int key() {
    return hints.get(0);
  }

  static SearchHit read(WireReader in) {
    return new SearchHit(in.varlong(), in.varint(), FieldCodec.hints(in));
  }

  void write(WireWriter out) {
    FieldCodec.hints(hints, out.varlong(rank).varint(members));
  }
}
