package tessera.server.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tessera.io.CarefulFiles;
import tessera.io.LastWrites;
import tessera.server.runtime.LaneFolders;
import tessera.server.runtime.StartupException;

/** Records, in a stopped server's folder, that its unreadable {@link LastWrites} are given up. */
@Command(
    name = "give-up-last-write",
    description = {
      "Lets a stopped server go on without a last write that it cannot read.",
      "For boards that wait after a loss of power, although all their servers run."
    },
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class GiveUpCommand implements Callable<Integer> {
  @Option(
      names = "--data",
      paramLabel = "DIR",
      required = true,
      description = "A stopped server's data folder.")
  Path data;

  @Option(names = "--yes", description = "Does it. Without this, it only warns.")
  boolean yes;

  @Override
  public Integer call() {
    try (var unused = StoppedServer.in(data)) {
      List<LastWrites> logs = logsWithImages();
      if (logs.isEmpty()) {
        throw new StartupException(
            "no start has met unreadable sectors in " + data + ", so there is nothing to give up");
      } else if (!yes) {
        System.out.println(
            """
            WARNING: the last write may hold confirmed edits, and halves of moves. They are lost if
            no other replica has them, and boards that need it go on in a new era. First restart the
            server, in case its sectors have recovered, and bring back every server that is down.
            Nothing was done; add --yes.""");
        return 1;
      }
      for (LastWrites log : logs) {
        log.giveUp();
      }
      System.out.println(
          "Start the server. Boards that need its replicas then go on by themselves, in a new era.");
      return 0;
    } catch (IOException | UncheckedIOException e) {
      throw new StartupException("cannot use the data folder " + data + ": " + e);
    }
  }

  private List<LastWrites> logsWithImages() throws IOException {
    var logs = new ArrayList<LastWrites>();
    for (Path folder : LaneFolders.in(data)) {
      if (CarefulFiles.isFolder(folder)) {
        logs.add(new LastWrites(folder));
      }
    }
    logs.removeIf(log -> !log.areKept());
    return logs;
  }
}
