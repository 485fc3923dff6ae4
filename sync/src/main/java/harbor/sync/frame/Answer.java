package harbor.sync.frame;

import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.window.PageEnd;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a holder says to a {@link Question}. It travels in the parts of an {@link Item.Reply}.
 *
 * @param whole the holder keeps the topic, and knows of nothing in it that it lacks
 * @param count how many events it holds in the range that was compared
 * @param needs what the named events cannot be checked or placed without
 * @param names the events that the form speaks of
 * @param lacks the asker's events that the holder lacks, if the form is a difference
 * @param from where a listing is cut. It runs from there to the end of the range, or for {@link
 *     Question#STORE} from the start to there
 * @param end where a page ends
 * @param findings what a search has found, in order
 * @param helpers who else in earshot probably holds what is listed
 * @param checksum of the needs and the names. It is zero, and is not sent, where the asker compares
 *     each name with its own events of the topic
 */
public record Answer(
    Form form,
    boolean whole,
    int count,
    List<Integer> needs,
    List<Integer> names,
    List<Integer> lacks,
    long from,
    @Nullable PageEnd end,
    List<SearchHit> findings,
    List<DeviceId> helpers,
    IdChecksum checksum) {
  public static final int HINTS_MAX = 4_096;
  public static final int HELPERS_MAX = 7;

  /** The ordinal is sent. */
  public enum Form {
    /** There is no difference, or nothing to say. */
    SAME,
    /** The holder cannot name what was asked for. */
    UNKNOWN,
    /** The names are exactly what the asker lacks. */
    DIFFERENCE,
    /** The names are all that the holder has from some place on. */
    LISTING,
    PAGE,
    FINDINGS,
    /** The hints are the same, and the events are not. */
    TWINS,
    /** Another in earshot has just been given a long listing, and will ask for the events. */
    BUSY,
    /** A server lacks the room's creation, and would take it. */
    NO_ROOM
  }

  public Answer(
      Form form,
      boolean whole,
      int count,
      List<Integer> needs,
      List<Integer> names,
      List<Integer> lacks,
      long from,
      @Nullable PageEnd end) {
    this(form, whole, count, needs, names, lacks, from, end, List.of(), List.of(), IdChecksum.ZERO);
  }

  /**
   * @param whole a server has searched
   */
  public static Answer of(List<SearchHit> findings, boolean whole) {
    List<Integer> names = new ArrayList<>();
    for (SearchHit each : findings) names.addAll(each.hints());
    return new Answer(
        Form.FINDINGS,
        whole,
        0,
        List.of(),
        names,
        List.of(),
        0,
        null,
        findings,
        List.of(),
        IdChecksum.ZERO);
  }

  public Answer with(List<DeviceId> others) {
    return new Answer(
        form, whole, count, needs, names, lacks, from, end, findings, others, checksum);
  }

  /** Adds what the named events rest on, and the checksum of both. */
  public Answer restingOn(List<EventId> needed, List<EventId> named) {
    List<Integer> hints = new ArrayList<>();
    for (EventId id : needed) hints.add(id.hint());
    Set<EventId> all = new HashSet<>(needed);
    all.addAll(named);
    return new Answer(
        form, whole, count, hints, names, lacks, from, end, findings, helpers, IdChecksum.of(all));
  }

  public static Answer bare(Form form, boolean whole, int count) {
    return new Answer(form, whole, count, List.of(), List.of(), List.of(), 0, null);
  }

  /**
   * @throws Malformed with the reason
   */
  public static Answer decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Form form = in.choice(Form.values());
    boolean whole = in.bool();
    int count = in.varint();
    Answer answer =
        form == Form.FINDINGS
            ? of(in.list(SearchHit.PER_ANSWER_MAX, SearchHit::read), whole)
            : isBare(form)
                ? bare(form, whole, count)
                : new Answer(
                    form,
                    whole,
                    count,
                    FieldCodec.hints(in),
                    FieldCodec.hints(in),
                    FieldCodec.hints(in),
                    form == Form.LISTING ? FieldCodec.range(0, in).from() : 0,
                    form == Form.PAGE ? PageEnd.read(in) : null,
                    List.of(),
                    form == Form.LISTING ? in.list(HELPERS_MAX, DeviceId::read) : List.of(),
                    in.remaining() > 0 ? readChecksum(in) : IdChecksum.ZERO);
    in.expectEnd();
    return answer;
  }

  private static IdChecksum readChecksum(WireReader in) {
    IdChecksum checksum = IdChecksum.read(in);
    Malformed.unless(!checksum.equals(IdChecksum.ZERO), Flaw.NOT_CANONICAL);
    return checksum;
  }

  public byte[] encode() {
    WireWriter out = new WireWriter().u8(form.ordinal()).bool(whole).varint(count);
    if (isBare(form)) return out.toBytes();
    if (form == Form.FINDINGS) return out.list(findings, SearchHit::write).toBytes();
    for (List<Integer> hints : List.of(needs, names, lacks)) FieldCodec.hints(hints, out);
    if (form == Form.LISTING) FieldCodec.range(0, new Range(from, Long.MAX_VALUE), out);
    if (end != null) end.write(out);
    if (form == Form.LISTING) out.list(helpers, DeviceId::write);
    if (!checksum.equals(IdChecksum.ZERO)) checksum.write(out);
    return out.toBytes();
  }

  private static boolean isBare(Form form) {
    return form == Form.SAME
        || form == Form.UNKNOWN
        || form == Form.TWINS
        || form == Form.BUSY
        || form == Form.NO_ROOM;
  }
}
