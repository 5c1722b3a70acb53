package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.THROWABLE;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import example.stock.StockApp;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.app.App;
import tessera.app.State;
import tessera.server.apps.AppJar;
import tessera.server.apps.AppLoader;
import tessera.server.runtime.StartupException;
import tools.jackson.databind.json.JsonMapper;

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

  /** Jackson's hash of a long name is the same for every order of its four-byte groups. */
  @Test
  void theSharedMapperThatAppsUseReadsNamesThatCollide() {
    assertRefused(Path.of("no-such.jar"), "no-such.jar");
    String members =
        IntStream.range(0, 1 << 16)
            .filter(bits -> Integer.bitCount(bits) == 8)
            .mapToObj(bits -> Integer.toBinaryString(bits | 1 << 16).replaceAll("[01]", "$0$0$0$0"))
            .map(name -> "\"prefixprefix" + name + "\":1")
            .collect(joining(",", "{", "}"));

    assertDoesNotThrow(() -> JsonMapper.shared().readTree(members.getBytes(UTF_8)));
  }

  /** An app that was written for one thread may keep a buffer in a static field. */
  @Test
  void lanesShareNoStaticFieldOfAnApp(@TempDir Path dir) throws Exception {
    var loader = new AppLoader(List.of(numberedJarIn(dir)));

    assertThat(List.of(loader.load(), loader.load(), loader.load()))
        .allMatch(apps -> apps.get(apps.size() - 1).name().startsWith("number-1@"));
  }

  @Test
  void anAppThatIsCalledOnAnotherThreadDoesNotRunAndIsReported(@TempDir Path dir) throws Exception {
    List<App> apps = AppLoader.with(List.of(numberedJarIn(dir)));
    Runnable validate = () -> apps.get(apps.size() - 1).validate("[]".getBytes(UTF_8));
    var reported = new ArrayList<Throwable>();
    var other = new Thread(validate);
    other.setUncaughtExceptionHandler((thread, bug) -> reported.add(bug));

    validate.run();
    other.start();
    other.join();

    assertThat(reported).first(THROWABLE).hasMessageContaining("the thread that loaded it");
  }

  private static Path numberedJarIn(Path dir) throws Exception {
    Path jar = dir.resolve("app.jar");
    String file = NumberedApp.class.getName().replace('.', '/') + ".class";
    try (var code = NumberedApp.class.getResourceAsStream("/" + file)) {
      Jars.put(jar, file, code.readAllBytes());
    }
    Jars.put(jar, SERVICES, NumberedApp.class.getName().getBytes(UTF_8));
    return jar;
  }

  /** Its name tells how many instances its class has made. */
  public static final class NumberedApp implements App {
    private static final AtomicInteger INSTANCES = new AtomicInteger();

    private final int number = INSTANCES.incrementAndGet();

    @Override
    public String name() {
      return "number-" + number;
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

  private static void assertRefused(Path jar, String advice) {
    assertThatThrownBy(() -> AppLoader.with(List.of(jar)))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(advice);
  }
}
