package harbor.matrix;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import harbor.matrix.session.DeviceLedger;
import harbor.node.store.MemoryStore;
import harbor.room.event.Event;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random sign-ins, logouts and passwords of one guest, at a host that loses either copy of her
 * record. They are judged by what she was told: a token or password that should work reads all that
 * was said since its sign-in, one that has ended opens nothing, and her badge alone reads no past.
 */
class SignInFaultsTest {
  private static final int SEEDS = Integer.getInteger("harbor.seeds", 8);
  private static final int STEPS = 60;
  private static final UserId ANA = new UserId(17);

  private enum Fault {
    RESTART,
    LOST_STORE,
    OLDER_STORE,
    LOST_FILE,
    DAMAGED_FILE,
    /** As at a standby. */
    OLDER_FILE,
    /** After the store's commit, and before the file's write. */
    KILL_IN_A_WRITE,
    BOTH_LOST_AND_RESTORED,
    HOSTS_NEW_PASSWORD
  }

  private enum Kind {
    BADGES_TOKEN,
    PASSWORD,
    PASSWORDS_TOKEN,
    BROWSERS_TOKEN
  }

  private enum State {
    LIVE,
    LAPSED,
    ENDED
  }

  /** One sign-in with the badge alone, after so many messages. */
  private static final class Device {
    final int since;

    /** The lapsed secret that resumed it, until a client calls. The answer may have been lost. */
    @Nullable Secret resumer;

    Device(int since) {
      this.since = since;
    }
  }

  private static final class Secret {
    final Kind kind;
    final String text;
    final Device device;
    final @Nullable Secret drawer;
    State state = State.LIVE;

    Secret(Kind kind, String text, Device device, @Nullable Secret drawer) {
      this.kind = kind;
      this.text = text;
      this.device = device;
      this.drawer = drawer;
    }
  }

  private final Map<String, Integer> cases = new TreeMap<>();

