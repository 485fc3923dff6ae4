package harbor.node.replication;

import harbor.room.identity.UserId;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What home servers tell each other beside sync and their logs: see docs/links.md. */
interface SiblingMessage {
  /**
   * Sent twice a second.
   *
   * @param latest the sender's latest arrival number
   * @param serves whether it takes clients
   * @param isWhole whether it has no reason to think that it has lost events
   * @param gateways those that have a stream to it
   * @param isGathering whether other servers may hold what it has yet to take
   * @param gatewaysMet those all of whose events it holds, as of the opening of this stream
   */
  record Report(
      long latest,
      boolean serves,
      boolean isWhole,
      List<UserId> gateways,
      boolean isGathering,
      Continuity continuity,
      List<UserId> gatewaysMet)
      implements SiblingMessage {
    static final int GATEWAYS_MAX = 1_024;

    @Override
    public byte[] encode() {
      return new WireWriter()
          .u8(0)
          .fixed(Long.BYTES, latest)
          .bool(serves)
          .bool(isWhole)
          .list(gateways, UserId::write)
          .bool(isGathering)
          .u8(continuity.ordinal())
          .list(gatewaysMet, UserId::write)
          .toBytes();
    }
  }

  byte[] encode();

  /**
   * Returns null for another kind, and ignores fields that a later release has added.
   *
   * @throws harbor.room.wire.Malformed if it is cut short, or past a limit
   */
  static @Nullable SiblingMessage decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    return switch (in.u8()) {
      case 0 ->
          new Report(
              in.fixed(Long.BYTES),
              in.bool(),
              in.bool(),
              in.list(Report.GATEWAYS_MAX, UserId::read),
              in.bool(),
              Continuity.of(in.u8()),
              in.list(Report.GATEWAYS_MAX, UserId::read));
      default -> null;
    };
  }
}
