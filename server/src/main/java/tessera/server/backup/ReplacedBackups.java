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
import tessera.backup.BackupCoverage;
import tessera.backup.BackupException;
import tessera.base.MalformedException;

/**
 * The backups that a file has replaced. Each gets another name first, and is deleted only when the
 * file {@linkplain BackupCoverage has all that it has}.
 */
public final class ReplacedBackups {
  private static final String SUFFIX = ".earlier-history";

  private ReplacedBackups() {}

  /** Gives the file, if it is a backup, a second name that no other has. */
  static void keep(Path file) throws IOException {
    boolean isDone = !BackupFile.mayBeOne(file);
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
  public static Map<String, String> prune(Path file, Predicate<String> isDeleted, long nowMillis)
      throws IOException {
    List<Path> replaced = replacedBy(file);
    var kept = new TreeMap<String, String>();
    if (replaced.isEmpty()) {
      return kept;
    }
    Object newerKey = keyOf(file);
    try (BackupFile newer = BackupFile.open(file)) {
      var coverage = new BackupCoverage(newer.archive(List.of()), isDeleted, nowMillis);
      for (Path path : replaced) {
        dropIfCovered(path, coverage, file, newerKey)
            .ifPresent(reason -> kept.put(path.toString(), reason));
      }
    }
    return kept;
  }

  private static List<Path> replacedBy(Path file) throws IOException {
    Predicate<String> matches =
        Pattern.compile(
                Pattern.quote(file.toString()) + "(\\.incomplete)?\\" + SUFFIX + "(\\.[0-9]+)?")
            .asMatchPredicate();
    try (Stream<Path> siblings = Files.list(file.resolveSibling(""))) {
      return siblings.filter(it -> matches.test(it.toString())).toList();
    }
  }

  /** Another command may be replacing the same file, and reusing these names. */
  private static Optional<String> dropIfCovered(
      Path path, BackupCoverage coverage, Path file, @Nullable Object newerKey) {
    try {
      Object key = keyOf(path);
      try (BackupFile older = BackupFile.open(path)) {
        Optional<String> reason = coverage.reasonToKeep(older.archive(List.of()));
        if (reason.isEmpty()
            && Objects.equals(key, keyOf(path))
            && Objects.equals(newerKey, keyOf(file))) {
          Files.delete(path);
        }
        return reason;
      }
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    } catch (IOException | UncheckedIOException | BackupException | MalformedException e) {
      return Optional.of("it cannot be compared: " + e.getMessage());
    }
  }

  private static @Nullable Object keyOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
