package harbor.lab.bench.clients;

import com.fasterxml.jackson.databind.ObjectMapper;
import harbor.lab.json.Fields;
import harbor.node.link.badge.BadgeLink;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link VenueBenchmark} puts on nodes that run elsewhere. docs/load-test.md has its file.
 *
 * @param homes the addresses of their client APIs, as for the gateways
 * @param rate messages a second, in the whole venue
 * @param arrivalSeconds from the start until the first stage, for signing in and entering rooms
 * @param settleSeconds from the last stage until everyone must have everything
 * @param pages null if the browsers only follow, talk and join
 */
record VenuePlan(
    long seed,
    List<InetSocketAddress> homes,
    List<InetSocketAddress> gateways,
    List<Share> shares,
    int rooms,
    int talkers,
    int rate,
    int arrivalSeconds,
    List<Stage> stages,
    int settleSeconds,
    @Nullable Pages pages) {
  private static final int COUNT_MAX = 60_000;
  private static final int PORT_MAX = 65_535;
  private static final int NIGHT_HOURS_MAX = 48;

  /** What kind of node somebody's app talks to. */
  enum Place {
    HOME,
    GATEWAY,
    PHONE
  }

  /**
   * The people whom one process plays.
   *
   * @param firstPort of their phones, which are on that process's machine, at consecutive ports
   * @param from which of its machine's addresses it calls from; null for any
   */
  record Share(Place at, int people, int firstPort, @Nullable String from) {}

  /**
   * Meanwhile so many more browsers join the keynote.
   *
   * @param rate in place of the plan's, unless it is 0
   * @param byOthers only those talk who are not among the plan's talkers
   * @param opens how many pages open that have been closed for a night
   * @param bans from the venue, of people in the stored talk, as are the erasures
   */
  record Stage(
      String name,
      int seconds,
      int joins,
      int rate,
      boolean byOthers,
      int opens,
      int bans,
      int erasures,
      boolean hasBackup) {}

  /**
   * The browsers are {@link AppPage}s, and the stores have {@link CrowdsPast}.
   *
   * @param inSession the part of them that has its own room on the screen
   * @param roomsRead for how many rooms each has stored read marks
   */
  record Pages(
      double inSession, double inAnnouncements, int roomsRead, int nightHours, int privateRooms) {}

  static VenuePlan read(Path file) throws IOException {
    Fields fields = new Fields(new ObjectMapper().readTree(file.toFile()), file + ": ");
    VenuePlan plan =
        new VenuePlan(
            fields.whole("seed"),
            addresses(fields, "homes"),
            addresses(fields, "gateways"),
            fields.objects("shares", VenuePlan::share),
            fields.whole("rooms", 1, COUNT_MAX),
            fields.whole("talkers", 1, COUNT_MAX),
            fields.whole("rate", 1, COUNT_MAX),
            fields.count("arrival_s"),
            fields.objects("stages", VenuePlan::stage),
            fields.count("settle_s"),
            fields.has("pages") ? pages(fields.object("pages")) : null);

    if (plan.shares.isEmpty() || plan.shares.get(0).at == Place.PHONE)
      throw fields.wrong("shares", "the first must be of browsers, since it has the organiser");
    if (plan.homes.isEmpty() != plan.sharesAt(Place.HOME).isEmpty()
        || plan.gateways.isEmpty() != plan.sharesAt(Place.GATEWAY).isEmpty())
      throw fields.wrong(
          "shares", "there must be browsers at just the kinds of server that are listed");
    if (plan.firstPersonOf(plan.shares.size()) > COUNT_MAX)
      throw fields.wrong("shares", "more than " + COUNT_MAX + " people");
    int browsers = plan.peopleAt(Place.HOME) + plan.peopleAt(Place.GATEWAY);
    if (plan.joins() > browsers) throw fields.wrong("stages", "more joins than browsers");
    if (plan.opens() > 0 && plan.pages == null) throw fields.wrong("stages", "opens needs pages");
    if (plan.opens() > 0 && plan.opens() + Math.max(plan.talkers, plan.joins()) > browsers)
      throw fields.wrong("stages", "opens needs browsers that neither talk nor join");
    if (plan.pages != null && plan.pages.privateRooms > 0 && browsers < 2)
      throw fields.wrong("pages", "a private room needs two browsers");
    if (plan.talkers + plan.opens() >= plan.firstPersonOf(plan.shares.size())
        && plan.stages.stream().anyMatch(Stage::byOthers))
      throw fields.wrong("stages", "by_others needs people who are not talkers");
    return plan;
  }

  private static List<InetSocketAddress> addresses(Fields fields, String key) {
    List<InetSocketAddress> all = new ArrayList<>();
    for (String text : fields.texts(key)) {
      List<InetSocketAddress> found = BadgeLink.addressesIn(text);
      if (found.size() != 1) throw fields.wrong(key, "'" + text + "' is not HOST:PORT");
      all.addAll(found);
    }
    return all;
  }

  private static Share share(Fields fields) {
    Place at = fields.choice("at", Place.values());
    int people = fields.whole("people", 1, COUNT_MAX);
    return new Share(
        at,
        people,
        at == Place.PHONE ? fields.whole("first_port", 1, PORT_MAX + 1 - people) : 0,
        fields.textOrNull("from"));
  }

  private static Stage stage(Fields fields) {
    return new Stage(
        fields.text("name"),
        fields.whole("seconds", 1, COUNT_MAX),
        countOrNone(fields, "joins"),
        fields.has("rate") ? fields.whole("rate", 1, COUNT_MAX) : 0,
        fields.flag("by_others"),
        countOrNone(fields, "opens"),
        countOrNone(fields, "bans"),
        countOrNone(fields, "erasures"),
        fields.flag("backup"));
  }

  private static int countOrNone(Fields fields, String key) {
    return fields.has(key) ? fields.whole(key, 0, COUNT_MAX) : 0;
  }

  private static Pages pages(Fields fields) {
    Pages pages =
        new Pages(
            fields.number("in_session", 0, 1),
            fields.number("in_announcements", 0, 1),
            fields.whole("rooms_read", 1, COUNT_MAX),
            fields.whole("night_hours", 1, NIGHT_HOURS_MAX),
            fields.whole("private_rooms", 0, COUNT_MAX));
    if (pages.inSession + pages.inAnnouncements > 1)
      throw fields.wrong("in_announcements", "a page shows one room at a time");
    return pages;
  }

  /** The nodes that a share's people call. Their names are looked up now. */
  @SuppressWarnings("AddressSelection")
  List<InetSocketAddress> nodesOf(Share share) {
    if (share.at == Place.PHONE)
      return IntStream.range(0, share.people)
          .mapToObj(
              i -> new InetSocketAddress(InetAddress.getLoopbackAddress(), share.firstPort + i))
          .toList();
    return (share.at == Place.HOME ? homes : gateways)
        .stream().map(each -> new InetSocketAddress(each.getHostString(), each.getPort())).toList();
  }

  static String nameOf(InetSocketAddress server) {
    return server.getHostString() + ":" + server.getPort();
  }

  static String phoneName(int share, int phone) {
    return "phone-" + share + "-" + phone;
  }

  List<Integer> sharesAt(Place place) {
    return IntStream.range(0, shares.size())
        .filter(i -> shares.get(i).at == place)
        .boxed()
        .toList();
  }

  int peopleAt(Place place) {
    return shares.stream().filter(each -> each.at == place).mapToInt(Share::people).sum();
  }

  /** People are numbered from 0, through all shares. */
  int firstPersonOf(int share) {
    return shares.subList(0, share).stream().mapToInt(Share::people).sum();
  }

  /** In the end: those who join it, the phones and the organiser. */
  int keynoteMembers() {
    return joins() + peopleAt(Place.PHONE) + 1;
  }

  /** Of the crowd and the servers. Those of the stored talk come after them. */
  int badges() {
    return firstPersonOf(shares.size()) + homes.size() + gateways.size();
  }

  int opens() {
    return stages.stream().mapToInt(Stage::opens).sum();
  }

  int joins() {
    return stages.stream().mapToInt(Stage::joins).sum();
  }
}
