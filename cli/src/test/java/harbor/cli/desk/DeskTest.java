package harbor.cli.desk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harbor.cli.Organiser;
import harbor.cli.role.Shell;
import harbor.matrix.http.MatrixError;
import harbor.node.Node;
import harbor.node.Replica;
import harbor.node.folder.Bundle;
import harbor.node.store.MemoryStore;
import harbor.node.time.Clock;
import harbor.room.Action;
import harbor.room.History;
import harbor.room.Refused;
import harbor.room.event.Cut;
import harbor.room.event.Device;
import harbor.room.event.Enrolment;
import harbor.room.event.Event;
import harbor.room.event.EventId;
import harbor.room.event.Notary;
import harbor.room.event.Revocation;
import harbor.room.identity.PrintedBadge;
import harbor.room.identity.SigningKey;
import harbor.room.identity.UserId;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A desk that is its venue's only server. Olga, u2, is an organiser, and Tom, u3, moderates the
 * lobby.
 */
class DeskTest {
  private static final int TOM = 3;

  private Organiser organiser;
  private PrintedBadge olga;
  private Path file;
  private Node node;
  private Desk desk;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    organiser = new Organiser(folder);
    organiser.make(
        0,
        "name = Fest\ndesks = Front\norganisers = Olga\n[room Lobby]\nmoderators = Tom",
        organiser.write("list.csv", "name\nOlga\nTom"));
    olga = organiser.badges().get(0);
    file = organiser.fest().resolve("setup/gateway-front/desk");
    Random random = new Random(1);
    Device gateway =
        Device.enrol(
            PrintedBadge.parse(Files.readString(file.resolveSibling("badge")).strip()),
            SigningKey.generate(random));
    node = new Node(new Replica(gateway, new MemoryStore(), Notary.PLAIN, Clock.SYSTEM, random));
    node.start();
    Bundle.read(file.resolveSibling("venue.events")).events().forEach(this::hear);
    desk = new Desk(file, folder, olga.venue(), node);
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void noNumberIsIssuedTwiceHoweverOftenItRestarts() throws IOException {
    List<UserId> issued = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      if (i % 97 == 0) desk = new Desk(file, organiser.folder(), olga.venue(), node);
      issued.add(PrintedBadge.parse(desk.admit("名".repeat(21) + "x", "").code()).badge().user());
    }

