package tessera.backup;

import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import tessera.api.BoardMarks;
import tessera.api.BoardSpec;
import tessera.api.EraId;
import tessera.api.SavedTally;
import tessera.board.Salvage;
import tessera.group.ServerIdentity;
import tessera.log.Log;

/** Builds a backup of a single board that was salvaged from a replica that had been set aside. */
public final class SalvagedBoard {
  /** A default, because only the directory knew the board's settings. */
  private static final int REPLICAS = 3;

  private SalvagedBoard() {}

  static BoardSpec specOf(String name, String app) {
    return new BoardSpec(name, app, REPLICAS, "", List.of(), "");
  }

  /**
   * Gives the backup's one record to {@code append}, which returns its number. The backup names the
   * cluster of the log that the board was salvaged from.
   */
  public static BackupManifest backUp(Salvage.Result board, Log log, ToIntFunction<byte[]> append) {
    var spec = specOf(board.snapshot().board(), board.app());
    int record = append.applyAsInt(ArchiveRecords.ofCopy(board.snapshot()));
    return new BackupManifest(
            List.of(
                new BackupManifest.Entry(
                    spec, board.snapshot().seq(), board.judged(), List.of(record))),
            ServerIdentity.clusterIn(log),
            List.of(),
            Map.of(spec.name(), board.retainDays()))
        .from(originOf(spec.name(), board.labels()));
  }

  /** It comes back even if it was deleted. Without labels, older releases can restore the file. */
  private static BackupOrigin originOf(String name, Map<String, String> labels) {
    if (labels.isEmpty()) {
      return BackupOrigin.UNKNOWN;
    }
    BoardMarks marks = BoardMarks.NONE.then(labels);
    var saved = new BackupOrigin.Board("", 0, EraId.FIRST, SavedTally.UNKNOWN, marks);
    return new BackupOrigin(List.of(), List.of(), Map.of(name, saved));
  }
}
