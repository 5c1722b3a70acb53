package tessera.server.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.backup.BackupArchive;
import tessera.backup.BackupCoverage;
import tessera.backup.BackupException;
import tessera.base.MalformedException;

/**
 * The backups that a file has replaced. Each gets another name first, and is deleted only when the
 * file {@linkplain BackupCoverage has all that it has}, together with the last backup before it
 * that stays. Without that one, every backup would stay while the servers cut their history for
 * room.
 */
public final class ReplacedBackups {
  private static final String SUFFIX = ".earlier-history";

  /** An open backup. Another command may give its name to a different file. */
  private record Opened(Path path, @Nullable Object key, BackupFile content) {
    static Opened open(Path path) throws IOException {
      return new Opened(path, keyOf(path), BackupFile.open(path));
    }

    BackupArchive archive() {
      return content.archive(List.of());
    }

    boolean isStillThere() throws IOException {
      return Objects.equals(key, keyOf(path));
    }
  }

  private final Opened newest;
  private final BackupCoverage coverage;
  private Optional<Opened> lastKept = Optional.empty();

  private ReplacedBackups(Opened newest, BackupCoverage coverage) {
    this.newest = newest;
    this.coverage = coverage;
  }

  /** Gives the file a second name that no other has. Even a damaged backup may be the last one. */
  static void keep(Path file) throws IOException {
    boolean isDone = Files.notExists(file) || Files.size(file) == 0;
    for (int number = 1; !isDone; number++) {
      String name = file.getFileName() + SUFFIX + (number == 1 ? "" : "." + number);
      isDone = keepAs(file.resolveSibling(name), file);
    }
  }

  private static boolean keepAs(Path name, Path file) throws IOException {
    try {
      Files.createLink(name, file);
    } catch (FileAlreadyExistsException taken) {
      return false;
    } catch (IOException | UnsupportedOperationException noLinks) {
      if (Files.exists(name)) {
        return false;
      }
      Files.move(file, name);
    }
    return true;
  }

  /** Deletes those that the file makes redundant, and returns the others with the reasons. */
  public static Map<String, String> prune(Path file, long nowMillis) throws IOException {
    List<Path> replaced = replacedBy(file);
    var kept = new TreeMap<String, String>();
    if (replaced.isEmpty()) {
      return kept;
    }
    Opened newest = Opened.open(file);
    var pruning = new ReplacedBackups(newest, new BackupCoverage(newest.archive(), nowMillis));
    try {
      for (Path path : replaced) {
        pruning.dropIfCovered(path).ifPresent(reason -> kept.put(path.toString(), reason));
      }
    } finally {
      newest.content.close();
      close(pruning.lastKept);
    }
    return kept;
  }

  /**
   * Lists the oldest first. Commands that overlap agree on the order, so no two files excuse each
   * other.
   */
  private static List<Path> replacedBy(Path file) throws IOException {
    Predicate<String> matches =
        Pattern.compile(
                Pattern.quote(file.toString()) + "(\\.incomplete)?\\" + SUFFIX + "(\\.[0-9]+)?")
            .asMatchPredicate();
    try (Stream<Path> siblings = Files.list(file.resolveSibling(""))) {
      return siblings
          .filter(it -> matches.test(it.toString()))
          .map(it -> Map.entry(it.toFile().lastModified(), it))
          .sorted(Map.Entry.<Long, Path>comparingByKey().thenComparing(Map.Entry::getValue))
          .map(Map.Entry::getValue)
          .toList();
    }
  }

  private Optional<String> dropIfCovered(Path path) {
    try {
      Opened older = Opened.open(path);
      Optional<Opened> unneeded = Optional.of(older);
      try {
        Optional<String> reason =
            coverage.reasonToKeep(older.archive(), lastKept.map(Opened::archive));
        if (reason.isEmpty()) {
          drop(older);
        } else if (coverage.isOfSameCluster(older.archive())) {
          unneeded = lastKept;
          lastKept = Optional.of(older);
        }
        return reason;
      } finally {
        close(unneeded);
      }
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    } catch (IOException | UncheckedIOException | BackupException | MalformedException e) {
      return Optional.of("it cannot be compared: " + e.getMessage());
    }
  }

  private void drop(Opened older) throws IOException {
    if (older.isStillThere()
        && newest.isStillThere()
        && (lastKept.isEmpty() || lastKept.get().isStillThere())) {
      Files.delete(older.path);
    }
  }

  private static void close(Optional<Opened> backup) throws IOException {
    if (backup.isPresent()) {
      backup.get().content.close();
    }
  }

  static @Nullable Object keyOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
