package harbor.android.store;

import static harbor.node.store.Failures.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import android.content.Context;
import android.content.pm.ApplicationInfo;
import android.content.res.XmlResourceParser;
import android.security.keystore.KeyGenParameterSpec;
import harbor.android.R;
import harbor.assembly.Assembly;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.commit.Request;
import harbor.node.signing.Answer;
import harbor.node.store.StorageException.Reason;
import harbor.room.Action;
import harbor.room.Refused;
import harbor.room.event.Device;
import harbor.room.event.EventId;
import harbor.room.event.JoinRule;
import harbor.room.event.PowerLevels;
import harbor.room.event.RoomEvent;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.Role;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;

@RunWith(RobolectricTestRunner.class)
public class VaultTest {
  private final FakeKeystore keystore = FakeKeystore.install();
  private final Context context = RuntimeEnvironment.getApplication();
  private final Path folder = Vault.folderOf(context);
  private final Random random = new Random(1);
  private final SigningKey organiser = SigningKey.generate(random);
  private final PrintedBadge ana = badge(organiser, 7);

  @Test
  public void anEnrolledPhoneServesItsApp() throws Exception {
    assertThat(Vault.isEnrolled(context)).isFalse();
    enrol(ana);
    assertThat(Vault.isEnrolled(context)).isTrue();

    try (Vault vault = new Vault(context);
        Assembly assembly = vault.assemble()) {
      InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      int port = assembly.serve(any, null, "a password of some length", routes -> {}).getPort();
      assembly.start();
      URI app = URI.create("http://127.0.0.1:" + port + "/");
      HttpURLConnection page = (HttpURLConnection) app.toURL().openConnection();
      assertThat(page.getResponseCode()).isEqualTo(200);
      assertThatIOException().isThrownBy(() -> new Vault(context)).withMessageContaining("in use");
    }
  }

  @Test
  public void aRestartKeepsTheDeviceAndWhatItSigned() throws Exception {
    Device device = enrol(ana);
    EventId room = createRoom();

    assertThat(device().key().seed()).isEqualTo(device.key().seed());
    assertThat(holds(room)).isTrue();
  }

  @Test
  public void noFileHoldsTheDevicesSeedOrTheBadges() throws Exception {
    Device device = enrol(ana);
    createRoom();

    String disk = everyFile();
    assertThat(disk.contains(text(device.enrolment().deviceKey().bytes()))).isTrue();
    assertThat(disk.contains(text(device.key().seed()))).isFalse();
    assertThat(disk.contains(text(ana.secret().seed()))).isFalse();
    assertThat(disk.contains(ana.code())).isFalse();
  }

  @Test
  public void theKeyWorksWhileTheScreenIsLocked() throws IOException {
    enrol(ana);

    assertThat(keystore.specs.values())
        .singleElement()
        .returns(false, KeyGenParameterSpec::isUserAuthenticationRequired)
        .returns(false, KeyGenParameterSpec::isUnlockedDeviceRequired);
  }

  @Test
  public void whenTheKeystoreLosesItsKeyTheSameBadgeCarriesOn() throws Exception {
    Device old = enrol(ana);
    EventId room = createRoom();
    keystore.loseKeys();
    assertThatThrownBy(this::device).isInstanceOf(KeyLostException.class);
    assertThatThrownBy(() -> holds(room)).isInstanceOf(KeyLostException.class);

    assertThat(enrol(ana).id()).isNotEqualTo(old.id());
    assertThat(ask(Replica::underway).onlyHere()).as("still to be sent").isOne();
    RoomEvent post = act(room, new Action.Post("Back again", null));
    assertThat(post.device()).isEqualTo(device().id());
    assertThat(holds(post.id())).isTrue();
  }

  @Test
  public void anotherPersonOrVenueDoesNotInheritTheHistory() throws Exception {
    PrintedBadge sameNumberElsewhere = badge(SigningKey.generate(random), 7);
    for (PrintedBadge other : List.of(badge(organiser, 8), sameNumberElsewhere)) {
      enrol(ana);
      EventId room = createRoom();
      enrol(other);
      assertThat(holds(room)).isFalse();
    }
  }

  @Test
  public void whatWasUnsentIsStillThereAfterAnothersBadgeOrADamagedKeyFile() throws Exception {
    enrol(ana);
    EventId room = createRoom();

    enrol(badge(organiser, 8));
    createRoom();
    enrol(ana);
    assertThat(holds(room)).isTrue();

    Files.write(folder.resolve("device"), new byte[3]);
    enrol(ana);
    assertThat(holds(room)).isTrue();
    assertThat(ask(Replica::underway).onlyHere()).as("still to be sent").isOne();
  }

  @Test
  public void aKeystoreThatIsBusyCostsNothing() throws IOException {
    Device device = enrol(ana);
    keystore.setBusy(true);
    assertThatIOException().isThrownBy(this::device).isNotInstanceOf(KeyLostException.class);
    assertThatIOException().isThrownBy(() -> enrol(ana));

    keystore.setBusy(false);
    assertThat(device().key().seed()).isEqualTo(device.key().seed());
  }

