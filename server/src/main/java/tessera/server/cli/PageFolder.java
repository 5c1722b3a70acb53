package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.server.gateway.http.StaticFiles;

/** Where the launcher keeps the built page. A server without one is still a whole server. */
public final class PageFolder {
  private PageFolder() {}

  public static Optional<Path> find() {
    return Optional.ofNullable(System.getProperty("tessera.page"))
        .map(Path::of)
        .filter(Files::isDirectory);
  }

  /** The page falls back on the seeds: few enough to name in its security policy. */
  static StaticFiles read(List<String> seeds, @Nullable String devControls) {
    Optional<Path> folder = find();
    if (folder.isEmpty()) {
      return StaticFiles.NONE;
    }
    try {
      return StaticFiles.read(folder.get(), seeds, devControls);
    } catch (IOException e) {
      LoggerFactory.getLogger("Server").warn("Serving no page: {}", e.toString());
      return StaticFiles.NONE;
    }
  }
}
