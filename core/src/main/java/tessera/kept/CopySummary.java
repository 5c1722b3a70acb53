package tessera.kept;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.EraId;
import tessera.api.Event;
import tessera.app.StateHash;
import tessera.base.Encoder;
import tessera.board.history.Origin;
import tessera.board.machine.SeqJumps;

/**
 * What a replay of a whole copy has found.
 *
 * @param board is empty if the copy ends before its board was made
 * @param app is empty then too
 * @param checkpointSeq the {@code seq} at which the copy's log begins
 * @param renumbering gives an edit's final {@code seq}, from the one at which it was applied
 * @param era that of the copy's last view
 * @param isInDoubt whether the copy is damaged, or holds part of a multi-board edit
 * @param logBytes how much of its log was read
 * @param isReadWhole whether that is all that this server was given
 * @param lastEdits is empty only if the board was never edited
 */
record CopySummary(
    String board,
    String app,
    long seq,
    long checkpointSeq,
    LongUnaryOperator renumbering,
    SeqJumps jumps,
    int era,
    boolean isInDoubt,
    long logBytes,
    boolean isReadWhole,
    Provenance provenance,
    List<Mark> lastEdits) {

  /**
   * Says which of the copy's edits are also those of a board.
   *
   * @param safeSeq a view change may have given the later numbers to other edits
   */
  record Provenance(long origin, EraId era, long safeSeq) {
    static final Provenance NONE = new Provenance(Origin.NONE, EraId.FIRST, 0);

    /** Returns the last {@code seq} up to which a number that both have means the same edit. */
    long sharedWith(long otherOrigin, EraId otherEra) {
      return origin == Origin.NONE || origin != otherOrigin
          ? 0
          : Math.min(safeSeq, era.sharedThrough(otherEra));
    }
  }

  /**
   * An edit and its result. A writer can make the hashes of two states collide, so the edit's own
   * bytes must match too.
   *
   * @param digest the SHA-256 of its name and operations, or null if a checkpoint has replaced it
   */
  record Mark(long seq, StateHash hash, @Nullable String digest) {
    static Mark of(Event.Edit edit) {
      var name = new Encoder();
      edit.id().write(name);
      try {
        MessageDigest sha = MessageDigest.getInstance("SHA-256");
        sha.update(name.toBytes());
        return new Mark(
            edit.seq(), edit.hash(), HexFormat.of().formatHex(sha.digest(edit.opsJson())));
      } catch (NoSuchAlgorithmException e) {
        throw new AssertionError("every Java platform has SHA-256", e);
      }
    }

    /** A survivor's last edits get new numbers, so the {@code seq} counts only without a digest. */
    boolean matches(Event.Edit edit) {
      return hash.equals(edit.hash())
          && (digest == null ? seq == edit.seq() : digest.equals(of(edit).digest));
    }
  }

  boolean hasCheckpointedEditsAfter(long after) {
    return after < checkpointSeq
        && jumps.ordinalOf(jumps.lastSeqUpTo(after)) < jumps.ordinalOf(checkpointSeq);
  }

  CopySummary withoutEdits() {
    return new CopySummary(
        board,
        app,
        seq,
        checkpointSeq,
        renumbering,
        jumps,
        era,
        isInDoubt,
        logBytes,
        isReadWhole,
        provenance,
        List.of());
  }
}
