package tessera.server.cli;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.backup.BackupException;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupFile;
import tessera.server.runtime.StartupException;

/**
 * {@code tessera backup export}. It stands in for {@link BackupCommand}, whose FILE would be that
 * word.
 */
@Command(name = "backup")
public final class BackupExportCommand {
  public static boolean isMeantBy(String[] args) {
    return args.length > 1 && args[0].equals("backup") && args[1].equals("export");
  }

  @Command(description = "Prints one board's state from a backup, for `tessera board put`.")
  void export(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "BOARD") String board,
      @Option(
              names = "--app",
              paramLabel = "FILE.jar",
              description = "The board's app, if it is your own.")
          @Nullable List<Path> appJars) {
    try (BackupFile backup = BackupFile.open(file)) {
      byte[] json =
          backup.archive(AppLoader.with(requireNonNullElse(appJars, List.of()))).stateOf(board);
      System.out.writeBytes(json);
      System.out.println();
    } catch (BackupException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("cannot read " + file + ": " + e);
    }
  }
}
