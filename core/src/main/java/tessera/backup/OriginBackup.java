package tessera.backup;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardMarks;
import tessera.api.EraId;
import tessera.api.KeptCopyName;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.api.SavedTally;
import tessera.base.Address;
import tessera.board.machine.BoardRefusals;

/**
 * Finds the {@link BackupOrigin} of a cut that is closed. Servers of an earlier format give none.
 * Otherwise a board that cannot be traced is missing, since only its trace has its labels and says
 * whether it is deleted.
 */
final class OriginBackup {
  private final ClusterClient cluster;
  private final int width;
  private final BackupManifest manifest;
  private final List<BackupManifest.Entry> boards;
  private final Map<String, String> sources;
  private final Map<String, Report.Provenance> traced = new TreeMap<>();
  private final Set<String> purged = new TreeSet<>();
  private final Map<String, String> missing = new TreeMap<>();

  /** The boards whose request reached a server that knows of no traces. */
  private final List<BackupManifest.Entry> notUnderstood = new ArrayList<>();

  /** The sources are the boards' names in the cluster, by their names in the manifest. */
  OriginBackup(
      ClusterClient cluster, int width, BackupManifest manifest, Map<String, String> sources) {
    this.cluster = cluster;
    this.width = width;
    this.manifest = manifest;
    this.boards = manifest.boards();
    this.sources = sources;
  }

  void start(List<String> writtenOff, Consumer<BackupManifest> done) {
    cluster.ask(
        new BackupRequest.ListServers(),
        answer -> {
          List<Address> servers =
              answer instanceof Report.Roll roll
                  ? roll.members().stream().map(Report.Site::address).toList()
                  : List.of();
          traceAll(
              () ->
                  findTallies(
                      tallies ->
                          done.accept(
                              manifest
                                  .lacking(missing)
                                  .from(
                                      new BackupOrigin(
                                          servers, writtenOff, describeBoards(tallies))))));
        });
  }

  /** One trace proves that the cluster has the format, so a server that denied it was behind. */
  private void traceAll(Runnable then) {
    BoundedTaskRunner.run(
        boards,
        width,
        (board, next) -> trace(board, false, next),
        () ->
            BoundedTaskRunner.run(
                traced.isEmpty() ? List.<BackupManifest.Entry>of() : notUnderstood,
                width,
                (board, next) -> trace(board, true, next),
                then));
  }

  private void trace(BackupManifest.Entry board, boolean hasFormat, Runnable next) {
    String name = board.spec().name();
    String source = sources.getOrDefault(name, name);
    cluster.ask(
        new BackupRequest.Trace(source),
        answer -> {
          if (answer instanceof Report.Provenance provenance && !provenance.branch().isEmpty()) {
            traced.put(name, provenance);
          } else if (!KeptCopyName.matches(source)) { // A kept copy has no marks to lose.
            onUntraced(board, answer, hasFormat);
          }
          next.run();
        });
  }

  private void onUntraced(BackupManifest.Entry board, Answer answer, boolean hasFormat) {
    String name = board.spec().name();
    boolean deniesFormat =
        answer instanceof Report.Provenance
            || (answer instanceof Answer.Invalid invalid
                && invalid.reason() == Answer.Invalid.Reason.MALFORMED);
    if (BoardRefusals.saysDeleted(answer, name) || answer.equals(BoardRefusals.sealed())) {
      purged.add(name);
    } else if (!deniesFormat) {
      missing.put(name, BackupException.explain(answer, "board " + name));
    } else if (hasFormat) {
      missing.put(name, "its labels were asked of a server that is behind; try again");
    } else {
      notUnderstood.add(board);
    }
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
    purged.forEach(name -> described.put(name, BackupOrigin.Board.PURGED));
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
