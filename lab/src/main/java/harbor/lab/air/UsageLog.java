package harbor.lab.air;

import harbor.lab.record.Activity;
import harbor.lab.record.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Looks at this machine's stations once a second, for what lasts: power, scans and connections. */
final class UsageLog {
  private record Pair(String one, String other) {}

  private final List<Station> stations;
  private final List<Usage.Connection> ended = new ArrayList<>();
  private Map<Pair, Long> openSince = new LinkedHashMap<>();
  private long lastSecond;

  UsageLog(List<Station> stations) {
    this.stations = stations;
  }

  void sample(long second) {
    lastSecond = second;
    Map<Pair, Long> before = openSince;
    openSince = new LinkedHashMap<>();
    for (Station station : stations) {
      if (!station.isOn() || station.standsIn()) continue;
      station.activity.add(Activity.SECONDS, 1);
      station.activity.add(Activity.SCAN_SECONDS, station.listeningShare());
      PhoneRadio radio = station.bluetooth();
      for (Station other : radio == null ? List.<Station>of() : radio.partners()) {
        station.activity.add(Activity.CONNECTION_SECONDS, 1);
        Pair pair = new Pair(station.id, other.id);
        if (station.address < other.address) openSince.put(pair, before.getOrDefault(pair, second));
      }
    }
    before.keySet().removeAll(openSince.keySet());
    ended.addAll(endingNow(before));
  }

  Usage read() {
    Map<String, Map<Activity, Double>> screenOn = new HashMap<>();
    Map<String, Map<Activity, Double>> screenOff = new HashMap<>();
    for (Station station : stations) {
      if (station.standsIn()) continue;
      screenOn.put(station.id, station.activity.read(true));
      screenOff.put(station.id, station.activity.read(false));
    }
    screenOn.values().removeIf(Map::isEmpty);
    screenOff.values().removeIf(Map::isEmpty);
    List<Usage.Connection> all = new ArrayList<>(ended);
    all.addAll(endingNow(openSince));
    return new Usage(screenOn, screenOff, all);
  }

  private List<Usage.Connection> endingNow(Map<Pair, Long> since) {
    List<Usage.Connection> connections = new ArrayList<>();
    since.forEach(
        (pair, from) ->
            connections.add(new Usage.Connection(pair.one, pair.other, from, lastSecond)));
    return connections;
  }
}
