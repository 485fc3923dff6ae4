package harbor.sync;

import harbor.sync.frame.AirPlan;
import harbor.sync.frame.Item;
import harbor.sync.frame.Root;
import harbor.sync.link.Demand;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What peers say of their place in a tree. */
public final class Stands {
  public static final Item.Stand CHILD =
      new Item.Stand(Root.well(1), List.of(0), Item.Role.PARENT, AirPlan.LISTENERS_FEED);

  public static final Item.Subscribe ALL_ROOMS = new Item.Subscribe(Map.of(), true, 0);

  private Stands() {}

  public static Item.Stand well(int name, AirPlan plan) {
    return new Item.Stand(Root.well(name), List.of(), Item.Role.NONE, plan);
  }

  /** These rooms, and no others. */
  public static Item.Subscribe rooms(List<Integer> rooms) {
    Map<Integer, Integer> readers = new LinkedHashMap<>();
    for (int room : rooms) readers.put(room, 1);
    return new Item.Subscribe(readers, false, Demand.checksum(rooms));
  }
}
