package harbor.sync.fetch;

import harbor.room.identity.DeviceId;
import harbor.sync.coding.Mixer;
import harbor.sync.frame.Frame;
import harbor.sync.frame.Item;
import harbor.sync.frame.Piece;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Orders that the same few mixes can fill, because no one neighbour wants many of them. */
final class Batch {
  final List<Order> orders = new ArrayList<>();
  private final Map<DeviceId, Integer> countByAsker = new HashMap<>();

  private final int depth;
  private int nameBytesLeft;
  private int pieceCount;

  Batch(Order first, int roomBytes) {
    nameBytesLeft = Math.min(200, roomBytes - Mixer.OVERHEAD_BYTES);
    depth = Collections.max(first.countByAsker.values());
    add(first);
  }

  boolean isOpen() {
    return orders.get(0).mixable && nameBytesLeft >= 5;
  }

  void offer(Order order) {
    if (!order.mixable || order.nameBytes() > nameBytesLeft) return;
    if (pieceCount + order.pieces.size() > Frame.PIECES_MAX) return;
    for (Map.Entry<DeviceId, Integer> wish : order.countByAsker.entrySet()) {
      if (countByAsker.getOrDefault(wish.getKey(), 0) + wish.getValue() > depth) return;
    }
    add(order);
  }

  boolean isWorthMixing() {
    return orders.get(0).mixable && nameBytesLeft >= 0 && depth < pieceCount;
  }

  List<Item.Repair> mixes(Random random, boolean bulk) {
    Mixer mixer = new Mixer();
    for (Order order : orders) for (Piece piece : order.pieces) mixer.add(piece, order.event);

    List<Item.Repair> mixes = new ArrayList<>();
    while (mixes.size() < depth) mixes.add(mixer.mix(random, bulk));
    return mixes;
  }

  private void add(Order order) {
    orders.add(order);
    nameBytesLeft -= order.nameBytes();
    pieceCount += order.pieces.size();
    order.countByAsker.forEach((asker, count) -> countByAsker.merge(asker, count, Integer::sum));
  }
}
