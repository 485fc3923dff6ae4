package harbor.sync.parcel;

import harbor.sync.frame.Item;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Lets a test that listens to the air read parcels, deflated or not. */
public final class Parcels {
  private Parcels() {}

  /** The bytes of each event that these shares of one parcel give. */
  public static List<byte[]> contentsOf(List<Item.Share> shares) {
    NavigableMap<Integer, byte[]> byIndex = new TreeMap<>();
    for (Item.Share share : shares) byIndex.put(share.index(), share.bytes());
    return FecBlock.from(shares.get(0).size(), byIndex).contents();
  }
}
