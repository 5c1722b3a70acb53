package tessera.backup;

import java.util.List;
import java.util.function.ToIntFunction;
import tessera.api.BoardSpec;
import tessera.board.Salvage;

/** Makes a backup of one board that was rebuilt from a copy that was set aside. */
public final class SalvagedBoard {
  /** The directory had the board's settings, and a replica does not know them. */
  private static final int REPLICAS = 3;

  private SalvagedBoard() {}

  /** Gives the backup's one record to {@code append}, which returns its number. */
  public static BackupManifest backUp(Salvage.Result board, ToIntFunction<byte[]> append) {
    var spec = new BoardSpec(board.snapshot().board(), board.app(), REPLICAS, "", List.of(), "");
    int record = append.applyAsInt(ArchiveRecords.ofCopy(board.snapshot()));
    return new BackupManifest(
        List.of(
            new BackupManifest.Entry(
                spec, board.snapshot().seq(), board.judged(), List.of(record))));
  }
}
