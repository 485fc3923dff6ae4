package harbor.sync.frame;

import harbor.room.identity.DeviceId;
import harbor.room.wire.Flaw;
import harbor.room.wire.Malformed;
import harbor.room.wire.WireReader;
import harbor.room.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The extensions by which events that no server has find their way to one. */
final class CargoCodec {
  private static final int MANIFEST = 20;
  private static final int OFFER = 21;
  private static final int DELIVERED = 22;
  private static final int AWAITED = 19;
  private static final int SERVER_RECEIPT = 23;
  private static final int DEPOSIT_REQUEST = 24;
  private static final int DEPOSIT = 25;
  private static final int DEPOSIT_RECEIPT = 26;

  private static final int NAMES_DEVICE = 0x80;
  private static final int CUT_OFF = 1;
  private static final int REPLY = 2;
  private static final int NEEDS_HOME = 4;

  private CargoCodec() {}

  static boolean knows(int kind) {
    return kind >= AWAITED && kind <= DEPOSIT_RECEIPT;
  }

  static Item unwrap(Item.Extension extension) {
    WireReader in = new WireReader(extension.body());
    Item item = read(extension.kind(), in);
    Malformed.unless(in.remaining() == 0, Flaw.BAD_SHAPE);
    return item;
  }

  static Item.Extension wrap(Item.Cargo item) {
    if (item instanceof Item.ServerReceipt receipt)
      return new Item.Extension(SERVER_RECEIPT, receipt.ids().toBytes());
    if (item instanceof Item.Depositing depositing) return wrapDepositing(depositing);
    WireWriter out = new WireWriter();
    if (item instanceof Item.Manifest manifest) {
      head(manifest.to(), (manifest.cutOff() ? CUT_OFF : 0) | (manifest.reply() ? REPLY : 0), out);
      FieldCodec.range(0, manifest.range(), out);
      FieldCodec.hints(manifest.sums(), out);
      return new Item.Extension(MANIFEST, out.toBytes());
    }
    if (item instanceof Item.Offer offer) {
      head(offer.to(), offer.cutOff() ? CUT_OFF : 0, out);
      FieldCodec.hints(offer.hints(), out);
      return new Item.Extension(OFFER, out.toBytes());
    }
    if (item instanceof Item.Awaited awaited) {
      head(awaited.to(), awaited.needsHome() ? NEEDS_HOME : 0, out);
      FieldCodec.hints(awaited.hints(), out);
      return new Item.Extension(AWAITED, out.toBytes());
    }
    FieldCodec.hints(((Item.Delivered) item).hints(), out);
    return new Item.Extension(DELIVERED, out.toBytes());
  }

  private static Item.Extension wrapDepositing(Item.Depositing item) {
    WireWriter out = new WireWriter();
    head(item.to(), 0, out);
    if (item instanceof Item.Deposit deposit) {
      for (long prefix : deposit.prefixes()) out.fixed(Long.BYTES, prefix);
      return new Item.Extension(DEPOSIT, out.toBytes());
    }
    if (item instanceof Item.DepositReceipt receipt) {
      out.fixed(Item.Receipt.SEAL_BYTES, receipt.seal());
      return new Item.Extension(DEPOSIT_RECEIPT, out.toBytes());
    }
    return new Item.Extension(DEPOSIT_REQUEST, out.toBytes());
  }

  private static Item readDepositing(int kind, WireReader in) {
    int flags = in.u8();
    Malformed.unless((flags & ~NAMES_DEVICE) == 0, Flaw.BAD_SHAPE);
    DeviceId to = flags != 0 ? DeviceId.read(in) : null;
    if (kind == DEPOSIT_REQUEST) return new Item.DepositRequest(to);
    if (kind == DEPOSIT_RECEIPT)
      return new Item.DepositReceipt(to, in.fixed(Item.Receipt.SEAL_BYTES));
    List<Long> prefixes = new ArrayList<>();
    while (in.remaining() > 0) prefixes.add(in.fixed(Long.BYTES));
    return new Item.Deposit(to, prefixes);
  }

  private static Item read(int kind, WireReader in) {
    if (kind >= DEPOSIT_REQUEST) return readDepositing(kind, in);
    if (kind == DELIVERED) return new Item.Delivered(FieldCodec.hints(in));
    if (kind == SERVER_RECEIPT) return new Item.ServerReceipt(new SignedIds(in));
    int flags = in.u8();
    int known =
        NAMES_DEVICE | (kind == AWAITED ? NEEDS_HOME : CUT_OFF) | (kind == MANIFEST ? REPLY : 0);
    Malformed.unless((flags & ~known) == 0, Flaw.BAD_SHAPE);
    DeviceId to = (flags & NAMES_DEVICE) != 0 ? DeviceId.read(in) : null;
    if (kind == AWAITED)
      return new Item.Awaited(to, (flags & NEEDS_HOME) != 0, FieldCodec.hints(in));
    boolean cutOff = (flags & CUT_OFF) != 0;
    return kind == OFFER
        ? new Item.Offer(to, cutOff, FieldCodec.hints(in))
        : new Item.Manifest(
            to, cutOff, (flags & REPLY) != 0, FieldCodec.range(0, in), FieldCodec.hints(in));
  }

  private static void head(@Nullable DeviceId to, int flags, WireWriter out) {
    out.u8(flags | (to != null ? NAMES_DEVICE : 0));
    if (to != null) to.write(out);
  }
}
