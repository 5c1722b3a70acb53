package tessera.board.machine;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Fingerprint;
import tessera.base.Formats;

/**
 * Recognizes the attempts at an edit that has {@link RelativeVersions}, whose texts may differ.
 *
 * <p>A resend may have the relative versions or the {@code seq}s that they stand for. By then the
 * board may have forgotten those {@code seq}s, or an accepted loss may have changed them. So the
 * outcome has a <em>split</em> fingerprint: its low bits cover the whole text, and the others cover
 * all but the versions. The low bits count only while the versions can be compared.
 */
final class VersionedResends {
  private static final long LOW_BITS = (1L << 24) - 1;

  private final String board;
  private final DedupTable dedupTable;

  VersionedResends(String board, DedupTable dedupTable) {
    this.board = board;
    this.dedupTable = dedupTable;
  }

  /** Returns the attempt as a board of that format judges it, or null if a version is unknown. */
  BoardMessage.@Nullable Edit withAbsoluteVersions(BoardMessage.Edit attempt, int format) {
    if (attempt.follows() == 0 || !RelativeVersions.mayBeIn(attempt.opsJson())) {
      return attempt;
    }
    byte[] ops = resolve(attempt);
    if (ops == null || ops == attempt.opsJson()) {
      return ops == null ? null : attempt;
    }
    return attempt.withOps(
        ops, format >= Formats.SPLIT_FINGERPRINTS ? split(ops) : Fingerprint.ofPart(board, ops));
  }

  /**
   * Answers an attempt that its fingerprint has not matched with an outcome. It changes nothing.
   *
   * @param otherwise the answer if no outcome is this edit's
   */
  Answer answerTo(BoardMessage.Edit attempt, boolean hasHadLoss, Answer otherwise) {
    EditOutcome outcome = dedupTable.find(attempt.id());
    // The fingerprint of a multi-board edit covers more than this board's part.
    if (outcome == null || attempt.fingerprint() != Fingerprint.ofPart(board, attempt.opsJson())) {
      return otherwise;
    }
    attempt = attempt.withOps(RelativeVersions.respell(attempt.opsJson()), attempt.fingerprint());
    byte[] ops = resolve(attempt);
    long difference = outcome.fingerprint() ^ split(ops == null ? attempt.opsJson() : ops);
    long ignored = hasHadLoss || (ops == null && lacksOnlySettledEdits(attempt)) ? LOW_BITS : 0;
    if ((difference & ~ignored) == 0
        || !outcome.isOfOtherEdit(attempt.fingerprint())
        || (ops != null && !outcome.isOfOtherEdit(Fingerprint.ofPart(board, ops)))) {
      return outcome.answerTo(outcome.fingerprint(), board);
    }
    return ops == null ? BoardRefusals.NO_SUCH_VERSION : otherwise;
  }

  private byte @Nullable [] resolve(BoardMessage.Edit attempt) {
    return RelativeVersions.resolve(attempt.opsJson(), n -> dedupTable.seqOf(attempt.id(), n));
  }

  /** A version that names a rejected edit, or one never made, cannot have been the first's. */
  private boolean lacksOnlySettledEdits(BoardMessage.Edit attempt) {
    ClientName client = ClientName.of(attempt.id());
    LongUnaryOperator someSeq =
        n -> dedupTable.isSettled(client, n) ? 1 : dedupTable.seqOf(attempt.id(), n);
    return RelativeVersions.resolve(attempt.opsJson(), someSeq) != null;
  }

  long split(byte[] ops) {
    return (Fingerprint.ofPartWithoutVersions(board, ops) & ~LOW_BITS)
        | (Fingerprint.ofPart(board, ops) & LOW_BITS);
  }
}
