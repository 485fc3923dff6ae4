package harbor.lab.air;

/**
 * Something other than a broadcast that a {@link PhoneRadio} did, so that another copy of the air
 * can do it again. A connection has the same number in every copy.
 */
@SuppressWarnings("ArrayRecordComponent")
public sealed interface RadioAct {
  record Advertised(byte[] bytes) implements RadioAct {}

  /** Only its air time is repeated. Whether a dial succeeds is drawn where the caller is. */
  record Dialled() implements RadioAct {}

  /** The callee is named by its place among the scenario's nodes. */
  record Connected(long connection, int callee) implements RadioAct {}

  /** Writes are numbered from 0, so that a missing one is noticed. */
  record Wrote(long connection, long number, byte[] bytes) implements RadioAct {}

  record Closed(long connection) implements RadioAct {}
}
