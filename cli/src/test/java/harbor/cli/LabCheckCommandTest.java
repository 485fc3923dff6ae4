package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.lab.HarborWithLab;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabCheckCommandTest {
  private static final String SCENARIO =
      """
      {"name": "hush", "duration_s": 10, "nodes": [], "rooms": [], "steps": [],
       "cells": [{"id": "net", "kind": "internet", "nodes": [],
                  "link_kbit": 100, "rtt_ms": 80, "loss": 0}],
       "expect": [{"check": "idle", "cell": "net", "max_bytes_per_s": 50, "from": 0, "to": 10}]}
      """;
  private static final String RECORD =
      """
      {"is": "run", "t": 0, "mode": "processes"}
      {"is": "air", "t": 1, "cell": "net", "bytes": BYTES, "frames": 1}
      {"is": "cost", "t": 10, "cpu_s": 1, "peak_mib": 1, "disk_mib": 1}
      """;

  @TempDir Path folder;
  private final StringWriter said = new StringWriter();

  @Test
  void aSoundRecordGetsItsFiguresAndExitsWithZero() throws IOException {
    assertThat(check("500")).isZero();
    assertThat(said.toString().lines())
        .endsWith("idle in net: 50.0 B/s", "hush (processes): every promise held");
    assertThat(folder.resolve("report.html")).content().contains("Every promise held");
  }

  @Test
  void aBrokenPromiseExitsWithOne() throws IOException {
    assertThat(check("501")).isOne();
    assertThat(said.toString()).contains("BROKEN: idle (1): net 50.1 B/s, not 50");
  }

  @Test
  void aDamagedRecordGetsOneLine() throws IOException {
    assertThat(check("\"many\"")).isOne();
    assertThat(said.toString()).hasLineCount(1).contains("line 2", "bytes");
  }

  private int check(String bytes) throws IOException {
    Path scenario = Files.writeString(folder.resolve("hush.json"), SCENARIO);
    Path record = Files.writeString(folder.resolve("record.jsonl"), RECORD.replace("BYTES", bytes));
    String report = "--report=" + folder.resolve("report.html");
    return HarborWithLab.commandLine()
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute("lab", "check", scenario.toString(), record.toString(), report);
  }
}
