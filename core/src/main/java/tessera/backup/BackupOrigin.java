package tessera.backup;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.api.BoardMarks;
import tessera.api.EraId;
import tessera.api.SavedTally;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * What a backup records about where its boards come from. Files of earlier releases have none of
 * it.
 *
 * @param servers the addresses of the cluster's servers, which a restore asks whether they still
 *     run
 * @param writtenOff the boards that had no copy left, and may have returned since
 * @param boards lacks those whose servers could not tell
 */
public record BackupOrigin(
    List<Address> servers, List<String> writtenOff, Map<String, Board> boards) {
  public static final BackupOrigin UNKNOWN = new BackupOrigin(List.of(), List.of(), Map.of());

  /**
   * Where one board's saved state comes from.
   *
   * @param branch as in a {@link tessera.api.Report.Provenance}, or empty if the board had a loss
   *     while it was saved
   * @param timeMillis the time by the board's servers, or 0 if its history never expires
   * @param era what a restore goes on from, so that its clients' earlier versions stay valid
   */
  public record Board(
      String branch, long timeMillis, EraId era, SavedTally tally, BoardMarks marks) {
    public Board(String branch, long timeMillis) {
      this(branch, timeMillis, EraId.FIRST, SavedTally.UNKNOWN, BoardMarks.NONE);
    }

    private static Board read(Decoder in) {
      return new Board(
          in.string(), in.number(), EraId.read(in), SavedTally.read(in), BoardMarks.read(in));
    }

    private void write(Encoder out) {
      era.write(out.string(branch).number(timeMillis));
      tally.write(out);
      marks.write(out);
    }
  }

  Optional<Board> onKnownBranch(String board) {
    return Optional.ofNullable(boards.get(board)).filter(it -> !it.branch().isEmpty());
  }

  EraId eraOf(String board) {
    Board saved = boards.get(board);
    return saved == null ? EraId.FIRST : saved.era();
  }

  SavedTally tallyOf(String board) {
    Board saved = boards.get(board);
    return saved == null ? SavedTally.UNKNOWN : saved.tally();
  }

  /** A board that was about to be purged is restored as deleted, so that it can be brought back. */
  BoardMarks marksOf(String board) {
    Board saved = boards.get(board);
    BoardMarks marks = saved == null ? BoardMarks.NONE : saved.marks();
    return marks.isDeleted() ? marks.then(BoardMarks.Condition.DELETED) : marks;
  }

  static BackupOrigin read(Decoder in) {
    return new BackupOrigin(
        in.list(Address::read), in.list(Decoder::string), BackupManifest.readMap(in, Board::read));
  }

  void write(Encoder out) {
    out.list(servers, Address::write).list(writtenOff, (name, to) -> to.string(name));
    BackupManifest.writeMap(boards, Board::write, out);
  }
}
