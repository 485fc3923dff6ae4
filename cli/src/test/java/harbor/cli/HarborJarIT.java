package harbor.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

class HarborJarIT {
  private static final String JAR = System.getProperty("harbor.jar");

  @Test
  void theJarRunsByItself() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process harbor = new ProcessBuilder(java, "-jar", JAR, "--help").start();

    assertThat(new String(harbor.getInputStream().readAllBytes(), UTF_8)).contains("Usage: harbor");
    assertThat(harbor.waitFor()).isZero();
  }

  @Test
  void theJarThatNodesRunHasNothingOfTheLab() throws Exception {
    try (JarFile jar = new JarFile(JAR)) {
      assertThat(jar.stream().map(JarEntry::getName)).noneMatch(name -> name.contains("/lab/"));
      assertThat(jar.getManifest().getMainAttributes().getValue("Class-Path")).isNull();
    }
  }

  @Test
  void theJarHoldsBouncyCastleButNoSignatureToCheckAtEveryStart() throws Exception {
    try (JarFile jar = new JarFile(JAR)) {
      assertThat(jar.stream().map(JarEntry::getName))
          .contains("org/bouncycastle/math/ec/rfc8032/Ed25519.class")
          .noneMatch(name -> name.matches("META-INF/.*\\.(SF|RSA|DSA|EC)"));
    }
  }
}
