package harbor.node.cut;

import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is said in a {@link TipPoll}: see docs/cuts.md. */
sealed interface TipMessage {
  int HINTS_MAX = 1_024;

  long round();

  void write(WireWriter out);

  /** Repeated until it is answered. */
  record Question(long round, CutScope scope) implements TipMessage {
    @Override
    public void write(WireWriter out) {
      scope.write(out.u8(0).fixed(Long.BYTES, round));
    }
  }

  /** The sender is still asking others. */
  record Wait(long round) implements TipMessage {
    @Override
    public void write(WireWriter out) {
      out.u8(1).fixed(Long.BYTES, round);
    }
  }

  /**
   * The tips of the sender, and of the servers that it has asked.
   *
   * @param isVouchedFor one of them knows of nothing that it lacks
   * @param rest null if all of them fit
   */
  record Tips(long round, boolean isVouchedFor, @Nullable Remainder rest, List<Integer> hints)
      implements TipMessage {
    @Override
    public void write(WireWriter out) {
      out.u8(2).fixed(Long.BYTES, round).bool(isVouchedFor).bool(rest != null);
      if (rest != null) rest.write(out);
      out.list(hints, (hint, to) -> to.fixed(Integer.BYTES, Integer.toUnsignedLong(hint)));
    }
  }

  /**
   * Null for a kind that a later release has added.
   *
   * @throws harbor.room.wire.Malformed if it is cut short, or past a limit
   */
  static @Nullable TipMessage read(WireReader in) {
    int kind = in.u8();
    long round = in.fixed(Long.BYTES);
    return switch (kind) {
      case 0 -> new Question(round, CutScope.read(in));
      case 1 -> new Wait(round);
      case 2 ->
          new Tips(
              round,
              in.bool(),
              in.bool() ? Remainder.read(in) : null,
              in.list(HINTS_MAX, each -> (int) each.fixed(Integer.BYTES)));
      default -> null;
    };
  }
}
