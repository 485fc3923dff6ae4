package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableIT {
  /** The two phones never meet. */
  private static final String APART =
      """
      {"name": "apart", "duration_s": 10, "cells": [],
       "nodes": [{"id": "ana", "role": "phone"}, {"id": "ben", "role": "phone"}],
       "rooms": [{"id": "talk", "creator": "ana", "members": ["ben"]}],
       "steps": [{"at": 1, "do": "send", "node": "ben", "room": "talk", "id": "m1", "text": "hi"}]}
      """;

  @TempDir Path folder;

  @Test
  void eachScenarioHasARowForEachBuildWithItsFiguresAndMisses() throws Exception {
    String apart = Files.writeString(folder.resolve("apart.json"), APART).toString();

    Process table = start("tiny", apart, "--seeds=4..5", "--against=" + anotherCheckout());
    List<String> lines = new String(table.getInputStream().readAllBytes(), UTF_8).lines().toList();

    assertThat(table.waitFor()).isOne();
    for (int side = 0; side < 2; side++) {
      String build = side == 0 ? "this tree" : "other";
      List<String> held = cells(lines.get(2 + side));
      assertThat(held).startsWith("tiny", build).endsWith("0", "2/2", "2/2", "");
      assertThat(held.subList(2, 5)).allMatch(cell -> cell.matches("[\\d.]+ \\([\\d.]+\\)"));
      assertThat(cells(lines.get(4 + side)))
          .startsWith(apart, build)
          .endsWith("2", "0/2", "0/2", "nothing is lost (4 5); the same views (4 5)");
    }
    assertThat(lines.get(lines.size() - 1)).contains("p90 1.00, p99 1.00, Catch-up 1.00");
    assertThat(Files.readAllLines(folder.resolve("figures.csv"))).hasSize(1 + 8);
  }

  @Test
  void aScenarioThatDoesNotExistIsAnError() throws Exception {
    assertThat(start("no-such-hall").waitFor()).isEqualTo(2);
  }

  /** This build again, with other options for its JVM. */
  private Path anotherCheckout() throws IOException {
    Path other = folder.resolve("other");
    Files.writeString(
        Files.createDirectories(other.resolve("scripts")).resolve("simulator.options"), "-Xmx1g");
    Path built = Files.createDirectories(other.resolve("cli/target"));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(Path.of("target"), "harbor*.jar")) {
      for (Path jar : jars) Files.copy(jar, built.resolve(jar.getFileName()));
    }
    assertThat(
            Files.writeString(other.resolve("harbor"), "#!/bin/sh\n").toFile().setExecutable(true))
        .isTrue();
    return other;
  }

  private Process start(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("../scripts/table", "--out=" + folder));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }

  private static List<String> cells(String row) {
    return Arrays.stream(row.substring(1, row.length() - 1).split("\\|", -1))
        .map(String::strip)
        .toList();
  }
}
