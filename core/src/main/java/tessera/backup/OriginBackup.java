package tessera.backup;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.api.BackupRequest;
import tessera.api.BoardMarks;
import tessera.api.EraId;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.api.SavedTally;
import tessera.base.Address;

/**
 * Finds the {@link BackupOrigin} of a cut that is closed. No answer makes it fail a backup, and
 * servers of an earlier format give none.
 */
final class OriginBackup {
  private final ClusterClient cluster;
  private final int width;
  private final List<BackupManifest.Entry> boards;
  private final Map<String, String> sources;
  private final Map<String, Report.Provenance> traced = new TreeMap<>();

  /** The sources are the boards' names in the cluster, by their names in the manifest. */
  OriginBackup(
      ClusterClient cluster,
      int width,
      List<BackupManifest.Entry> boards,
      Map<String, String> sources) {
    this.cluster = cluster;
    this.width = width;
    this.boards = boards;
    this.sources = sources;
  }

  void start(List<String> writtenOff, Consumer<BackupOrigin> done) {
    cluster.ask(
        new BackupRequest.ListServers(),
        answer -> {
          List<Address> servers =
              answer instanceof Report.Roll roll
                  ? roll.members().stream().map(Report.Site::address).toList()
                  : List.of();
          BoundedTaskRunner.run(
              boards,
              width,
              this::trace,
              () ->
                  findTallies(
                      tallies ->
                          done.accept(
                              new BackupOrigin(servers, writtenOff, describeBoards(tallies)))));
        });
  }

  private void trace(BackupManifest.Entry board, Runnable next) {
    String name = board.spec().name();
    cluster.ask(
        new BackupRequest.Trace(sources.getOrDefault(name, name)),
        answer -> {
          if (answer instanceof Report.Provenance provenance && !provenance.branch().isEmpty()) {
            traced.put(name, provenance);
          }
          next.run();
        });
  }

  /** No move names a board that can only be read, so it needs no tally. */
  private void findTallies(Consumer<Map<String, SavedTally>> done) {
    var tallies = new TallyBackup(cluster);
    for (BackupManifest.Entry board : boards) {
      String name = board.spec().name();
      Report.Provenance found = traced.get(name);
      if (found == null || !isOnBranch(board, found)) {
        tallies.onUnknown();
      } else if (found.moves() != null) {
        tallies.add(name, board.seq(), found.moves());
      } else if (!RecoveredName.mayMatch(name)) {
        tallies.onUnknown();
      }
    }
    tallies.finish(width, done);
  }

  private Map<String, BackupOrigin.Board> describeBoards(Map<String, SavedTally> tallies) {
    var described = new TreeMap<String, BackupOrigin.Board>();
    for (BackupManifest.Entry board : boards) {
      Report.Provenance found = traced.get(board.spec().name());
      if (found != null) {
        String branch = isOnBranch(board, found) ? found.branch() : "";
        EraId era = EraId.parse(found.era()).upTo(board.seq());
        SavedTally tally = tallies.getOrDefault(board.spec().name(), SavedTally.UNKNOWN);
        described.put(
            board.spec().name(),
            new BackupOrigin.Board(
                branch,
                found.timeMillis(),
                era,
                tally,
                requireNonNullElse(found.marks(), BoardMarks.NONE)));
      }
    }
    return described;
  }

  /** A loss may have come after the cut, or a server that it left behind may have answered. */
  private static boolean isOnBranch(BackupManifest.Entry board, Report.Provenance found) {
    return found.sinceSeq() <= board.seq() && board.seq() <= found.seq();
  }
}
