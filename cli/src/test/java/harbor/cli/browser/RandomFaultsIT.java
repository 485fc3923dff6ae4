package harbor.cli.browser;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.role.SmallVenue;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two people talk in their browsers while all around them fails. Nobody taps "Try again". */
class RandomFaultsIT extends BrowserTest {
  private static final int ROUNDS = Integer.getInteger("harbor.rounds", 8);
  private static final List<String> FOLDERS = List.of("gateway", "west");

  /** In one turn of the page's loop, since a move may take any row away. */
  private static final String CHOOSE_ON_LAST_MESSAGE =
      """
      async name => {
        [...document.querySelectorAll("[data-event-id] [aria-label='Message actions']")].pop()?.click();
        await new Promise((drawn) => setTimeout(drawn));
        const buttons = [...document.querySelectorAll("dialog button, [role=menu] button")];
        buttons.find((each) => each.textContent.trim() === name)?.click();
      }
      """;

  private record Person(String name, Chat chat, List<String> typed) {}

  private final List<Host> gateways = new ArrayList<>();
  private final List<Cable> uplinks = new ArrayList<>();

  static LongStream seeds() {
    long first = Long.getLong("harbor.seed", 1);
    return LongStream.range(first, first + Long.getLong("harbor.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allThatWasTypedEndsInEveryHistoryOnceAndInOrder(long seed) throws Exception {
    Random random = new Random(seed);
    Host home = startHome();
    startGatewaysThatDial(home);
    List<Person> people =
        List.of(
            new Person("Ana", arrive(gateways.get(0), "u3"), new ArrayList<>()),
            new Person("Ben", arrive(gateways.get(1), "u4"), new ArrayList<>()));

    for (int round = 0; round < ROUNDS; round++) {
      int hall = random.nextInt(2);
      if (random.nextInt(3) > 0) uplinks.get(hall).cut();
      else uplinks.get(hall).mend();
      for (Person person : people) talk(person, random);
      befall(hall, people.get(random.nextInt(2)), random);
      talk(people.get(random.nextInt(2)), random);
    }

    for (int hall = 0; hall < 2; hall++) {
      uplinks.get(hall).mend();
      gateways.get(hall).toBrowsers().mend();
      limitFiles(gateways.get(hall), "unlimited");
    }
    int count = people.stream().mapToInt(person -> person.typed().size()).sum();
    people.get(0).chat().page().waitForCondition(() -> textsAt(home).size() >= count);
    List<String> history = textsAt(home);
    for (Person person : people) {
      assertThat(history)
          .filteredOn(text -> text.startsWith(person.name()))
          .isEqualTo(person.typed());
      // So tall that every row is drawn.
      person.chat().page().setViewportSize(390, 200 * count);
      assertThat(person.chat().timeline().locator("[data-event-id] .words .text"))
          .hasText(history.toArray(String[]::new));
    }
  }

  private void startGatewaysThatDial(Host home) throws Exception {
    String badge = venue.shell.runHarbor("venue badge v --role gateway West");
    uplinks.addAll(List.of(internetTo(home), internetTo(home)));
    gateways.addAll(
        startRoamingHosts(
            SmallVenue.GATEWAY + " --home 127.0.0.1:" + uplinks.get(0).port(),
            "gateway --data west --badge " + badge + " --home 127.0.0.1:" + uplinks.get(1).port()));
    gateways.forEach(Host::letPagesGo);
    // They then meet only through the home server, so that a cut uplink is a split.
    gateways.get(0).dropRadio();
  }

  private static void talk(Person person, Random random) {
    Chat chat = person.chat();
    assertThat(chat.composer()).isVisible();
    if (random.nextInt(3) == 0) chat.page().evaluate(CHOOSE_ON_LAST_MESSAGE, "👍");
    if (random.nextInt(3) == 0) chat.page().evaluate(CHOOSE_ON_LAST_MESSAGE, "Reply");
    chat.page().evaluate("document.querySelector('dialog')?.close()");
    String text = person.name() + " " + (person.typed().size() + 1) + ".";
    chat.send(text);
    assertThat(chat.composer()).hasValue("");
    person.typed().add(text);
  }

  private void befall(int hall, Person person, Random random) throws Exception {
    Host gateway = gateways.get(hall);
    switch (random.nextInt(5)) {
      case 0, 1 -> {
        gateways.get(1 - hall).toBrowsers().mend();
        gateway.toBrowsers().cut();
      }
      case 2 -> {
        gateway.crash();
        talk(person, random);
        Files.move(
            folder.resolve(FOLDERS.get(hall)).resolve("store"),
            Files.createTempDirectory(folder, "lost").resolve("store"));
        gateway.restart();
      }
      case 3 -> {
        limitFiles(gateways.get(1 - hall), "unlimited");
        limitFiles(gateway, "0");
      }
      default -> {
        for (Host each : gateways) each.toBrowsers().cut();
        talk(person, random);
        // What a kill may leave of localStorage, which Chromium writes once a minute.
        String address = person.chat().page().url();
        person
            .chat()
            .page()
            .evaluate(
                "Object.keys(localStorage).filter(key => /outbox|login|revision/.test(key))"
                    + ".forEach(key => localStorage.removeItem(key))");
        person.chat().page().navigate("about:blank");
        for (Host each : gateways) each.toBrowsers().mend();
        person.chat().page().navigate(address);
      }
    }
  }

  /** With a limit of 0 every write fails, as on a full disk. */
  private void limitFiles(Host host, String bytes) throws Exception {
    venue.shell.run("prlimit", "--pid", "" + host.node().pid(), "--fsize=" + bytes + ":");
  }

  private List<String> textsAt(Host host) {
    try {
      return host.node().texts(venue.room);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
