package harbor.apk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;

/** What Android's own tools say of the APK. */
class ApkIT {
  private static final String APK = "target/harbor.apk";

  @Test
  void itIsSignedAndLaidOutAsAndroidDemands() throws Exception {
    assertThat(Tool.output("apksigner", "verify", "-v", APK)).contains("Scheme v2): true");
    Tool.output("zipalign", "-c", 4, APK);
    assertThat(Tool.output("aapt2", "dump", "badging", APK))
        .contains(
            "name='chat.harbor'", "sdkVersion:'26'", "targetSdkVersion:'35'", "launchable-activity")
        .containsPattern("versionCode='\\d{8}'")
        .doesNotContain("debuggable");
    try (ZipFile apk = new ZipFile(APK)) {
      // Android 11 and later refuse an app whose resources are compressed.
      assertThat(apk.getEntry("resources.arsc").getMethod()).isEqualTo(ZipEntry.STORED);
      assertThat(apk.stream().map(ZipEntry::getName))
          .contains("classes.dex", "harbor/web/site/chat.js.gz");
    }
  }

  @Test
  void itHoldsEveryClassThatItsManifestNames() throws Exception {
    String manifest = Tool.output("aapt2", "dump", "xmltree", "--file", "AndroidManifest.xml", APK);
    List<String> named =
        Pattern.compile("android:name\\(\\w+\\)=\"(harbor\\.android\\.[\\w.$]*[a-z])\"")
            .matcher(manifest)
            .results()
            .map(found -> found.group(1).replace('.', '/') + ".class")
            .toList();

    assertThat(named).isNotEmpty().isSubsetOf(shipped());
  }

  @Test
  void itHoldsNothingThatOnlyServersNeed() throws Exception {
    assertThat(shipped())
        .contains("harbor/node/store/SqlStore.class")
        .noneMatch(
            name -> name.matches("(?i).*(jdbc|postgres|picocli|org/sqlite|freedesktop|sun/jna).*"))
        .noneMatch(name -> name.matches("harbor/(lab|cli)/.*"));
  }

  private static List<String> shipped() throws Exception {
    try (ZipFile jar = new ZipFile("target/desugared.jar")) {
      return jar.stream().map(ZipEntry::getName).toList();
    }
  }
}
