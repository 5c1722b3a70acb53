package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import tessera.base.UnknownFormatException;
import tessera.board.Salvage;
import tessera.board.machine.MissingAppException;
import tessera.directory.DirectoryApp;
import tessera.group.api.SetAsideCopy;
import tessera.group.store.SetAsideParts;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.log.UnreadableLogException;
import tessera.runtime.Clock;
import tessera.runtime.Disk;
import tessera.server.apps.AppLoader;
import tessera.server.backup.BackupFile;
import tessera.server.backup.BackupWriter;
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
    } catch (BackupException
        | UnreadableLogException
        | UnknownFormatException
        | MissingAppException e) {
      throw new StartupException(String.valueOf(e.getMessage()));
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("nothing was salvaged: " + e);
    }
  }

  private void salvage() throws IOException {
    var table = new TextTable("COPY", "BOARD", "CAUSE", "SET ASIDE", "BYTES");
    try (var server = StoppedServer.in(data)) {
      int highest = 0;
      for (Disk disk : server.disks()) {
        Log log = recover(disk);
        int offset = highest; // Each lane numbers its copies from 1.
        for (SetAsideCopy copy : new SetAsideParts(log).allCopies()) {
          int shown = offset + copy.number();
          if (number != null && number == shown) {
            export(copy, log);
            return;
          }
          addRow(table, shown, copy);
          highest = Math.max(highest, shown);
        }
      }
    }
    if (number != null) {
      throw new StartupException(data + " has no copy " + number);
    }
    table.print();
  }

  private static Log recover(Disk disk) {
    LogSettings settings = LogSettings.DEFAULT.forHeap(Runtime.getRuntime().maxMemory());
    return SegmentedLog.recover(disk, settings, new Clock(), new SplittableRandom(), new Metrics());
  }

  private static void addRow(TextTable table, int number, SetAsideCopy copy) {
    table.add(
        number,
        copy.name().isEmpty() ? "-" : copy.name(),
        copy.cause().name().toLowerCase(Locale.ROOT),
        Instant.ofEpochMilli(copy.wallMillis()).truncatedTo(ChronoUnit.SECONDS),
        copy.bytes());
  }

  private void export(SetAsideCopy copy, Log log) throws IOException {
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
      write(board, log, out, apps);
    }
    if (!board.isWhole()) {
      throw new StartupException(
          "copy %d is damaged or incomplete: it was exported up to seq %d, and any later edits are missing; try another server's copy"
              .formatted(number, board.snapshot().seq()));
    }
  }

  private static void write(Salvage.Result board, Log log, Path file, List<App> apps)
      throws IOException {
    try (var writer = new BackupWriter(file)) {
      try (BackupFile written = writer.finish(SalvagedBoard.backUp(board, log, writer::append))) {
        Restore.rehearse(written.archive(apps));
      }
      writer.publish();
    }
    System.out.printf(
        "Wrote %s at seq %d to %s.%n", board.snapshot().board(), board.snapshot().seq(), file);
  }
}