  @Test
  public void aKeyFileOfTheFirstEventFormatIsCalledTooOldAndNotLost() throws IOException {
    int enrolmentBytes = enrol(ana).enrolment().bytes().length;
    Path file = folder.resolve("device");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - enrolmentBytes] = 0x20;
    Files.write(file, bytes);

    assertThatThrownBy(this::device).isInstanceOf(KeyTooOldException.class);
  }

  @Test
  public void aDamagedKeyFileIsNeverTakenForAKey() throws IOException {
    enrol(ana);
    Path file = folder.resolve("device");
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] = (byte) (flipped[at] ^ 1 << random.nextInt(8));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        Files.write(file, damaged);
        assertThatThrownBy(this::device, "byte %d", at).isInstanceOf(KeyLostException.class);
      }
    }
    assertThat(enrol(ana).id()).isEqualTo(device().id());
  }

  @Test
  public void aDamagedStoreIsKeptAndItsSuccessorKnowsThatItIsBehind() throws Exception {
    enrol(ana);
    assertThat(isRecovering()).isFalse();
    createRoom();
    Path database;
    try (Vault vault = new Vault(context)) {
      database = vault.database();
    }
    byte[] damaged = Files.readAllBytes(database);
    Arrays.fill(damaged, 0, 16, (byte) 0);
    Files.write(database, damaged);

    try (Vault vault = new Vault(context)) {
      assertFails(Reason.DAMAGED, vault::assemble);
      vault.setStoreAside();
    }
    assertThat(folder.resolve("aside-1/harbor.db")).hasBinaryContent(damaged);
    assertThat(isRecovering()).isTrue();
  }

  @Test
  public void nothingGoesIntoABackupOrToANewPhone() throws Exception {
    assertThat(folder).startsWithRaw(context.getNoBackupFilesDir().toPath());
    assertThat(context.getApplicationInfo().flags & ApplicationInfo.FLAG_ALLOW_BACKUP).isZero();

    List<String> rules = new ArrayList<>();
    try (XmlResourceParser xml = context.getResources().getXml(R.xml.nothing_leaves)) {
      String section = "";
      while (xml.next() != XmlResourceParser.END_DOCUMENT) {
        if (xml.getEventType() != XmlResourceParser.START_TAG) continue;
        if (xml.getDepth() == 2) section = xml.getName();
        else rules.add(section + " " + xml.getName() + " " + xml.getAttributeValue(null, "domain"));
      }
    }
    assertThat(rules).contains("cloud-backup exclude root", "device-transfer exclude root");
    assertThat(Path.of("src/main/AndroidManifest.xml"))
        .content()
        .contains("android:dataExtractionRules=\"@xml/nothing_leaves\"");
  }

  private PrintedBadge badge(SigningKey issuer, int user) {
    return PrintedBadge.issue(issuer, new UserId(user), Role.ATTENDEE, "guest", random);
  }

  private Device enrol(PrintedBadge badge) throws IOException {
    try (Vault vault = new Vault(context)) {
      return vault.enrol(badge);
    }
  }

  private Device device() throws IOException {
    try (Vault vault = new Vault(context)) {
      return requireNonNull(vault.device());
    }
  }

  private boolean holds(EventId id) throws Exception {
    return ask(replica -> replica.history().placed(id) != null);
  }

  private boolean isRecovering() throws Exception {
    return ask(replica -> replica.note("recovering") != null);
  }

  private EventId createRoom() throws Exception {
    return act(EventId.VENUE, new Action.Create(JoinRule.PUBLIC, PowerLevels.USUAL)).id();
  }

  private RoomEvent act(EventId room, Action action) throws Exception {
    CompletableFuture<RoomEvent> outcome = new CompletableFuture<>();
    Answer answer =
        new Answer() {
          @Override
          public void confirmed(RoomEvent event) {
            outcome.complete(event);
          }

          @Override
          public void refused(Refused refusal) {
            outcome.completeExceptionally(refusal);
          }
        };
    return inOneRun(
        node -> {
          node.tell(each -> each.submit(new Request(each.device(), room, action, null), answer));
          return outcome;
        });
  }

  private <T> T ask(Function<Replica, T> question) throws Exception {
    return inOneRun(node -> node.ask(question));
  }

  private <T> T inOneRun(Function<Node, CompletableFuture<T>> work) throws Exception {
    try (Vault vault = new Vault(context);
        Assembly assembly = vault.assemble()) {
      // Otherwise it waits ten seconds for neighbours before it signs anything.
      assembly.node().tell(Replica::takesOver);
      assembly.start();
      return work.apply(assembly.node()).get(30, SECONDS);
    }
  }

  private String everyFile() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> paths = Files.walk(context.getDataDir().toPath())) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        all.append(text(Files.readAllBytes(file)));
      }
    }
    return all.toString();
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
