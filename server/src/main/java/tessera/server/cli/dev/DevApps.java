package tessera.server.cli.dev;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tessera.server.apps.AppJar;

/**
 * Keeps every version of a jar that a local cluster has run with. A developer overwrites the jar
 * with each build, but older boards still need the version that created them.
 */
final class DevApps {
  private DevApps() {}

  /**
   * Returns the servers' flags: first the kept jars, then the given ones, which new boards
   * therefore use.
   */
  static List<String> flags(Path home, List<Path> jars) throws IOException {
    Path folder = Files.createDirectories(home.resolve("apps"));
    List<Path> given = new ArrayList<>();
    for (Path jar : jars) {
      Path copy = folder.resolve(new AppJar(jar).version() + ".jar");
      given.add(Files.write(copy, Files.readAllBytes(jar)));
    }
    try (Stream<Path> kept = Files.list(folder)) {
      Stream<Path> older =
          kept.filter(jar -> !given.contains(jar))
              .sorted(Comparator.comparingLong(jar -> jar.toFile().lastModified()));
      return Stream.concat(older, given.stream()).map(jar -> "--app=" + jar).toList();
    }
  }
}
