package tessera.server.runtime;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's optimising compiler from competing with the protocol for a server's only core.
 * The JVM's own option would also hold back its quick compiler, and a restart would then replay the
 * log in the interpreter. See journal/decisions/quick-restarts.md.
 */
public final class CompilerPriority {
  private static final Path THREADS = Path.of("/proc/self/task");

  private CompilerPriority() {}

  /** Needs Linux and its {@code renice}, but no privilege. */
  public static void lowerOnOneCore() {
    if (Runtime.getRuntime().availableProcessors() > 1 || !Files.isDirectory(THREADS)) {
      return;
    }
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
          new ProcessBuilder("renice", "-n", "10", "-p", thread.getFileName().toString())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.DISCARD)
              .start();
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(CompilerPriority.class)
          .info("The compiler keeps its priority: {}", e.getMessage());
    }
  }
}
