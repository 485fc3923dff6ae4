package harbor.node.media;

import harbor.room.event.BlobId;
import harbor.room.event.EventId;
import harbor.room.identity.DeviceId;
import harbor.room.identity.VerifyingKey;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import harbor.sync.SideChannel;
import harbor.sync.lane.Lane;
import java.util.List;

/** What nodes tell each other about blobs, as in docs/files.md. */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
sealed interface BlobMessage {
  /** A blob is asked for and sent in blocks of this size. */
  int BLOCK_BYTES = 32;

  int RUNS_MAX = 24;

  /** Who has it? Relays may pass this on so many times. */
  record Seek(BlobId blob, int hops, boolean overBluetooth) implements BlobMessage {}

  /** The sender has it, or can get it through so many relays, itself included. */
  record Have(BlobId blob, int distance) implements BlobMessage {}

  record Run(int first, int count) {}

  record Get(DeviceId to, BlobId blob, List<Run> runs) implements BlobMessage {}

  record Data(int hint, int firstBlock, byte[] bytes) implements BlobMessage {}

  /** Asks a server to keep this message's blob. */
  record Offer(DeviceId to, EventId message) implements BlobMessage {}

  /** A server has this message's blob on its disk. */
  record Kept(EventId message, byte[] signature) implements BlobMessage {}

  /** A gateway has started, perhaps with an old or empty disk. */
  record Started() implements BlobMessage {}

  /** Asks a server for a home server's receipt for this message's blob. */
  record Inquiry(DeviceId to, EventId message) implements BlobMessage {}

  /** A home server's {@link Kept}, which another server passes on. */
  record KeptAtHome(DeviceId home, EventId message, byte[] signature) implements BlobMessage {}

  /** A server's answer to a search: each message of this blob is deleted, erased or withdrawn. */
  record Removed(BlobId blob, byte[] signature) implements BlobMessage {}

  static int blockCount(int bytes) {
    return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES;
  }

  static BlobMessage decode(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    BlobMessage message =
        switch (in.u8()) {
          case 0 -> new Seek(BlobId.read(in), in.u8(), in.bool());
          case 1 -> new Have(BlobId.read(in), in.u8());
          case 2 ->
              new Get(
                  DeviceId.read(in),
                  BlobId.read(in),
                  in.list(RUNS_MAX, each -> new Run(each.varint(), each.varint())));
          case 3 -> new Data((int) in.fixed(4), in.varint(), in.bytes(in.remaining()));
          case 4 -> new Offer(DeviceId.read(in), EventId.read(in));
          case 5 -> new Kept(EventId.read(in), in.bytes(VerifyingKey.SIGNATURE_BYTES));
          case 6 -> new Started();
          case 7 -> new Inquiry(DeviceId.read(in), EventId.read(in));
          case 8 ->
              new KeptAtHome(
                  DeviceId.read(in), EventId.read(in), in.bytes(VerifyingKey.SIGNATURE_BYTES));
          case 9 -> new Removed(BlobId.read(in), in.bytes(VerifyingKey.SIGNATURE_BYTES));
          default -> throw new Malformed(Flaw.BAD_SHAPE);
        };
    in.expectEnd();
    return message;
  }

  default byte[] encode() {
    WireWriter out = new WireWriter();
    if (this instanceof Seek seek) {
      seek.blob().write(out.u8(0)).u8(seek.hops()).bool(seek.overBluetooth());
    } else if (this instanceof Have have) {
      have.blob().write(out.u8(1)).u8(have.distance());
    } else if (this instanceof Get get) {
      get.to().write(out.u8(2));
      get.blob().write(out);
      out.list(get.runs(), (run, each) -> each.varint(run.first()).varint(run.count()));
    } else if (this instanceof Data data) {
      out.u8(3).fixed(4, Integer.toUnsignedLong(data.hint()));
      out.varint(data.firstBlock()).bytes(data.bytes());
    } else if (this instanceof Offer offer) {
      offer.to().write(out.u8(4));
      offer.message().write(out);
    } else if (this instanceof Kept kept) {
      kept.message().write(out.u8(5));
      out.bytes(kept.signature());
    } else if (this instanceof Started) {
      out.u8(6);
    } else if (this instanceof Inquiry inquiry) {
      inquiry.to().write(out.u8(7));
      inquiry.message().write(out);
    } else if (this instanceof KeptAtHome kept) {
      kept.home().write(out.u8(8));
      kept.message().write(out);
      out.bytes(kept.signature());
    } else if (this instanceof Removed removed) {
      removed.blob().write(out.u8(9)).bytes(removed.signature());
    }
    return out.toBytes();
  }

  default void sendOn(Lane lane) {
    byte[] bytes = encode();
    SideChannel.send(lane, bytes);
    // A search needs every one of its frames, there and back, and the next is a long wait away.
    if (lane.isBroadcast() && (this instanceof Seek || this instanceof Have))
      lane.doAgain(() -> SideChannel.send(lane, bytes));
  }
}