  @Test
  void keysAndSecretsAreKeptOrEndedTogether(@TempDir Path folder) throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      try (Run run = new Run(seed, folder.resolve("hosted-devices-" + seed))) {
        for (int step = 0; step < STEPS; step++) run.step();
        run.check();
      }
    }

    System.out.println(cases);
    assertThat(cases.values())
        .hasSize(Fault.values().length + Kind.values().length * State.values().length)
        .allMatch(count -> count >= SEEDS / 2);
  }

  private final class Run implements AutoCloseable {
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
    private final Phone host = Phone.gateway(90);
    private final Phone bens = new Phone(18, "Ben");
    private final Browser badge = new Browser(ANA.number(), "Ana");
    private final List<String> said = new ArrayList<>();
    private final List<Secret> secrets = new ArrayList<>();
    private final List<MemoryStore> olderStores = new ArrayList<>();
    private final List<byte[]> olderFiles = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private final Random random;
    private final Path file;
    private final String room;

    Run(int seed, Path file) throws Exception {
      this.random = new Random(seed);
      this.file = file;
      story.add("seed " + seed);
      host.restartWith(ledger());
      room =
          bens.owner().post("/createRoom", "{'invite': ['@u17:harbor']}").path("room_id").asText();
      host.receive(bens.eventsIn(room));
      host.client(signIn().text).post("/join/" + room, "");
      keepCopies();
    }

    private <T> T any(List<T> all) {
      return all.get(random.nextInt(all.size()));
    }

    private List<Secret> all(Predicate<Secret> wanted) {
      return secrets.stream().filter(wanted).toList();
    }

    void step() throws Exception {
      int dice = random.nextInt(10);
      if (dice < 2) say();
      else if (dice < 7) act();
      else suffer(any(List.of(Fault.values())));
      if (random.nextInt(4) == 0) keepCopies();
    }

    private void say() {
      bens.receive(elsewhere());
      said.add("message " + said.size());
      bens.owner().say(room, said.get(said.size() - 1));
      host.receive(bens.eventsIn(room));
    }

    /** What other nodes hold, but for her sign-outs, so that her record alone must end a token. */
    private List<Event> elsewhere() {
      List<Event> events = new ArrayList<>();
      events.addAll(host.node().ask(replica -> replica.history().enrolmentsOf(ANA)).join());
      events.addAll(host.eventsIn(room));
      return events;
    }

    private void act() {
      List<Secret> usable = all(each -> each.state != State.ENDED);
      int dice = random.nextInt(12);
      if (dice < 2 || usable.isEmpty()) {
        signIn();
      } else if (dice < 3) {
        add(Kind.BROWSERS_TOKEN, badge.signInWithOwnKey(host).token(), new Device(0), null);
      } else {
        Secret secret = any(usable);
        if (secret.state == State.LAPSED) resume(secret);
        else if (secret.kind == Kind.PASSWORD) logIn(secret);
        else if (secret.kind == Kind.BADGES_TOKEN && dice < 10) drawPassword(secret);
        else logOut(secret);
      }
    }

    private Secret add(Kind kind, String text, Device device, @Nullable Secret drawer) {
      story.add(secrets.size() + " is a " + kind);
      secrets.add(new Secret(kind, text, device, drawer));
      return secrets.get(secrets.size() - 1);
    }

    private Secret signIn() {
      return add(Kind.BADGES_TOKEN, badge.signIn(host).token(), new Device(said.size()), null);
    }

    private void resume(Secret lapsed) {
      if (lapsed.kind == Kind.BROWSERS_TOKEN) return;
      JsonNode grant = badge.resume(host, lapsed.text).ok();
      end(each -> each.device.equals(lapsed.device));
      lapsed.device.resumer = lapsed;
      add(Kind.BADGES_TOKEN, grant.path("access_token").asText(), lapsed.device, null);
    }

    private Client.Reply tryPassword(Secret password) {
      String body = "{'type': 'm.login.password', 'user': 'u17', 'password': '%s'}";
      return host.client(null).call("POST", "/login", body.formatted(password.text));
    }

    private Secret logIn(Secret password) {
      String token = tryPassword(password).ok().path("access_token").asText();
      return add(Kind.PASSWORDS_TOKEN, token, password.device, password.drawer);
    }

    private void drawPassword(Secret token) {
      JsonNode drawn = host.client(token.text).post(Client.HARBOR + "/password", "");
      token.device.resumer = null;
      end(each -> each.kind == Kind.PASSWORD && each.state == State.LIVE);
      add(Kind.PASSWORD, drawn.path("password").asText(), token.device, token);
    }

    private void logOut(Secret token) {
      // A browser whose token went with a store logs in again by itself.
      if (token.kind == Kind.BROWSERS_TOKEN && statusOf(token) == 401) return;
      host.client(token.text).post("/logout", "");
      token.device.resumer = null;
      end(each -> each.equals(token) || token.equals(each.drawer));
    }

    private void end(Predicate<Secret> ended) {
      for (Secret each : all(ended)) {
        story.add(secrets.indexOf(each) + " ends");
        each.state = State.ENDED;
      }
    }

    private byte[] readFile() throws Exception {
      host.node().ask(replica -> true).join();
      awaitWriter();
      return Files.readAllBytes(file);
    }

    private void awaitWriter() {
      CompletableFuture.runAsync(() -> {}, writer).join();
    }

    private DeviceLedger ledger() throws IOException {
      return new DeviceLedger(file, writer);
    }

    private void keepCopies() throws Exception {
      olderStores.add(host.backUp());
      olderFiles.add(readFile());
    }

    private void suffer(Fault fault) throws Exception {
      story.add(fault.name());
      cases.merge(fault.name(), 1, Integer::sum);
      byte[] bytes = readFile();
      if (fault == Fault.KILL_IN_A_WRITE) act();
      readFile();
      List<Event> events = elsewhere();
      MemoryStore store = host.backUp();
      String saved = store.note("guest/" + ANA);
      switch (fault) {
        case LOST_STORE, BOTH_LOST_AND_RESTORED -> store = new MemoryStore();
        case OLDER_STORE -> store = any(olderStores);
        case OLDER_FILE -> bytes = any(olderFiles);
        case DAMAGED_FILE -> bytes[bytes.length - 2 - random.nextInt(bytes.length / 3)] ^= 1;
        default -> {}
      }
      Files.write(file, bytes);
      if (fault == Fault.LOST_FILE || fault == Fault.BOTH_LOST_AND_RESTORED) Files.delete(file);
      host.restartWith(store, ledger());
      host.receive(events);
      if (fault == Fault.BOTH_LOST_AND_RESTORED) {
        if (random.nextBoolean()) signIn();
        host.restoreNote("guest/" + ANA, String.valueOf(saved));
      } else if (fault == Fault.HOSTS_NEW_PASSWORD) {
        host.restartWithAnotherPassword();
        for (Secret each : all(live -> live.state == State.LIVE)) each.state = State.LAPSED;
      }
      // A fault may also follow another before any client has called.
      if (random.nextBoolean()) check();
    }

    private int statusOf(Secret token) {
      return host.client(token.text).call("GET", "/account/whoami", "").status();
    }

    void check() {
      for (Secret each : List.copyOf(secrets)) {
        cases.merge(each.state + " " + each.kind, 1, Integer::sum);
        String what = "secret " + secrets.indexOf(each) + " after " + story;
        if (each.state != State.LIVE) {
          if (each.kind == Kind.PASSWORD)
            assertThat(tryPassword(each).status()).as(what).isIn(403, 429);
          else assertThat(statusOf(each)).as(what).isEqualTo(401);
        } else if (each.kind == Kind.PASSWORD) {
          Secret token = logIn(each);
          checkWhatItReads(token, what);
          logOut(token);
        } else if (each.kind != Kind.BROWSERS_TOKEN) {
          checkWhatItReads(each, what);
        }
        if (each.equals(each.device.resumer))
          assertThat(badge.askToResume(host, each.text).status()).as(what).isEqualTo(200);
        else if (each.state == State.ENDED || each.kind == Kind.BROWSERS_TOKEN)
          assertThat(badge.resume(host, each.text).status()).as(what).isEqualTo(403);
      }
    }

    private void checkWhatItReads(Secret token, String what) {
      assertThat(statusOf(token)).as(what).isEqualTo(200);
      token.device.resumer = null;
      List<String> texts = host.client(token.text).texts(room);
      assertThat(texts).as(what).hasSameSizeAs(said);
      texts.removeIf(text -> text.startsWith("🔒"));
      assertThat(texts).as(what).isEqualTo(said.subList(token.device.since, said.size()));
    }

    @Override
    public void close() {
      host.close();
      bens.close();
      awaitWriter();
      writer.shutdown();
    }
  }
}
