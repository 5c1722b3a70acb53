package tessera.server.cli;

import static java.util.stream.Collectors.joining;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tessera.app.App;
import tessera.backup.Backup;
import tessera.backup.BackupException;
import tessera.backup.BackupManifest;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupDestination;
import tessera.server.backup.BackupFile;
import tessera.server.backup.BackupLock;
import tessera.server.backup.BackupWriter;
import tessera.server.backup.HttpCluster;
import tessera.server.backup.ReplacedBackups;
import tessera.server.runtime.StartupException;

@Command(
    name = "backup",
    description = "Copies all boards into one file, as one cut, while edits go on.",
    footer = {
      "If some boards cannot be saved, it writes the others to FILE.incomplete, leaves",
      "FILE as it is, and exits with 3. If it must leave out history unasked, it saves",
      "the rest and exits with 1.",
      "`tessera backup export FILE BOARD` prints one board's state from a backup."
    },
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class BackupCommand implements Callable<Integer> {
  static final int INCOMPLETE = 3;

  private static final int MAX_NAMED = 10;

  /** Long enough for a short backup to end. A job that overruns its period should be noticed. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(10);

  /** The failure says why history was left out unasked, if it was. */
  private record Published(BackupManifest manifest, long bytes, Optional<String> failure) {}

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
    try (Closeable unused = BackupLock.of(BackupDestination.of(file), LOCK_PATIENCE);
        var writer = new BackupWriter(file);
        HttpCluster cluster = options.connect(remote)) {
      var backup = new Backup(cluster, writer::append, options.width);
      BackupManifest states = finishChecked(cluster.await(backup::start), writer, apps);
      Published published = publish(states, backup, cluster, writer);
      report(published, apps, writer.destination(), pruneReplaced(writer.destination()));
      published.failure.ifPresent(
          why ->
              System.err.printf(
                  "The states are saved, but %s. Give --without-history if they are enough.%n",
                  why));
      return !states.missing().isEmpty() ? INCOMPLETE : published.failure.isPresent() ? 1 : 0;
    } catch (BackupException e) {
      throw new StartupException("no backup was made: " + e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("no backup was made: cannot write " + file + ": " + e);
    }
  }

  /** Rebuilds each board from the file, and gives up those that could not be restored. */
  private static BackupManifest finishChecked(
      BackupManifest manifest, BackupWriter writer, List<App> apps) throws IOException {
    var flawed = new TreeMap<String, String>();
    try (BackupFile written = writer.finish(manifest)) {
      for (BackupManifest.Entry board : manifest.boards()) {
        try {
          written.archive(apps).requireRestorable(board);
        } catch (BackupException e) {
          flawed.put(board.spec().name(), String.valueOf(e.getMessage()));
        }
      }
    }
    BackupManifest sound = manifest.lacking(flawed);
    if (!flawed.isEmpty()) {
      writer.finish(sound).close();
    }
    return sound;
  }

  /** A file gets the states at once, and keeps them whatever then becomes of the history. */
  private Published publish(
      BackupManifest states, Backup backup, HttpCluster cluster, BackupWriter writer)
      throws IOException, InterruptedException {
    boolean isFile = writer.destination() instanceof BackupDestination.RegularFile;
    long bytes = isFile ? writer.publish() : 0;
    boolean isPublishing = false;
    Optional<String> failure = Optional.empty();
    if (!options.isWithoutHistory) {
      try (BackupWriter longer = writer.continued()) {
        BackupManifest all =
            cluster.await(done -> backup.addHistories(states, longer::append, done));
        longer.finish(all).close();
        isPublishing = true;
        return new Published(all, longer.publish(), describeLeftOut(backup.historyLeftOut()));
      } catch (IOException | UncheckedIOException e) {
        if (isPublishing) {
          throw e;
        }
        failure = Optional.of("the history cannot be written: " + e);
      }
    }
    return new Published(states, isFile ? bytes : writer.publish(), failure);
  }

  private static Optional<String> describeLeftOut(Set<String> boards) {
    String some = boards.stream().limit(MAX_NAMED).collect(joining(", "));
    return boards.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the servers did not hand over the whole history of %d boards, such as %s"
                .formatted(boards.size(), some));
  }

  /** Returns the replaced files that stay, with the reasons. The backup is made by now. */
  private static Map<String, String> pruneReplaced(BackupDestination destination) {
    try {
      return destination instanceof BackupDestination.RegularFile it
          ? ReplacedBackups.prune(it.file(), System.currentTimeMillis())
          : Map.of();
    } catch (IOException | BackupException e) {
      System.err.println("The replaced backups stay, because they cannot be compared: " + e);
      return Map.of();
    }
  }

  /** Lists the boards that a backup lacks, with the reasons. */
  static Map<String, String> missingFrom(BackupManifest manifest) {
    var missing = new TreeMap<>(manifest.missing());
    manifest
        .origin()
        .writtenOff()
        .forEach(board -> missing.putIfAbsent(board, "it is written off"));
    return missing;
  }

  /** An operator has given those boards up, so they make no backup incomplete. */
  static String describeWrittenOff(BackupManifest manifest) {
    List<String> boards = manifest.origin().writtenOff();
    return boards.isEmpty()
        ? ""
        : " It is missing %d boards that were written off, such as %s."
            .formatted(boards.size(), boards.stream().limit(MAX_NAMED).collect(joining(", ")));
  }

  private void report(
      Published published,
      List<App> apps,
      BackupDestination destination,
      Map<String, String> kept) {
    BackupManifest manifest = published.manifest;
    long bytes = published.bytes;
    int boards = manifest.boards().size();
    List<String> known = apps.stream().map(App::name).toList();
    long unchecked =
        manifest.boards().stream().filter(board -> !known.contains(board.spec().app())).count();
    long withoutHistory = manifest.boardsWithoutHistory();
    long unretained = manifest.boardsWithoutRetention();

    remote.say(
        RemoteOptions.object()
            .put("boards", boards)
            .put("unchecked", unchecked)
            .put("bytes", bytes)
            .put("withoutHistory", withoutHistory)
            .putPOJO("missing", missingFrom(manifest))
            .putPOJO("keptFiles", kept),
        "Backed up %d boards to %s, in %,d bytes.".formatted(boards, destination, bytes)
            + (unchecked == 0
                ? " Each was rebuilt from the file, and has its hash."
                : " " + unchecked + " were not rebuilt as a check, for want of their --app.")
            + (unretained == 0
                ? ""
                : " "
                    + unretained
                    + " lack their retainDays, because their servers run an earlier release.")
            + (withoutHistory == 0
                ? ""
                : " " + withoutHistory + " lack some or all of their history.")
            + describeWrittenOff(manifest)
            + (manifest.missing().isEmpty()
                ? ""
                : " The backup is INCOMPLETE, and " + manifest.describeMissing())
            + kept.entrySet().stream()
                .map(
                    it ->
                        "%nThe replaced backup stays as %s, because %s."
                            .formatted(it.getKey(), it.getValue()))
                .collect(joining()));
  }
}
