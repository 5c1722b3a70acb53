package tessera.backup;

import static java.util.Objects.requireNonNullElse;
import static tessera.backup.BackupException.expect;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardMarks;
import tessera.api.EraId;
import tessera.api.RecoveredName;
import tessera.api.Report;
import tessera.api.SavedTally;
import tessera.base.Address;

/** Finds the {@link BackupOrigin} of a cut that is closed. */
final class OriginBackup {
  private final ClusterClient cluster;
  private final int width;
  private final BackupManifest manifest;
  private final List<BackupManifest.Entry> boards;
  private final Map<String, String> sources;
  private final Traces before;
  private final Traces after;
  private final Map<String, String> missing = new TreeMap<>();

  /**
   * Prepares the pass.
   *
   * @param sources the boards' names in the cluster, by their names in the manifest
   * @param before the traces from before the cut, which have the marks that belong to it
   */
  OriginBackup(
      ClusterClient cluster,
      int width,
      BackupManifest manifest,
      Map<String, String> sources,
      Traces before) {
    this.cluster = cluster;
    this.width = width;
    this.manifest = manifest;
    this.boards = manifest.boards();
    this.sources = sources;
    this.before = before;
    this.after = new Traces(cluster);
  }

  void start(List<String> writtenOff, Consumer<BackupManifest> done) {
    cluster.ask(
        new BackupRequest.ListServers(),
        answer -> {
          List<Address> servers = addressesIn(answer);
          Consumer<Map<String, SavedTally>> finish =
              tallies -> {
                var origin = new BackupOrigin(servers, writtenOff, describeBoards(tallies));
                missing.putAll(after.missing());
                done.accept(manifest.lacking(missing).from(origin));
              };
          after.gather(
              boards.stream().map(this::sourceOf).toList(), width, () -> findTallies(finish));
        });
  }

  /** Without the addresses a restore would fence nobody, so only old servers may give none. */
  private static List<Address> addressesIn(Answer answer) {
    if (answer instanceof Answer.Invalid it && it.reason() == Answer.Invalid.Reason.MALFORMED) {
      return List.of();
    }
    return expect(Report.Roll.class, answer, "the directory").addresses();
  }

  private String sourceOf(BackupManifest.Entry board) {
    return sources.getOrDefault(board.spec().name(), board.spec().name());
  }

  /** No move names a board that can only be read, so it needs no tally. */
  private void findTallies(Consumer<Map<String, SavedTally>> done) {
    var tallies = new TallyBackup(cluster);
    for (BackupManifest.Entry board : boards) {
      String name = board.spec().name();
      Report.Provenance found = after.of(sourceOf(board));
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
      String name = board.spec().name();
      BoardMarks marks = before.marksFor(sourceOf(board), board.seq());
      Report.Provenance found = after.of(sourceOf(board));
      if (marks == null && hasMarks(found)) {
        missing.put(name, Traces.BEHIND);
      } else if (found != null) {
        described.put(
            name,
            new BackupOrigin.Board(
                isOnBranch(board, found) ? found.branch() : "",
                found.timeMillis(),
                EraId.parse(found.era()).upTo(board.seq()),
                tallies.getOrDefault(name, SavedTally.UNKNOWN),
                requireNonNullElse(marks, BoardMarks.NONE)));
      } else if (marks != null) { // It has been purged since.
        described.put(name, new BackupOrigin.Board("", 0, EraId.FIRST, SavedTally.UNKNOWN, marks));
      }
    }
    return described;
  }

  private static boolean hasMarks(Report.@Nullable Provenance found) {
    return found != null && found.marks() != null && !found.marks().equals(BoardMarks.NONE);
  }

  /** A loss may have come after the cut, or a server that it left behind may have answered. */
  private static boolean isOnBranch(BackupManifest.Entry board, Report.Provenance found) {
    return found.sinceSeq() <= board.seq() && board.seq() <= found.seq();
  }
}
