package tessera.server.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.app.App;
import tessera.backup.Backup;
import tessera.backup.BackupArchive;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupDestination;
import tessera.server.backup.BackupFile;
import tessera.server.backup.BackupWriter;
import tessera.server.backup.HttpCluster;
import tessera.server.runtime.StartupException;

@Command(
    name = "backup",
    description = "Copies all boards into one file, as one cut, while edits go on.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "Replaced only once the new backup is whole; - is the standard output.")
  Path file;

  @Mixin RemoteOptions remote;
  @Mixin ArchiveOptions options;

  @Option(
      names = "--app",
      paramLabel = "FILE.jar",
      description = "Your own app, so that its boards are rebuilt as a check; may be repeated.")
  List<Path> appJars = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    List<App> apps = AppLoader.with(appJars);
    try (var writer = new BackupWriter(file);
        HttpCluster cluster = options.connect(remote)) {
      BackupManifest manifest =
          cluster.await(done -> new Backup(cluster, writer::append, options.width, done).start());
      int unchecked;
      try (BackupFile written = writer.finish(manifest)) {
        unchecked = rebuildAllKnown(written.archive(apps));
      }
      report(manifest, unchecked, writer.publish(), writer.destination());
      return 0;
    } catch (BackupException e) {
      throw new StartupException("no backup was made: " + e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("no backup was made: cannot write " + file + ": " + e);
    }
  }

  /**
   * Rebuilds each board as a check, and returns how many were skipped because their app is not
   * loaded.
   */
  private static int rebuildAllKnown(BackupArchive archive) {
    List<BackupManifest.Entry> all = archive.manifest().boards();
    all.forEach(archive::requireRestorable);
    return (int) all.stream().filter(board -> !archive.hasAppOf(board)).count();
  }

  private void report(
      BackupManifest manifest, int unchecked, long bytes, BackupDestination destination) {
    int boards = manifest.boards().size();
    long unretained = manifest.boardsWithoutRetention();

    remote.say(
        RemoteOptions.object()
            .put("boards", boards)
            .put("unchecked", unchecked)
            .put("bytes", bytes),
        "Backed up %d boards to %s, in %,d bytes.".formatted(boards, destination, bytes)
            + (unchecked == 0
                ? " Each was rebuilt from the file, and has its hash."
                : " " + unchecked + " were not rebuilt as a check, for want of their --app.")
            + (unretained == 0
                ? ""
                : " "
                    + unretained
                    + " lack their retainDays, because their servers run an earlier release."));
  }
}
