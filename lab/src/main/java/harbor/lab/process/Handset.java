package harbor.lab.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import harbor.lab.air.Station;
import harbor.lab.json.Fields;
import harbor.lab.scenario.NodeSpec;
import harbor.lab.share.Share;
import harbor.lab.tether.Tether;
import harbor.node.link.Network;
import harbor.sync.link.Link;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's hardware, whatever its role: a disk, and a JVM that runs on it while it has power. */
public final class Handset {
  final Disk disk;
  private final Fleet fleet;
  private final NodeSpec spec;
  private final Path log;
  private @Nullable Life life;
  private volatile Jvm.Usage usage = Jvm.Usage.NONE;

  Handset(Fleet fleet, NodeSpec spec, Path logs) throws IOException {
    this.fleet = fleet;
    this.spec = spec;
    String name = URLEncoder.encode(spec.id(), UTF_8);
    this.disk =
        new Disk(
            fleet.workshop.scratch.resolve(name + ".node"), fleet.setup().cast().device(spec.id()));
    this.log =
        Files.writeString(
            logs.resolve(name + ".log"), "", CREATE, fleet.resumes ? APPEND : TRUNCATE_EXISTING);
  }

  String id() {
    return spec.id();
  }

  /** The node hears nobody until its life is told to go on the air. */
  public Life switchOn() {
    Station station = fleet.air().station(spec.id());
    try {
      Tether tether = new Tether(station, fleet.network, fleet.time, fleet::homeAddress);
      life = new Life(fleet, this, tether, arguments(station, tether), log);
      return life;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void switchOff() {
    if (life != null) life.end();
    life = null;
  }

  /** Null while it is off. */
  @Nullable Life life() {
    return life;
  }

  void spent(Jvm.Usage more) {
    usage = usage.followedBy(more);
  }

  /** Of the lives that have ended. */
  Jvm.Usage usage() {
    return usage;
  }

  private List<String> arguments(Station station, Tether tether) {
    List<String> words = new ArrayList<>(List.of(Fields.nameOf(spec.role())));
    words.add("--data=" + disk.folder);
    words.add("--clock-skew-ms=" + Math.round(spec.clockSkewSeconds() * 1000));
    // The socket that it talks to says who it is, so any station number will do.
    words.addAll(List.of("--api-port=0", "--no-lan", "--station=0"));
    boolean isHome = spec.role() == NodeSpec.Role.HOME;
    if (isHome) words.add("--listen=" + Network.name(Share.toBind(fleet.share.home())));
    for (Link link : station.links()) {
      if (link.medium() != Link.Medium.INTERNET) words.add("--radio=" + tether.radioOption(link));
      else if (!isHome) words.add("--home=127.0.0.1:" + tether.homePort());
    }
    return words;
  }
}
