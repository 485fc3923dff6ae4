package harbor.node.replication;

import harbor.node.store.Codec;
import harbor.room.graph.ArrivalOrder;
import java.util.List;

/**
 * How far this server has read another's log: it holds every event up to that arrival number.
 *
 * @param generation the other's {@link Log#generation} at that time
 */
public record Mark(int generation, long arrival) {
  public static final Mark START = new Mark(0, ArrivalOrder.START);

  /** Earlier releases noted the arrival number alone. */
  public static final Codec<Mark> CODEC =
      Codec.fields(
          " ",
          fields ->
              new Mark(
                  fields.length > 1 ? Integer.parseInt(fields[1]) : 0, Long.parseLong(fields[0])),
          mark -> List.of(mark.arrival, mark.generation));
}
