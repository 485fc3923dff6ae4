package harbor.cli.venue.plan;

import harbor.cli.words.Phrases;
import harbor.matrix.view.HouseRules;
import harbor.node.link.badge.BadgeLink;
import harbor.room.event.Body;
import harbor.room.identity.Badge;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the venue file and the CSV ask for, checked whole before anything is made.
 *
 * @param wifi the name of the venue's network, or empty
 * @param languages those of the sign. The first is that of the badges
 * @param address where attendees' browsers find the app, without a closing slash
 * @param certificate null if the servers are given theirs by hand, or need none
 * @param home the HOST:PORT that gateways dial, and after commas those of further home servers
 * @param gatewayAddresses the IP addresses of the first gateways, on the venue's network
 * @param holders the machines, then the people
 * @param desks the keys of the gateways that also issue badges
 * @param givesRoles whether the files say who organises. If not, all keep the role that they have
 * @param rooms the announcements first
 * @param unreadableTalks the ids of those that the schedule has, and that were skipped
 * @param listsAttendees whether servers find people by their badges' names before they sign in
 * @param poster null unless people may enter without a badge
 * @param rules the values of the {@link HouseRules}, by their keys
 */
public record Plan(
    String name,
    String wifi,
    List<String> languages,
    @Nullable URI address,
    @Nullable CertificateFolder certificate,
    @Nullable String home,
    List<String> gatewayAddresses,
    List<Holder> holders,
    List<String> desks,
    boolean givesRoles,
    List<RoomPlan> rooms,
    List<String> unreadableTalks,
    boolean listsAttendees,
    @Nullable PosterPlan poster,
    Map<String, String> rules) {
  /** As in Matrix. */
  static final int ROOM_NAME_BYTES_MAX = 255;

  private static final int NAME_BYTES_MAX = 100;
  private static final int WIFI_BYTES_MAX = 32;
  private static final int PRINTED_GATEWAYS_LENGTH_MAX = 160;
  private static final int PORT_MAX = 65_535;
  private static final String HOST_AND_PORT =
      "(?:[\\p{Alnum}]+(?:[.-]+[\\p{Alnum}]+)*|\\[[\\p{XDigit}:]+])(?::([1-9]\\d{0,4}))?";
  private static final Pattern HOME = Pattern.compile(HOST_AND_PORT);
  private static final Pattern ADDRESS = Pattern.compile("https?://" + HOST_AND_PORT + "/?");
  private static final String USUAL_HOME_PORT = ":8428";

  public static Plan read(Path venueFile, Path csv, Consumer<String> notes) throws IOException {
    List<Section> sections = Section.read(venueFile, notes);
    Section top = sections.get(0);
    top.allowOnly(
        "name",
        "wifi",
        "languages",
        "address",
        "certificate",
        "home",
        "gateways",
        "gateway-addresses",
        "desks",
        "organisers",
        "list-attendees",
        "poster",
        "poster-cap",
        "poster-rate",
        HouseRules.Limit.MESSAGES.key,
        HouseRules.Limit.ROOMS.key,
        HouseRules.CONDUCT,
        HouseRules.PRIVACY,
        "programme",
        "programme-rooms",
        "time-zone");
    String name = top.text("name", NAME_BYTES_MAX, "");
    if (name.isEmpty()) throw top.place().mistake("the venue needs a name, like: name = DevFest");
    URI address = address(top.get("address"));
    String home = home(top.get("home"));
    List<Holder> holders = new ArrayList<>();
    for (int number = 1; home != null && number <= home.split(",", -1).length; number++)
      holders.add(Holder.home(top.get("home").place(), number));
    holders.addAll(gateways(top.get("gateways")));
    List<Holder> desks = gateways(top.get("desks"));
    for (Holder desk : desks)
      if (holders.stream().noneMatch(each -> each.key().equals(desk.key()))) holders.add(desk);
    PosterPlan poster = PosterPlan.read(top, holders.size());
    Attendees attendees = new Attendees(csv, takeFormat(sections), top.get("organisers"), notes);
    holders.addAll(attendees.people());
    List<String> unreadableTalks = new ArrayList<>();
    return new Plan(
        name,
        top.text("wifi", WIFI_BYTES_MAX, ""),
        languages(top.get("languages")),
        address,
        CertificateFolder.read(top.get("certificate"), address),
        home,
        gatewayAddresses(top),
        holders,
        desks.stream().map(Holder::key).toList(),
        attendees.givesRoles(),
        Programme.addTo(rooms(sections, attendees, notes), top, unreadableTalks, notes),
        unreadableTalks,
        isYes(top.get("list-attendees")),
        poster,
        RulesPlan.read(top));
  }

  private static boolean isYes(Section.Value value) throws IOException {
    if (value.text().equalsIgnoreCase("yes")) return true;
    if (value.text().isEmpty() || value.text().equalsIgnoreCase("no")) return false;
    throw value.place().mistake("expected yes or no");
  }

  /** Removes and returns the section on the list of attendees. */
  private static Section takeFormat(List<Section> sections) {
    for (int i = 0; i < sections.size(); i++) {
      if (sections.get(i).heading().equalsIgnoreCase("attendees")) return sections.remove(i);
    }
    return new Section(sections.get(0).place(), "attendees", Map.of());
  }

  /** What a badge's QR code holds: a link if there can be one, since any camera opens that. */
  public String link(PrintedBadge badge) {
    String code = new BadgeLink(badge, home == null ? "" : home, printedGateways(badge)).text();
    return address == null ? code : address + "/#badge=" + code;
  }

  /**
   * Forty addresses would make a code that no camera reads, so a badge has as many as fit, from a
   * place of its own in the list. The app learns the rest from the announcements.
   */
  private String printedGateways(PrintedBadge badge) {
    List<String> hosts = new ArrayList<>(gatewayHosts());
    if (String.join(",", hosts).length() <= PRINTED_GATEWAYS_LENGTH_MAX)
      return String.join(",", hosts);
    Collections.rotate(hosts, badge.badge().user().number());
    String all = String.join(",", hosts);
    return all.substring(0, all.lastIndexOf(',', PRINTED_GATEWAYS_LENGTH_MAX));
  }

  /** For a server's badge file. Its start script names the home server. */
  public String codeWithGateways(PrintedBadge badge) {
    return new BadgeLink(badge, "", String.join(",", gatewayHosts())).text();
  }

  /** The HOST:PORT of each home server, in the order of their badges. */
  public List<String> homes() {
    return home == null ? List.of() : List.of(home.split(",", -1));
  }

  /** The gateways' IP addresses, as far as the venue file gives or implies them. */
  public List<String> gatewayHosts() {
    String linked = address == null ? "" : String.valueOf(address.getHost());
    return gatewayAddresses.isEmpty() && isIpv4(linked) ? List.of(linked) : gatewayAddresses;
  }

  private static List<String> languages(Section.Value value) throws IOException {
    for (String language : value.items()) {
      if (Phrases.LANGUAGES.contains(language)) continue;
      throw value
          .place()
          .mistake("'" + language + "' is none of " + String.join(", ", Phrases.LANGUAGES));
    }
    return value.items().isEmpty() ? List.of("en") : value.items().stream().distinct().toList();
  }

  private static @Nullable URI address(Section.Value value) throws IOException {
    if (value.text().isEmpty()) return null;
    match(ADDRESS, value, "http://192.168.1.2:8008 or https://chat.example.org");
    String text = value.place().text("the address", value.text(), NAME_BYTES_MAX);
    try {
      return URI.create(text.replaceAll("/$", ""));
    } catch (IllegalArgumentException e) {
      throw value.place().mistake("'" + text + "' is not an address");
    }
  }

  private static @Nullable String home(Section.Value value) throws IOException {
    if (value.text().isEmpty()) return null;
    List<String> names = new ArrayList<>();
    for (String name : value.text().split(" *, *", -1)) {
      Section.Value one = new Section.Value(value.place(), name);
      boolean hasPort = match(HOME, one, "chat.example.org or 203.0.113.7:8428").group(1) != null;
      String whole = hasPort ? name : name + USUAL_HOME_PORT;
      if (names.contains(whole)) throw value.place().mistake("'" + name + "' is there twice");
      names.add(whole);
    }
    if (names.size() > BadgeLink.HOMES_MAX)
      throw value.place().mistake("a venue has " + BadgeLink.HOMES_MAX + " home servers at most");
    return String.join(",", names);
  }

  private static Matcher match(Pattern pattern, Section.Value value, String example)
      throws IOException {
    Matcher parts = pattern.matcher(value.text());
    if (parts.matches()
        && (parts.group(1) == null || Integer.parseInt(parts.group(1)) <= PORT_MAX)) {
      return parts;
    }
    throw value.place().mistake("'" + value.text() + "' should look like " + example);
  }

  private static List<String> gatewayAddresses(Section top) throws IOException {
    Section.Value value = top.get("gateway-addresses");
    if (value.items().size() > top.get("gateways").items().size()) {
      throw value.place().mistake("there are more addresses than gateways");
    }
    for (String address : value.items()) {
      if (!BadgeLink.isAddress(address)) {
        throw value.place().mistake("'" + address + "' should look like 192.168.1.2 or fd00::2");
      }
    }
    return value.items();
  }

  static boolean isIpv4(String text) {
    return (text + ".").matches("((25[0-5]|2[0-4]\\d|1?\\d?\\d)\\.){4}");
  }

  private static List<Holder> gateways(Section.Value value) throws IOException {
    List<Holder> gateways = new ArrayList<>();
    for (String name : value.items()) {
      value.place().text("a gateway's name", name, Badge.NAME_BYTES_MAX);
      Holder gateway = Holder.machine(value.place(), Role.GATEWAY, name);
      if (gateways.stream().anyMatch(each -> each.key().equals(gateway.key()))) {
        throw value.place().mistake("two gateways are called '" + name + "'");
      }
      gateways.add(gateway);
    }
    return gateways;
  }

  private static List<RoomPlan> rooms(
      List<Section> sections, Attendees attendees, Consumer<String> notes) throws IOException {
    List<RoomPlan> rooms = new ArrayList<>();
    for (Section section : sections.subList(1, sections.size())) {
      RoomPlan room = room(section, attendees, notes);
      requireNew(room, rooms);
      rooms.add(room.isAnnouncements() ? 0 : rooms.size(), room);
    }
    if (rooms.stream().noneMatch(RoomPlan::isAnnouncements)) {
      RoomPlan usual = new RoomPlan(sections.get(0).place(), true, "Announcements", "", List.of());
      for (RoomPlan room : rooms) {
        if (!room.name().equalsIgnoreCase(usual.name())) continue;
        throw room.place().mistake("that room's heading is just [announcements]");
      }
      rooms.add(0, usual);
    }
    return rooms;
  }

  private static void requireNew(RoomPlan room, List<RoomPlan> earlier) throws IOException {
    for (RoomPlan each : earlier) {
      if (each.name().equalsIgnoreCase(room.name())
          || (each.isAnnouncements() && room.isAnnouncements())) {
        throw room.place().mistake("this room is on line " + each.place().line() + " too");
      }
    }
  }

  private static RoomPlan room(Section section, Attendees attendees, Consumer<String> notes)
      throws IOException {
    String[] words = section.heading().split("\\s+", 2);
    boolean isAnnouncements = section.heading().equalsIgnoreCase("announcements");
    String name;
    if (isAnnouncements) {
      section.allowOnly("name", "topic");
      name = section.text("name", NAME_BYTES_MAX, "Announcements");
    } else if (words.length == 2 && words[0].equalsIgnoreCase("room")) {
      section.allowOnly("topic", "moderators");
      name =
          section
              .place()
              .text(
                  "the room's name",
                  Shortening.to(ROOM_NAME_BYTES_MAX, words[1], section.place(), notes),
                  ROOM_NAME_BYTES_MAX);
    } else {
      throw section
          .place()
          .mistake("a heading is [announcements], [attendees], or like [room Lobby]");
    }
    List<Holder> moderators = new ArrayList<>();
    Section.Value named = section.get("moderators");
    for (String word : named.items()) moderators.add(attendees.find(word, named.place()));
    String topic = section.text("topic", Body.TEXT_BYTES_MAX, "");
    return new RoomPlan(section.place(), isAnnouncements, name, topic, moderators);
  }
}
