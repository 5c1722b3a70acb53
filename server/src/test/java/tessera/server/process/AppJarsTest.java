package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import example.stock.StockApp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.server.apps.AppJar;
import tessera.server.apps.AppLoader;
import tessera.server.runtime.StartupException;

class AppJarsTest {
  private static final String SERVICES = "META-INF/services/tessera.app.App";

  @Test
  void aVersionFollowsTheContentAndNotTheBuild(@TempDir Path dir) throws Exception {
    Path jar = Jars.of(StockApp.class, dir.resolve("stock.jar"));
    String version = new AppJar(jar).version();

    Jars.put(jar, "META-INF/MANIFEST.MF", "Built-By: another".getBytes(UTF_8));
    assertThat(new AppJar(jar).version()).isEqualTo(version);
    Jars.put(jar, "example/stock/Stock.class", new byte[1]);
    assertThat(new AppJar(jar).version()).isNotEqualTo(version);
  }

  @Test
  void aJarThatCannotBeUsedIsExplained(@TempDir Path dir) throws Exception {
    Path jar = dir.resolve("app.jar");
    assertRefused(jar, "cannot read");
    assertRefused(Files.writeString(dir.resolve("text.jar"), "text"), "cannot read");
    Jars.put(jar, "readme", new byte[0]);
    assertRefused(jar, "names no app");
    Jars.put(jar, SERVICES, "java.lang.String".getBytes(UTF_8));
    assertRefused(jar, "as a public App");
    Jars.put(jar, SERVICES, "tessera.jsondoc.JsonApp # built in".getBytes(UTF_8));
    assertRefused(jar, "calls an app 'json'");
  }

  private static void assertRefused(Path jar, String advice) {
    assertThatThrownBy(() -> AppLoader.with(List.of(jar)))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(advice);
  }
}
