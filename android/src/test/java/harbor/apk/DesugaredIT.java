package harbor.apk;

import static java.lang.invoke.MethodType.methodType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.assembly.Assembly;
import harbor.node.link.internet.HomeListener;
import harbor.node.store.OnJdbc;
import harbor.node.store.StoreLease;
import harbor.node.time.Clock;
import harbor.room.event.Device;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import harbor.room.identity.Venue;
import java.lang.invoke.MethodHandles;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the classes that the APK is made from, after R8 has thinned them and D8 has turned their
 * records into plain classes. Either could break what relies on reflection. It is still a JVM that
 * runs them, not a phone.
 */
class DesugaredIT {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final ShippedClasses shipped = closedLater(new ShippedClasses());

  @TempDir Path folder;

  DesugaredIT() throws Exception {}

  /** By this name Netty knows Android, and takes the paths that it takes there. */
  @BeforeEach
  void passForAndroid() {
    String real = System.setProperty("java.vm.name", "Dalvik");
    opened.push(() -> System.setProperty("java.vm.name", real));
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened) each.close();
  }

  @Test
  void theseAreNotTheClassesThatOtherTestsRun() throws Throwable {
    assertThat(Venue.class.isRecord()).isTrue();
    assertThat(shipped.loadClass(Venue.class.getName()).isRecord()).isFalse();
    assertThatThrownBy(() -> shipped.loadClass("java.lang.invoke.VarHandle"))
        .isInstanceOf(ClassNotFoundException.class);
    var netty = shipped.loadClass("io.netty.util.internal.PlatformDependent");
    var android = MethodHandles.lookup().findStatic(netty, "isAndroid", methodType(boolean.class));
    assertThat((boolean) android.invoke()).isTrue();
  }

  @Test
  void aMessageGoesOverTheLocalNetworkToAPhoneThatTakesItHome() throws Exception {
    InetSocketAddress anasPort = freePort();
    Client ana = startPhone(3, anasPort.getPort(), List.of(), List.of());
    String room = createRoom(ana);
    String first = say(ana, room, "Before Ben came");
    Client ben = startPhone(4, 0, List.of(anasPort), List.of(startOrdinaryHome()));
    ben.await("room_id", "POST", "v3/join/" + room, "{}");
    ben.await("Before Ben came", "GET", "v3/sync", "");
    String since = ana.call("GET", "v3/sync", "").path("next_batch").asText();

    say(ben, room, "Grüße 🙂");

    ana.await("Grüße", "GET", "v3/sync?timeout=1000&since=" + since, "");
    ana.await("reached_home", "GET", "v3/rooms/" + room + "/event/" + first, "");
    for (Client phone : List.of(ana, ben)) {
      var messages = phone.call("GET", "v3/rooms/" + room + "/messages?dir=f&limit=50", "");
      assertThat(messages.findValuesAsText("body")).containsExactly("Before Ben came", "Grüße 🙂");
    }
  }

  @Test
  void twoPhonesTalkInAnEncryptedRoom() throws Exception {
    InetSocketAddress anasPort = freePort();
    Client ana = startPhone(3, anasPort.getPort(), List.of(), List.of());
    String room =
        ana.call("POST", "v3/createRoom", "{'invite': ['@u4:harbor']}").path("room_id").asText();
    say(ana, room, "Before Ben came");
    Client ben = startPhone(4, 0, List.of(anasPort), List.of());

    ben.await("room_id", "POST", "v3/join/" + room, "{}");

    ben.await("chat.harbor.sealed", "GET", "v3/sync", "");
    ben.await("Before Ben came", "GET", "v3/sync", "");
  }

  @Test
  void aPhoneServesItsPagesAndTheRestOfItsApi() throws Exception {
    Client ana = startPhone(3, 0, List.of(), List.of());
    String room = createRoom(ana);
    say(ana, room, "A needle");
    ana.call("PUT", "v3/profile/@u3:harbor/displayname", "{'displayname': 'Ana S.'}");
    String search = "{'search_categories': {'room_events': {'search_term': 'needle'}}}";

    assertThat(ana.call("POST", "v3/search", search).toString()).contains("A needle");
    assertThat(ana.call("GET", "v3/rooms/" + room + "/state", "").toString()).contains("Lobby");
    assertThat(ana.call("GET", "v3/publicRooms", "").toString()).contains("Lobby");
    assertThat(ana.call("GET", "v3/profile/@u3:harbor", "").toString()).contains("Ana S.");
    assertThat(ana.call("GET", "unstable/chat.harbor/status", "").has("neighbours")).isTrue();
    assertThat(ana.ask("GET", "/", "").body()).contains("/chat.js");
    Matcher words =
        Pattern.compile("words-\\$\\{\\w+}-(\\w+)\\.json")
            .matcher(ana.ask("GET", "/chat.js", "").body());
    assertThat(words.find()).isTrue();
    assertThat(ana.ask("GET", "/words-en-" + words.group(1) + ".json", "").body())
        .contains("Welcome to Harbor");
    assertThat(ana.ask("POST", "/_matrix/client/v3/createRoom", "{").body()).contains("M_NOT_JSON");
  }

  private static String createRoom(Client phone) throws Exception {
    String room = "{'name': 'Lobby', 'preset': 'public_chat', 'visibility': 'public'}";
    return phone.call("POST", "v3/createRoom", room).path("room_id").asText();
  }

  private String say(Client phone, String room, String text) throws Exception {
    String path = "v3/rooms/" + room + "/send/m.room.message/" + random.nextLong();
    String message = "{'msgtype': 'm.text', 'body': '" + text + "'}";
    return phone.call("PUT", path, message).path("event_id").asText();
  }

  private Client startPhone(
      int user, int lanPort, List<InetSocketAddress> peers, List<InetSocketAddress> homes)
      throws Exception {
    String badge = badge(user, Role.ATTENDEE).code();
    var constructor = shipped.loadClass(ShippedPhone.class.getName()).getConstructors()[0];
    Object phone =
        constructor.newInstance(badge, folder.resolve(user + ".db"), lanPort, peers, homes);
    opened.push((AutoCloseable) phone);
    return new Client(((IntSupplier) phone).getAsInt());
  }

  /** Not desugared, so the two kinds must agree on every byte and signature. */
  private InetSocketAddress startOrdinaryHome() throws Exception {
    Device device = Device.enrol(badge(1, Role.HOME), SigningKey.generate(random));
    StoreLease storeLease = closedLater(new OnJdbc(folder.resolve("home.db")));
    Assembly home = closedLater(new Assembly(device, false, storeLease, Clock.SYSTEM));
    HomeListener listener =
        new HomeListener(home.network(), home.inbox(), device, new InetSocketAddress(LOOPBACK, 0));
    home.add(List.of(listener), listener::start);
    home.start();
    return new InetSocketAddress(LOOPBACK, listener.port());
  }

  private PrintedBadge badge(int user, Role role) {
    return PrintedBadge.issue(organiser, new UserId(user), role, "User " + user, random);
  }

  /** Below the ports that the system hands out, so that nobody is given it before it is used. */
  private static InetSocketAddress freePort() throws Exception {
    for (int port = 20_000 + (int) (ProcessHandle.current().pid() % 10_000); ; port++) {
      try (DatagramSocket socket = new DatagramSocket(port)) {
        return new InetSocketAddress(LOOPBACK, socket.getLocalPort());
      } catch (BindException taken) {
        // The next may be free.
      }
    }
  }

  private <T extends AutoCloseable> T closedLater(T thing) {
    opened.push(thing);
    return thing;
  }
}
