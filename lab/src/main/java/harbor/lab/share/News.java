package harbor.lab.share;

import harbor.lab.air.RadioAct;
import harbor.sync.link.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.BitSet;

/**
 * What one machine's lab tells another: only what has happened on it, and never what to do. Nodes
 * are named by their place in the scenario, and times are on the teller's clock.
 */
sealed interface News {
  /**
   * Once a second: the machine is there, and its clock reads this.
   *
   * @param on which of its nodes are on the air, in order, for a peer that has missed some news
   */
  record Tick(int machine, int fingerprint, long micros, BitSet on) implements News {}

  /** Some more of the teller's {@link Journal}, to keep a copy of. */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(Shelf.Title title, long offset, byte[] bytes) implements News {}

  record Power(int node, boolean on) implements News {}

  @SuppressWarnings("ArrayRecordComponent")
  record Frame(int node, Link.Medium medium, long peer, long micros, byte[] bytes)
      implements News {}

  record Act(int node, RadioAct act) implements News {}

  default ByteBuf encode() {
    ByteBuf out = Unpooled.buffer();
    if (this instanceof Tick tick) {
      return out.writeByte('T')
          .writeInt(tick.machine)
          .writeInt(tick.fingerprint)
          .writeLong(tick.micros)
          .writeBytes(tick.on.toByteArray());
    }
    if (this instanceof Page page) {
      return out.writeByte('J')
          .writeInt(page.title.machine())
          .writeInt(page.title.stint())
          .writeLong(page.offset)
          .writeBytes(page.bytes);
    }
    if (this instanceof Power power) {
      return out.writeByte('P').writeInt(power.node).writeBoolean(power.on);
    }
    if (this instanceof Act act) return encodeAct(act.act, out.writeByte('A').writeInt(act.node));
    Frame frame = (Frame) this;
    return out.writeByte('F')
        .writeInt(frame.node)
        .writeByte(frame.medium.ordinal())
        .writeLong(frame.peer)
        .writeLong(frame.micros)
        .writeBytes(frame.bytes);
  }

  static News decode(ByteBuf in) {
    return switch (in.readByte()) {
      case 'T' ->
          new Tick(
              in.readInt(), in.readInt(), in.readLong(), BitSet.valueOf(ByteBufUtil.getBytes(in)));
      case 'J' ->
          new Page(
              new Shelf.Title(in.readInt(), in.readInt()), in.readLong(), ByteBufUtil.getBytes(in));
      case 'P' -> new Power(in.readInt(), in.readBoolean());
      case 'F' ->
          new Frame(
              in.readInt(),
              Link.Medium.values()[in.readByte()],
              in.readLong(),
              in.readLong(),
              ByteBufUtil.getBytes(in));
      case 'A' -> new Act(in.readInt(), decodeAct(in));
      default -> throw new IllegalArgumentException("not a lab's news");
    };
  }

  private static ByteBuf encodeAct(RadioAct act, ByteBuf out) {
    if (act instanceof RadioAct.Advertised it) return out.writeByte('a').writeBytes(it.bytes());
    if (act instanceof RadioAct.Connected it) {
      return out.writeByte('c').writeLong(it.connection()).writeInt(it.callee());
    }
    if (act instanceof RadioAct.Wrote it) {
      return out.writeByte('w')
          .writeLong(it.connection())
          .writeLong(it.number())
          .writeBytes(it.bytes());
    }
    if (act instanceof RadioAct.Closed it) return out.writeByte('x').writeLong(it.connection());
    return out.writeByte('d');
  }

  private static RadioAct decodeAct(ByteBuf in) {
    return switch (in.readByte()) {
      case 'a' -> new RadioAct.Advertised(ByteBufUtil.getBytes(in));
      case 'c' -> new RadioAct.Connected(in.readLong(), in.readInt());
      case 'w' -> new RadioAct.Wrote(in.readLong(), in.readLong(), ByteBufUtil.getBytes(in));
      case 'x' -> new RadioAct.Closed(in.readLong());
      case 'd' -> new RadioAct.Dialled();
      default -> throw new IllegalArgumentException("not a radio's act");
    };
  }
}
