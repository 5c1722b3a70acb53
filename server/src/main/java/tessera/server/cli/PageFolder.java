package tessera.server.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tessera.server.gateway.http.PageSignIn;
import tessera.server.gateway.http.StaticFiles;

/**
 * Locates the built web page, whose folder the launcher passes in. A server works fully without
 * one.
 */
public final class PageFolder {
  private PageFolder() {}

  public static Optional<Path> find() {
    return Optional.ofNullable(System.getProperty("tessera.page"))
        .map(Path::of)
        .filter(Files::isDirectory);
  }

  /**
   * Reads the page. Its fallback servers are the seeds, which are few enough to list in its content
   * security policy.
   */
  static StaticFiles read(
      List<String> seeds, @Nullable String devControls, @Nullable PageSignIn signIn) {
    Optional<Path> folder = find();
    if (folder.isEmpty()) {
      return StaticFiles.NONE;
    }
    try {
      return StaticFiles.read(folder.get(), seeds, devControls, signIn);
    } catch (IOException e) {
      LoggerFactory.getLogger("Server").warn("Serving no page: {}", e.toString());
      return StaticFiles.NONE;
    }
  }
}
