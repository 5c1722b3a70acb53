package tessera.server.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.app.App;
import tessera.app.State;

final class JarResourcesTest {
  @Test
  @ExpectedToFail(
      value = "the loader serves only getResourceAsStream",
      withExceptions = AssertionError.class)
  void anAppFindsTheResourcesOfItsOwnJar(@TempDir Path folder) throws IOException {
    Path jar = folder.resolve("rules.jar");
    String code = Rules.class.getName().replace('.', '/') + ".class";
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar));
        var compiled = requireNonNull(Rules.class.getResourceAsStream("/" + code))) {
      zip.putNextEntry(new ZipEntry(code));
      compiled.transferTo(zip);
      zip.putNextEntry(new ZipEntry("META-INF/services/" + App.class.getName()));
      zip.write(Rules.class.getName().getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("rules.properties"));
    }

    App loaded = new AppJar(jar).load().get(0);

    assertThat(loaded.getClass().getResource("/rules.properties")).isNotNull();
  }

  /** An app that is only loaded. */
  public static final class Rules implements App {
    @Override
    public String name() {
      return "rules";
    }

    @Override
    public State create(byte[] initJson) {
      throw new UnsupportedOperationException();
    }

    @Override
    public State restore(byte[] stateJson) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void validate(byte[] opsJson) {}
  }
}
