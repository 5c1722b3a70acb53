package tessera.server.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.MissingResourceException;
import java.util.Optional;
import java.util.ResourceBundle;
import java.util.ServiceLoader;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.app.App;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.app.State;
import tessera.app.StateHash;

final class JarResourcesTest {
  private static final Map<String, String> RESOURCES =
      Map.of(
          "banned goods.properties",
          "first=fireworks",
          "META-INF/services/" + Rules.class.getName(),
          Rules.class.getName());

  @Test
  void anAppFindsTheResourcesOfItsOwnJar(@TempDir Path folder) throws IOException {
    ClassLoader context = Thread.currentThread().getContextClassLoader();

    App newest = jarWith(RESOURCES, folder).loadVersions().get(1);

    assertThat(findsOf(newest)).isEqualTo("[\"fireworks\",1]");
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(context);
  }

  @Test
  void aBoardOfAnEarlierReleaseComputesWhatItDidThen(@TempDir Path folder) throws IOException {
    AppJar jar = jarWith(RESOURCES, folder);

    App earlier = jar.loadVersions().get(0);

    assertThat(earlier.name()).isEqualTo("rules@" + jar.version());
    assertThat(findsOf(earlier)).isEqualTo("[null,0]");
  }

  @Test
  void aJarWithoutResourcesHasOneVersion(@TempDir Path folder) throws IOException {
    assertThat(jarWith(Map.of(), folder).loadVersions()).hasSize(1);
  }

  private static String findsOf(App app) {
    return new String(app.create("{}".getBytes(UTF_8)).toJson(), UTF_8);
  }

  private static AppJar jarWith(Map<String, String> resources, Path folder) throws IOException {
    Path jar = folder.resolve("rules.jar");
    try (var zip = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : List.of(Rules.class, Finds.class)) {
        String code = type.getName().replace('.', '/') + ".class";
        zip.putNextEntry(new ZipEntry(code));
        try (var compiled = requireNonNull(type.getResourceAsStream("/" + code))) {
          compiled.transferTo(zip);
        }
      }
      zip.putNextEntry(new ZipEntry("META-INF/services/" + App.class.getName()));
      zip.write(Rules.class.getName().getBytes(UTF_8));
      for (var resource : resources.entrySet()) {
        zip.putNextEntry(new ZipEntry(resource.getKey()));
        zip.write(resource.getValue().getBytes(UTF_8));
      }
    }
    return new AppJar(jar);
  }

  /** An app whose state shows what it finds in its jar. */
  public static final class Rules implements App {
    @Override
    public String name() {
      return "rules";
    }

    @Override
    public State create(byte[] initJson) {
      return new Finds();
    }

    @Override
    public State restore(byte[] stateJson) {
      return new Finds();
    }

    @Override
    public void validate(byte[] opsJson) {}
  }

  /** The state of {@link Rules}. */
  public static final class Finds implements State {
    @Override
    public Optional<Rejection> apply(byte[] opsJson, long seq) {
      return Optional.empty();
    }

    @Override
    public HoldAttempt hold(byte[] opsJson) {
      throw new UnsupportedOperationException();
    }

    @Override
    public StateHash hash() {
      return new StateHash(0, 0);
    }

    @Override
    public byte[] toJson() {
      String banned;
      try {
        banned =
            '"' + ResourceBundle.getBundle("banned goods", Locale.ROOT).getString("first") + '"';
      } catch (MissingResourceException e) {
        banned = "null";
      }
      return ("[" + banned + "," + ServiceLoader.load(Rules.class).stream().count() + "]")
          .getBytes(UTF_8);
    }
  }
}
