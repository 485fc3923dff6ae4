package harbor.node.link.badge;

import harbor.node.link.lan.LocalNetwork;
import harbor.room.identity.PrintedBadge;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A badge's code, and the addresses that are printed after it for a phone that has met nobody yet:
 * {@code harbor:badge/1/CODE?home=HOST:PORT+...&gw=ADDRESS+...}. A plus stands for a comma, which
 * would split a cell of a CSV file. The addresses are not signed. A false one gains nothing, since
 * whoever answers must show a badge or events of the venue.
 *
 * @param home the home servers, or ""
 * @param gateways their IP addresses on the venue's network, or ""
 */
public record BadgeLink(PrintedBadge printed, String home, String gateways) {
  private static final Pattern LINK =
      Pattern.compile("(harbor:badge/\\d+/[\\w-]*)(\\?[\\w.:+=&\\[\\]-]*)?");
  private static final Pattern HOST_AND_PORT =
      Pattern.compile("\\[?([\\w.:-]+?)\\]?:([1-9]\\d{0,4})");
  private static final Pattern IPV4 =
      Pattern.compile("((25[0-5]|2[0-4]\\d|1?\\d?\\d)(\\.(?!$)|$)){4}");
  private static final int PORT_MAX = 65_535;
  public static final int HOMES_MAX = 8;

  /**
   * Finds a badge in any text, such as a web link that ends with it. Returns null if there is none.
   *
   * @throws harbor.room.wire.Malformed if its code is damaged
   */
  public static @Nullable BadgeLink find(String text) {
    Matcher link = LINK.matcher(text.replaceAll("\\s", ""));
    if (!link.find()) return null;
    String query = String.valueOf(link.group(2));
    return new BadgeLink(
        PrintedBadge.parse(link.group(1)), parameter(query, "home"), parameter(query, "gw"));
  }

  /** It holds the badge's secret. */
  public String text() {
    String query =
        (home.isEmpty() ? "" : "&home=" + home) + (gateways.isEmpty() ? "" : "&gw=" + gateways);
    return printed.code() + query.replaceFirst("&", "?").replace(',', '+');
  }

  /** Reads HOST:PORT,HOST:PORT without looking up any name, and skips what makes no sense. */
  public static List<InetSocketAddress> addressesIn(String list) {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String each : list.split(",", -1)) {
      Matcher parts = HOST_AND_PORT.matcher(each.trim());
      if (!parts.matches() || addresses.size() == HOMES_MAX) continue;
      int port = Integer.parseInt(parts.group(2));
      if (port <= PORT_MAX) addresses.add(InetSocketAddress.createUnresolved(parts.group(1), port));
    }
    return addresses;
  }

  /** Reads ADDRESS,ADDRESS and skips all else, so that no name is looked up. */
  @SuppressWarnings("AddressSelection")
  public static List<InetSocketAddress> gatewaysIn(String list) {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (String each : list.split(",", -1)) {
      if (isAddress(each)) addresses.add(new InetSocketAddress(each, LocalNetwork.GATEWAY_PORT));
    }
    return addresses;
  }

  /** Whether it is an IPv4 address, or an IPv6 one without brackets or a zone. */
  public static boolean isAddress(String text) {
    return IPV4.matcher(text).matches()
        || (text.matches("[\\p{XDigit}:]+") && NetUtil.isValidIpV6Address(text));
  }

  private static String parameter(String query, String name) {
    Matcher value = Pattern.compile("[?&]" + name + "=([^&]*)").matcher(query);
    return value.find() ? value.group(1).replace('+', ',') : "";
  }
}
