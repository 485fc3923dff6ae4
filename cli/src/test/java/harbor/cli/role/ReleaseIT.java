package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.DocumentLinks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive, unpacked far from the sources. */
class ReleaseIT {
  @TempDir Path folder;
  private SmallVenue venue;
  private Path installed;

  @BeforeEach
  void install() throws Exception {
    venue = new SmallVenue(folder);
    installed = Files.createDirectory(folder.resolve("opt"));
    String release = Path.of(Shell.HARBOR).resolveSibling("scripts/release").toString();
    String archive = venue.shell.run(release, folder.toString()).lines().reduce("", (a, b) -> b);
    venue.shell.run("sha256sum", "-c", archive + ".sha256");
    venue.shell.run("tar", "-xzf", archive, "--strip-components=1", "-C", "opt");
  }

  /** Runs the installed command in place of the sources' own. */
  private Shell released() {
    String swap =
        "[ $1 = curl ] && exec \"$@\"; shift; CACHE_DIRECTORY=$PWD/cache exec opt/harbor \"$@\"";
    return new Shell(folder, List.of("sh", "-c", swap, "sh"));
  }

  @Test
  void itsPagesHaveNoDeadLink() throws Exception {
    assertThat(DocumentLinks.deadIn(installed)).isEmpty();
  }

  @Test
  void itsGatewayOffersItsAndroidAppUnasked() throws Exception {
    Path apk = installed.resolve("lib/harbor.apk");
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(apk))) {
      zip.putNextEntry(new ZipEntry("AndroidManifest.xml"));
    }
    try {
      String url = venue.start(released(), SmallVenue.GATEWAY + " --no-lan").url() + "/harbor.apk";
      venue.shell.run("curl", "-fsS", "--noproxy", "*", "-o", "got.apk", url);

      assertThat(folder.resolve("got.apk")).hasSameBinaryContentAs(apk);
    } finally {
      venue.killAll();
    }
  }

  @Test
  void itsHomeServerStopsCleanlyOnSigtermAmidTalk() throws Exception {
    Shell released = released();
    String command = SmallVenue.HOME + " --listen 127.0.0.1:0";
    try {
      RunningNode home = venue.start(released, command);
      home.join(venue.room);
      Talker talker = new Talker(home, venue.room);
      talker.awaitMore(20);

      assertThat(home.stop()).isZero();

      List<String> confirmed = talker.stop();
      assertThat(home.output()).hasLineCount(1);
      assertThat(folder.resolve("home/store/harbor.db-wal")).doesNotExist();
      assertThat(folder.resolve("cache")).isNotEmptyDirectory();
      assertThat(venue.start(released, command).texts(venue.room)).containsSubsequence(confirmed);
    } finally {
      venue.killAll();
    }
  }

  @Test
  void itTellsItsVersionAndHasTheLab() throws Exception {
    String version = Files.readString(installed.resolve("VERSION")).strip();

    assertThat(version).matches("\\d+\\.\\d+\\.\\d+.*-[0-9a-f]{8}");
    assertThat(released().run(Shell.HARBOR, "--version")).contains("harbor " + version);
    assertThat(released().run(Shell.HARBOR, "--help")).contains("gateway", "demo", "lab", "bench");
    venue.shell.run("python3", "opt/scripts/make-scenarios", "scenarios");
    assertThat(
            released()
                .run(
                    Shell.HARBOR,
                    "lab",
                    "run",
                    "scenarios/tiny.json",
                    "--mode=simulated",
                    "--out=tiny"))
        .contains("every promise held");
  }

  @Test
  void systemdFindsNoFaultInItsUnits() throws Exception {
    List<String> verify = new ArrayList<>(List.of("systemd-analyze", "verify", "--man=no"));
    for (String name :
        List.of("harbor@.service", "harbor-backup@.service", "harbor-backup@.timer")) {
      String unit = Files.readString(installed.resolve("systemd").resolve(name));
      Path instance = folder.resolve(name.replace("@", "@home"));
      Files.writeString(instance, unit.replace("/opt/harbor/", installed + "/"));
      verify.add(instance.toString());
    }

    assertThat(venue.shell.run(verify.toArray(String[]::new))).doesNotContain("harbor");
  }
}
