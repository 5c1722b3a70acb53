package tessera.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import tessera.app.App;

/** Users' jars, made of classes on the tests' class path, which no server has. */
final class Jars {
  private Jars() {}

  /** The jar that Maven built for the app, or if there is none, its package in a new one. */
  static Path of(Class<? extends App> app, Path jar) throws IOException, URISyntaxException {
    Path source = Path.of(app.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (!Files.isDirectory(source)) {
      return Files.copy(source, jar);
    }
    String folder = app.getPackageName().replace('.', '/');
    try (Stream<Path> classes = Files.list(source.resolve(folder))) {
      for (Path file : classes.toList()) {
        put(jar, folder + "/" + file.getFileName(), Files.readAllBytes(file));
      }
    }
    put(jar, "META-INF/services/tessera.app.App", app.getName().getBytes(UTF_8));
    return jar;
  }

  static void put(Path jar, String name, byte[] content) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(jar, Map.of("create", "true"))) {
      Files.createDirectories(zip.getPath("/" + name).getParent());
      Files.write(zip.getPath(name), content);
    }
  }
}
