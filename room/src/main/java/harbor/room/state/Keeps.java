package harbor.room.state;

import harbor.room.graph.Placed;
import harbor.room.identity.DeviceId;
import java.util.function.Predicate;

/**
 * Where a resolution finds its room's {@code KEEP}s.
 *
 * @param placed whatever their verdicts. Each resolution goes through them again
 * @param isServer whether a device is a gateway or a home server
 */
public record Keeps(Iterable<Placed> placed, Predicate<DeviceId> isServer) {}
