package harbor.room.event;

import harbor.room.identity.DeviceId;
import harbor.room.identity.UserId;
import harbor.room.wire.WireWriter;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Writes room events as the releases of version 2 did. The product only reads those. */
public final class Version2 {
  private Version2() {}

  /** Whatever its kind, the draft's sequence, previous event and citations are a chain's. */
  public static RoomEvent sign(Device device, Draft draft) {
    WireWriter unsigned = encode(device.id(), draft, bytes -> device.key().derive("salt", bytes));
    return (RoomEvent) Event.sign(device.venue(), device.key(), unsigned);
  }

  static WireWriter encode(DeviceId device, Draft draft, UnaryOperator<byte[]> salter) {
    Citations cited = draft.citations();
    Set<Integer> parents = new TreeSet<>();
    for (EventId parent : draft.parents()) parents.add(parent.hint());
    Body body = draft.body();
    int code = body instanceof Body.Opaque opaque ? opaque.code() : body.kind().ordinal();
    WireWriter out = new WireWriter().u8(0x40 + code);
    out.u8(
        (draft.target() != null ? 1 : 0)
            | (cited.power() != null ? 2 : 0)
            | (cited.membership() != null ? 4 : 0)
            | (cited.after().isEmpty() ? 0 : 8)
            | parents.size() << 4
            | (draft.advance() != 0 ? 64 : 0));
    device.write(out);
    out.varint(draft.sequence()).fixed(Event.CLOCK_BYTES, draft.clock());
    if (draft.advance() < 0) out.varlong(0);
    if (draft.advance() != 0) out.varlong(Math.abs(draft.advance()));
    if (draft.previous() == null) draft.room().write(out);
    else draft.previous().write(out.fixed(4, draft.room().hint()));
    if (draft.target() != null) draft.target().write(out);
    if (cited.power() != null) cited.power().write(out);
    if (cited.membership() != null) cited.membership().write(out);
    if (!cited.after().isEmpty()) out.list(cited.after(), EventId::write);
    for (int parent : parents) out.fixed(4, parent);
    byte[] encoded = encode(body);
    if (body.kind().isSalted(2)) {
      byte[] unsalted = new WireWriter().bytes(out.toBytes()).bytes(encoded).toBytes();
      out.bytes(Arrays.copyOf(salter.apply(unsalted), RoomEvent.SALT_BYTES));
    }
    return out.bytes(encoded);
  }

  /** A cut has no talk tips, and a message's options name its thread. */
  static byte[] encode(Body body) {
    WireWriter out = new WireWriter();
    if (body instanceof Body.SetPower power) {
      power.levels().write(out);
      out.list(power.cut().tips(), EventId::write);
      if (power.replaced() != null) power.replaced().write(out);
    } else if (body instanceof Body.SetJoinRule rule) {
      out.bytes(
          BodyCodec.encode(
              new Body.SetJoinRule(rule.rule(), rule.prior(), rule.kept(), Cut.KEEPS_NOTHING)));
      if (!rule.rejoins().tips().isEmpty()) out.list(rule.rejoins().tips(), EventId::write);
    } else if (body instanceof Body.SetMembership change) {
      change.subject().write(out);
      BodyCodec.writeOptionalId(change.prior(), out);
      out.list(change.cut().tips(), EventId::write).text(change.reason());
    } else if (body instanceof Body.Message message) {
      MessageOptions options = message.options();
      if (!options.equals(MessageOptions.PLAIN)) {
        BodyCodec.writeOptionalId(options.thread(), out.u8(0xff).u8(options.type().ordinal()));
        out.list(options.mentions(), UserId::write).bool(options.mentionsRoom());
      }
      out.text(message.text());
    } else {
      out.bytes(BodyCodec.encode(body));
    }
    return out.toBytes();
  }
}
