package harbor.lab.attack;

import harbor.room.event.Device;
import harbor.room.event.Event;
import harbor.room.wire.WireWriter;
import harbor.sync.coding.CodingWindow;
import harbor.sync.coding.PieceVerifier;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** The attacks that spoil or repeat what others have sent. */
final class Noise {
  private final Means means;

  Noise(Means means) {
    this.means = means;
  }

  void replay() {
    means.transmitter().send(heardFrame());
  }

  /** In turn: random bytes, random items under a true header, a cut frame, and flipped bits. */
  void garbage(int number) {
    Random random = means.random();
    byte[] noise = means.randomBytes(1 + random.nextInt(Transmitter.MTU - 20));
    byte[] frame = heardFrame();
    switch (number % 4) {
      case 0 -> frame = noise;
      case 1 -> frame = new WireWriter().bytes(bareHeader()).bytes(noise).toBytes();
      case 2 -> frame = Arrays.copyOf(frame, 1 + random.nextInt(frame.length - 1));
      default -> {
        for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
          frame[random.nextInt(frame.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
      }
    }
    means.transmitter().send(frame);
  }

  /** False pieces under the names of the latest events: as beads, and plain. */
  void poison(int number) {
    List<Event> events = means.hearsay().events;
    List<Piece> pieces = new ArrayList<>();
    for (Event event : events.subList(Math.max(0, events.size() - 4), events.size())) {
      pieces.addAll(Piece.allOf(event));
    }
    byte[] poison = means.randomBytes(Piece.BYTES);
    Item item =
        number % 2 == 0
            ? new Item.Bead(means.oneOf(pieces), poison, number, false)
            : new Item.Slice(means.oneOf(pieces), poison, false, false, 0);
    means.transmitter().say(means.alias(), item);
  }

  /** False pieces of the last few events that need several frames: plain, and as beads. */
  void smear(int number) {
    List<Event> targets =
        means.hearsay().events.stream()
            .filter(event -> event.bytes().length > Transmitter.MTU)
            .toList();
    if (targets.isEmpty()) {
      smearUnseen(number);
      return;
    }
    Event target = means.oneOf(targets.subList(Math.max(0, targets.size() - 3), targets.size()));
    Item.Bead real = means.oneOf(PieceVerifier.of(target, false));
    Item.Bead bead =
        new Item.Bead(real.piece(), means.randomBytes(real.bytes().length), real.next(), false);
    means.transmitter().say(means.alias(), number % 2 == 0 ? bead : bead.asSlice());
  }

  /** It asks for no lost piece, so it may have heard only parts of every long event. */
  private void smearUnseen(int number) {
    Piece heard = means.hearsay().lastPiece;
    if (heard == null) return;
    Piece piece = new Piece(heard.hint(), heard.count(), means.random().nextInt(heard.count()));
    Item.Bead bead =
        new Item.Bead(piece, means.randomBytes(Piece.BYTES), means.random().nextLong(), false);
    means.transmitter().say(means.alias(), number % 2 == 0 ? bead : bead.asSlice());
  }

  /** In turn, at the end of the hub's stream: a false mix, false names, and a leap ahead. */
  void splice(int number) {
    Item.Span last = lastSpan();
    int end = last.end();
    Item item =
        switch (number % 3) {
          case 0 ->
              new Item.Mix(
                  last.from(), end, number & 0xff, means.randomBytes(CodingWindow.ROW_BYTES));
          case 1 -> new Item.Index(end + 16, List.of(madeUpName(), madeUpName()), true);
          default ->
              new Item.Index(
                  end + means.random().nextInt(CodingWindow.SPAN_CELLS_MAX), List.of(), true);
        };
    means.transmitter().say(means.hub(), item);
  }

  /** Asks the hub for all the mixes and names that one request can. */
  void more(int number) {
    int namesFrom = number % 2 == 0 ? 0 : Item.More.NO_NAMES;
    means
        .transmitter()
        .say(means.madeUpName(), new Item.More(means.hub(), Item.More.MIXES_MAX, namesFrom));
  }

  /** An item that it has heard, changed at random until it is well formed again. */
  void babble() {
    byte[] frame;
    do {
      frame = heardFrame();
      byte[] edges = {0, 1, 127, -128, -1, (byte) means.random().nextInt()};
      if (frame.length == bareHeader().length) break;
      for (int changes = 1 + means.random().nextInt(3); changes > 0; changes--) {
        int at = means.random().nextInt(Math.min(frame.length, 24));
        frame[at] = edges[means.random().nextInt(edges.length)];
      }
    } while (Hearsay.itemsOf(frame).isEmpty());
    means.transmitter().send(frame);
  }

  private Item.Span lastSpan() {
    List<Hearsay.Said<Item.Mix>> said = means.hearsay().said(Item.Mix.class);
    return said.isEmpty() ? new Item.Index(0, List.of(), false) : said.get(said.size() - 1).item();
  }

  private Item.Name madeUpName() {
    return new Item.Name(means.random().nextInt(), CodingWindow.COLUMNS);
  }

  private byte[] heardFrame() {
    List<Frame> heard = means.hearsay().frames;
    return heard.isEmpty() ? bareHeader() : means.oneOf(heard).encode();
  }

  private byte[] bareHeader() {
    Device own = means.device();
    return new Frame(Frame.tagOf(own.venue()), own.id(), false, List.of()).encode();
  }
}
