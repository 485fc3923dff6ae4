package harbor.cli.role;

import harbor.node.link.lan.Subnet;
import harbor.node.link.radio.RadioSpec;
import harbor.node.postgres.DatabaseUrl;
import harbor.sync.link.Link;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the values of the roles' options. */
final class Values {
  private static final Pattern HOST_PORT = Pattern.compile("(?:\\[(.+)]|([^:]+)):(\\d{1,5})");
  private static final Pattern RADIO =
      Pattern.compile("(bluetooth|wifi):(broadcast|unicast|both):(\\d{1,5})@(.+)");
  private static final Pattern SIZE = Pattern.compile("(\\d{1,9})([KMG])");
  private static final Pattern SUBNET = Pattern.compile("(\\d+(?:\\.\\d+){3})/([12]?\\d|3[012])");
  private static final int PORT_MAX = 65_535;

  private Values() {}

  static final class Port implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (text.matches("\\d{1,5}") && Integer.parseInt(text) <= PORT_MAX)
        return Integer.valueOf(text);
      throw new TypeConversionException("'" + text + "' is not a port");
    }
  }

  /** Not looked up yet: a node must start while the internet is down. */
  static final class Name implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      Matcher parts = match(HOST_PORT, text, "HOST:PORT");
      String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
      return InetSocketAddress.createUnresolved(host, new Port().convert(parts.group(3)));
    }
  }

  /** One server under several names, as when it has a standby. */
  record Names(List<InetSocketAddress> all) {}

  static final class NameList implements ITypeConverter<Names> {
    @Override
    public Names convert(String text) {
      return new Names(Stream.of(text.split(",", -1)).map(new Name()::convert).toList());
    }
  }

  static final class Database implements ITypeConverter<DatabaseUrl> {
    @Override
    public DatabaseUrl convert(String text) {
      try {
        return new DatabaseUrl(text);
      } catch (IllegalArgumentException e) {
        // Picocli would repeat the text after any other exception.
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class Address implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      return lookUp(text, InetAddress.class);
    }
  }

  static final class Ipv4Subnet implements ITypeConverter<Subnet> {
    @Override
    public Subnet convert(String text) {
      Matcher parts = match(SUBNET, text, "like 198.51.100.0/24");
      InetAddress address = lookUp(parts.group(1) + ":0", Inet4Address.class).getAddress();
      return Subnet.of(address, Integer.parseInt(parts.group(2)));
    }
  }

  static final class Radio implements ITypeConverter<RadioSpec> {
    @Override
    public RadioSpec convert(String text) {
      Matcher parts = match(RADIO, text, "like bluetooth:broadcast:244@HOST:PORT");
      try {
        return new RadioSpec(
            Link.Medium.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
            parts.group(2).equals("unicast") ? Link.Mode.UNICAST : Link.Mode.BROADCAST,
            parts.group(2).equals("both"),
            Integer.parseInt(parts.group(3)),
            lookUp(parts.group(4), Inet4Address.class));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      Matcher parts = match(SIZE, text.toUpperCase(Locale.ROOT), "a size like 500K, 200M or 2G");
      return Long.parseLong(parts.group(1)) << 10 * (1 + "KMG".indexOf(parts.group(2)));
    }
  }

  private static InetSocketAddress lookUp(String text, Class<? extends InetAddress> family) {
    InetSocketAddress name = new Name().convert(text);
    try {
      for (InetAddress address : InetAddress.getAllByName(name.getHostString())) {
        if (family.isInstance(address)) return new InetSocketAddress(address, name.getPort());
      }
    } catch (UnknownHostException e) {
      throw new TypeConversionException("no host is called '" + name.getHostString() + "'");
    }
    throw new TypeConversionException("'" + name.getHostString() + "' has no IPv4 address");
  }

  private static Matcher match(Pattern pattern, String text, String expected) {
    Matcher parts = pattern.matcher(text);
    if (parts.matches()) return parts;
    throw new TypeConversionException("'" + text + "' is not " + expected);
  }
}