    assertThat(issued.stream().sorted().toList())
        .isEqualTo(desk.file().certified().range().users());
    assertThatThrownBy(() -> desk.admit("One more", "")).hasMessageContaining("all its badges");
  }

  @Test
  void aRestoredDeskFindsItsWalkInsAndRisksNoNumber() throws IOException {
    desk.admit("Wanda", "");
    Files.createFile(organiser.folder().resolve("desk-restored"));

    desk = new Desk(file, organiser.folder(), olga.venue(), node);

    assertThat(desk.find("Wanda", 1)).hasSize(1);
    assertThatThrownBy(() -> desk.admit("Walter", "")).hasMessageContaining("from a backup");
  }

  @Test
  void aBadgeThatCannotBeRecordedIsNotIssued() throws IOException {
    Files.createDirectories(organiser.folder().resolve("desk-ledger.json.new/obstacle"));

    assertThatThrownBy(() -> desk.admit("Wanda", "")).isInstanceOf(IOException.class);
    assertThat(desk.find("Wanda", 1)).isEmpty();
  }

  @Test
  void aLevelAndALateBanFollowThroughTwoReplacements() throws Exception {
    UserId second = desk.replace(TOM, false).badge().user();
    UserId third = desk.replace(second.number(), false).badge().user();
    banTomFromTheVenue();

    supervisor().retire(second.number(), Revocation.Reason.LOST);

    EventId lobby = requireNonNull(organiser.rooms().get("Lobby")).id();
    assertThat(desk.<Boolean>ask(replica -> replica.history().isBanned(third))).isTrue();
    assertThat(desk.<Integer>ask(replica -> requireNonNull(replica.room(lobby)).levels().of(third)))
        .isEqualTo(50);
    assertThat(desk.pending()).isEmpty();
    assertThat(desk.ledger.lines()).noneMatch(Ledger.Line::pending);
    assertThatThrownBy(() -> desk.replace(third.number(), true)).hasMessageContaining("banned");
  }

  @ParameterizedTest
  @CsvSource({"STOLEN, false", "LOST, true"})
  void noVenueBanFollowsATheftNorStrikesABadgeInUse(Revocation.Reason reason, boolean isInUse)
      throws Exception {
    PrintedBadge second = desk.replace(TOM, false);
    if (isInUse) hear(Device.enrol(second, SigningKey.generate(new Random(3))).enrolment());
    banTomFromTheVenue();

    supervisor().retire(TOM, reason);

    assertThat(desk.<Boolean>ask(replica -> replica.history().isBanned(second.badge().user())))
        .isFalse();
  }

  private void banTomFromTheVenue() throws IOException, Refused {
    History elsewhere = organiser.node();
    Device phone = Device.enrol(olga, SigningKey.generate(new Random(2)));
    elsewhere.add(phone.enrolment());
    hear(phone.enrolment());
    hear(
        elsewhere.compose(
            phone, EventId.VENUE, new Action.Ban(new UserId(TOM)), System.currentTimeMillis()));
  }

  @Test
  void anOrganisersPublicEnrolmentUnlocksNothingAndHerBadgeIsNotReplacedHere() {
    Enrolment overheard = Device.enrol(olga, SigningKey.generate(new Random(2))).enrolment();

    assertThatThrownBy(() -> new Supervisor(desk).enrol(overheard)).isInstanceOf(MatrixError.class);
    assertThatThrownBy(() -> desk.replace(2, true)).hasMessageContaining("the venue's key");
  }

  @Test
  void anotherMachineIsLetInOnlyUnderHttps() throws IOException {
    InetAddress other = InetAddress.getByAddress(new byte[] {10, 0, 0, 7});
    String password = desk.file().password();

    new DeskApi(file, organiser.folder(), olga.venue(), node, true).admit(other, password);
    assertThatThrownBy(
            () ->
                new DeskApi(file, organiser.folder(), olga.venue(), node, false)
                    .admit(other, password))
        .hasMessageContaining("HTTPS");
  }

  @Test
  void aDeskThatIsRecalledIssuesNoDeadBadges() throws IOException {
    SigningKey venueKey =
        new SigningKey(Files.readAllBytes(organiser.fest().resolve("keys/organiser")));
    hear(
        Revocation.ofRange(
            venueKey,
            desk.file().certified().range(),
            Revocation.Reason.STOLEN,
            Cut.KEEPS_NOTHING,
            System.currentTimeMillis()));

    assertThatThrownBy(() -> desk.admit("Wanda", "")).hasMessageContaining("revoked");
  }

  @Test
  void anErasedNameIsNotPrintedAgain() throws Exception {
    supervisor().erase(TOM);

    assertThatThrownBy(() -> desk.replace(TOM, true)).hasMessageContaining("erased");
  }

  @Test
  void aWalkInsLineOutlastsHerErasureForAsLongAsThatCanBeUndone() throws Exception {
    UserId wanda = PrintedBadge.parse(desk.admit("Wanda", "w@example.org").code()).badge().user();
    Path ledger = organiser.folder().resolve("desk-ledger.json");

    supervisor().erase(wanda.number());
    desk.forgetTheErased();

    assertThat(desk.find("Wanda", 1)).isEmpty();
    assertThat(ledger).content().contains("w@example.org");
    node.tell(replica -> replica.eraser().setDelay(1));
    Shell.await(
        "the line is blank",
        () -> {
          desk.forgetTheErased();
          return !Files.readString(ledger).contains("example.org");
        });
  }

  private Supervisor supervisor() throws Exception {
    Shell.await("the node has started", () -> Supervisor.isCaughtUp(desk));
    Supervisor supervisor = new Supervisor(desk);
    supervisor.enrol(Enrolment.sign(olga, supervisor.deviceKey(), null));
    return supervisor;
  }

  private void hear(Event event) {
    CompletableFuture<@Nullable Refused> stored = new CompletableFuture<>();
    node.tell(replica -> replica.importEvent(event, stored::complete));
    assertThat(stored.join()).isNull();
  }
}
