package harbor.cli.venue.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Has dnsmasq answer every question about the gateways' names by itself. With only a hosts file it
 * passes on those for AAAA and HTTPS records, and a browser waits for them while the uplink is
 * dead.
 */
public final class DnsmasqFile {
  private DnsmasqFile() {}

  /** Empty if the badges link to no name. */
  public static List<String> lines(HostNames names) {
    List<String> records = new ArrayList<>();
    Set<String> local = new LinkedHashSet<>();
    for (String line : names.hostsFile()) {
      List<String> words = Arrays.asList(line.split(" ", -1));
      for (String name : words.subList(1, words.size())) {
        records.add("host-record=" + name + "," + words.get(0));
        local.add("local=/" + name + "/");
      }
    }
    if (records.isEmpty()) return records;
    List<String> lines = new ArrayList<>();
    lines.add("# For dnsmasq 2.86 or later, in /etc/dnsmasq.d. It answers these names by itself.");
    lines.addAll(records);
    lines.addAll(local);
    lines.add("# Other names below it, such as the home servers', are looked up as usual.");
    lines.add("server=/*." + names.sharedName() + "/#");
    return lines;
  }
}
