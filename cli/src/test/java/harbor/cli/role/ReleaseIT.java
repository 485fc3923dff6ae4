package harbor.cli.role;

import static org.assertj.core.api.Assertions.assertThat;

import harbor.cli.DocumentLinks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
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

  /** scripts/try-package installs it in a booted Debian, which takes too long for here. */
  @Test
  void itsDebianPackageHasTheSameProgramWithTheSystemsFiles() throws Exception {
    String version = Files.readString(installed.resolve("VERSION")).strip();
    String number = version.substring(0, version.indexOf('-'));
    String file = "harbor_" + number + "_all.deb";
    venue.shell.run("dpkg-deb", "-x", file, "root");

    assertThat(venue.shell.run("dpkg-deb", "-f", file, "Version")).isEqualTo(number);
    venue.shell.run("diff", "-r", "opt", "root/opt/harbor");
    assertThat(venue.shell.run("dpkg-deb", "-c", file))
        .contains("./usr/bin/harbor -> /opt/harbor/harbor", "systemd/system/harbor@.service")
        .contains("sysusers.d/harbor.conf", "sysctl.d/60-harbor.conf");
    try (ZipFile jar = new ZipFile(installed.resolve("lib/harbor.jar").toFile())) {
      assertThat(jar.stream().map(ZipEntry::getName).filter(each -> each.endsWith(".so")))
          .contains(
              "org/sqlite/native/Linux/aarch64/libsqlitejdbc.so",
              "com/sun/jna/linux-aarch64/libjnidispatch.so",
              "META-INF/native/libnetty_tcnative_linux_aarch_64.so");
    }
  }

  @Test
  void itsInstallCommandRefusesAFolderThatCouldNotRunOrWouldRunTwice() throws Exception {
    Path setup = Files.createDirectory(folder.resolve("gateway-hall"));
    List<String> install = List.of(installed + "/harbor", "install", "gateway-hall");
    assertThat(venue.shell.attempt(install).output()).contains("is no set-up folder");

    Files.writeString(setup.resolve("badge"), "");
    Files.writeString(setup.resolve("start"), "harbor gateway --https-cert fullchain.pem");
    assertThat(venue.shell.attempt(install).output()).contains("put fullchain.pem into");

    Files.createDirectory(setup.resolve("data"));
    Shell.Outcome used = venue.shell.attempt(install);
    assertThat(used.output()).contains("a node has run in gateway-hall");
    assertThat(used.exitCode()).isOne();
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
