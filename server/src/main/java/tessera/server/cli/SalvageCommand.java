package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tessera.app.App;
import tessera.backup.BackupException;
import tessera.backup.Restore;
import tessera.backup.SalvagedBoard;
import tessera.base.Metrics;
import tessera.board.Salvage;
import tessera.board.machine.MissingAppException;
import tessera.directory.DirectoryApp;
import tessera.group.api.SetAsideCopy;
import tessera.io.ReadOnlyDisk;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.log.UnreadableLogException;
import tessera.runtime.Clock;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupFile;
import tessera.server.backup.BackupWriter;
import tessera.server.runtime.DataFolder;
import tessera.server.runtime.StartupException;

@Command(
    name = "salvage",
    description = "Lists the erased replicas that a stopped server has set aside, or exports one.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
public // picocli sets the fields.
final class SalvageCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "A stopped server's data folder.")
  Path data;

  @Option(names = "--copy", paramLabel = "N", description = "Prints that copy's state as JSON.")
  @Nullable Integer number;

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Writes that copy as a backup instead, for `tessera restore`.")
  @Nullable Path out;

  @Option(names = "--app", paramLabel = "FILE.jar", description = "Your own app; may be repeated.")
  List<Path> appJars = new ArrayList<>();

  @Override
  public Integer call() {
    if (out != null && number == null) {
      throw new StartupException("say which with --copy; without either, the copies are listed");
    }
    try {
      salvage();
      return 0;
    } catch (BackupException | UnreadableLogException | MissingAppException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("nothing was salvaged: " + e);
    }
  }

  private void salvage() throws IOException {
    if (!Files.isDirectory(data) || new ReadOnlyDisk(data).segments().isEmpty()) {
      throw new StartupException(data + " holds no server's log");
    }
    try (DataFolder unused = DataFolder.lock(data)) {
      Log log =
          SegmentedLog.recover(
              new ReadOnlyDisk(data),
              LogSettings.DEFAULT.forHeap(Runtime.getRuntime().maxMemory()),
              new Clock(),
              new SplittableRandom(),
              new Metrics());
      if (number == null) {
        list(log);
      } else {
        export(number, log);
      }
    }
  }

  private static void list(Log log) {
    var table = new TextTable("COPY", "BOARD", "CAUSE", "SET ASIDE", "BYTES");
    for (SetAsideCopy copy : SetAsideCopy.allIn(log)) {
      table.add(
          copy.number(),
          copy.name().isEmpty() ? "-" : copy.name(),
          copy.cause().name().toLowerCase(Locale.ROOT),
          Instant.ofEpochMilli(copy.wallMillis()).truncatedTo(ChronoUnit.SECONDS),
          copy.bytes());
    }
    table.print();
  }

  private void export(int wanted, Log log) throws IOException {
    SetAsideCopy copy =
        SetAsideCopy.allIn(log).stream()
            .filter(each -> each.number() == wanted)
            .findAny()
            .orElseThrow(() -> new StartupException(data + " has no copy " + wanted));
    List<App> apps = new ArrayList<>(AppLoader.with(appJars));
    apps.add(new DirectoryApp());
    Salvage.Result board =
        Salvage.of(copy, log, apps)
            .orElseThrow(() -> new StartupException("that copy ends before its board was made"));
    if (out == null) {
      System.out.println(new String(board.json().get(), UTF_8));
    } else if (board.snapshot().board().equals(DirectoryApp.NAME)) {
      throw new StartupException("a backup cannot hold the directory; leave out --out to print it");
    } else {
      write(board, out, apps);
    }
    if (!board.isWhole()) {
      throw new StartupException(
          "copy %d is damaged or incomplete: it was exported up to seq %d, and any later edits are missing; try another server's copy"
              .formatted(wanted, board.snapshot().seq()));
    }
  }

  private static void write(Salvage.Result board, Path file, List<App> apps) throws IOException {
    try (var writer = new BackupWriter(file)) {
      try (BackupFile written = writer.finish(SalvagedBoard.backUp(board, writer::append))) {
        Restore.rehearse(written.archive(apps));
      }
      writer.publish();
    }
    System.out.printf(
        "Wrote %s at seq %d to %s.%n", board.snapshot().board(), board.snapshot().seq(), file);
  }
}
