package harbor.cli.browser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.BrowserContext;
import com.microsoft.playwright.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** The key at the end of a badge's code, in the spellings in which it might leak. */
final class BadgeSecret {
  private static final int KEY_BYTES = 32;

  private final List<String> spellings = new ArrayList<>();

  BadgeSecret(String code) {
    byte[] whole = Base64.getUrlDecoder().decode(code.replaceAll(".*/|\\?.*", ""));
    byte[] key = Arrays.copyOfRange(whole, whole.length - KEY_BYTES, whole.length);
    spellings.add(new String(key, ISO_8859_1));
    spellings.add(HexFormat.of().formatHex(key));
    spellings.add(HexFormat.of().withUpperCase().formatHex(key));
    // In base64 its letters depend on how many bytes come before it.
    for (int skipped = 0; skipped < 3; skipped++) {
      byte[] part = Arrays.copyOfRange(key, skipped, skipped + 15);
      spellings.add(Base64.getUrlEncoder().encodeToString(part));
      spellings.add(Base64.getEncoder().encodeToString(part));
    }
    assertThat(spellings).anyMatch(code::contains);
  }

  /** The cable must carry plain HTTP, or there would be nothing to find. */
  void assertNeverCrossed(Cable cable) {
    assertThat(cable.overheard()).contains("enrolment").doesNotContain(spellings);
  }

  /** Not in a request, not in what the browser keeps, and not on the node's disk. */
  void assertIsNowhereIn(Tab tab, Path nodeFolder) throws IOException {
    StringBuilder sent = new StringBuilder();
    for (Request request : tab.requests()) {
      sent.append(request.url()).append(request.headers()).append(request.postData());
    }
    assertThat(sent).contains("enrolment").doesNotContain(spellings);

    var everything = new BrowserContext.StorageStateOptions().setIndexedDB(true);
    String kept =
        tab.page().context().storageState(everything)
            + tab.page().evaluate("JSON.stringify([sessionStorage, history.state, location.href])")
            + tab.page().content();
    assertThat(kept).contains("harbor.login").doesNotContain(spellings);

    assertThat(LiveFolder.filesWith(nodeFolder, spellings)).isEmpty();
  }
}
