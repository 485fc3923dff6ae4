package harbor.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentLinksTest {
  @Test
  void everyLinkLeadsToSomethingThatAReleaseHas() throws IOException {
    assertThat(DocumentLinks.deadIn(Path.of("..").toRealPath())).isEmpty();
  }

  @Test
  void aMissingPageAMissingHeadingAndASourceFileAreCaught(@TempDir Path root) throws IOException {
    for (String each : DocumentLinks.RELEASED) Files.createFile(root.resolve(each));
    Files.createFile(root.resolve("pom.xml"));
    Files.writeString(root.resolve("SECURITY.md"), "## 3.1 A `KEEP`'s cost\n```\n# Code\n```\n");
    Files.writeString(
        root.resolve("README.md"),
        """
        # Top
        [a](#top) [b](SECURITY.md#31-a-keeps-cost) [c](https://example.org/x.md) `[d](code.md)`
        [e](gone.md) [f](SECURITY.md#code) [g](pom.xml)
        """);

    assertThat(DocumentLinks.deadIn(root))
        .containsExactly("README.md: gone.md", "README.md: SECURITY.md#code", "README.md: pom.xml");
  }
}
