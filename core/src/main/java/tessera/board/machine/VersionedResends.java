package tessera.board.machine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Fingerprint;
import tessera.api.Request;
import tessera.base.Formats;

/**
 * Recognizes the attempts at an edit that has {@link RelativeVersions}, whose texts may differ.
 *
 * <p>A resend may have the relative versions or the {@code seq}s that they stand for. By then the
 * board may have forgotten those {@code seq}s, or an accepted loss may have changed them. So the
 * outcome has a <em>split</em> fingerprint: one part covers all but the versions, one the text as
 * it was sent, and one the text with its {@code seq}s. A resend must match the first, and one of
 * the others. If the versions cannot be compared, the attempt gets no outcome.
 */
final class VersionedResends {
  private static final long RESOLVED_BITS = (1L << 20) - 1;
  private static final long SENT_BITS = RESOLVED_BITS << 20;
  private static final long VERSIONLESS_BITS = ~(RESOLVED_BITS | SENT_BITS);

  private final String board;
  private final DedupTable dedupTable;
  private final RenumberedEdits renumbered;

  /** See {@link Fingerprint#scopeOf}. */
  private final String scope;

  VersionedResends(String board, DedupTable dedupTable, RenumberedEdits renumbered) {
    this(board, board, dedupTable, renumbered);
  }

  private VersionedResends(
      String board, String scope, DedupTable dedupTable, RenumberedEdits renumbered) {
    this.scope = scope;
    this.renumbered = renumbered;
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
        ops,
        format >= Formats.SPLIT_FINGERPRINTS
            ? forGuardOf(attempt).split(attempt.opsJson(), ops)
            : Fingerprint.ofPart(board, ops));
  }

  /**
   * Answers an attempt that its fingerprint has not matched with an outcome. It changes nothing.
   *
   * @param otherwise the answer if no outcome is this edit's
   */
  Answer answerTo(BoardMessage.Edit attempt, Answer otherwise) {
    return forGuardOf(attempt).answerInScope(attempt, otherwise);
  }

  private VersionedResends forGuardOf(BoardMessage.Edit attempt) {
    return attempt.ifSeq() == Request.Part.ANY_SEQ
        ? this
        : new VersionedResends(
            board, Fingerprint.scopeOf(board, attempt.ifSeq()), dedupTable, renumbered);
  }

  private Answer answerInScope(BoardMessage.Edit attempt, Answer otherwise) {
    EditOutcome outcome = dedupTable.find(attempt.id());
    // The fingerprint of a multi-board edit covers more than this board's part.
    if (outcome == null || attempt.fingerprint() != Fingerprint.ofPart(scope, attempt.opsJson())) {
      return otherwise;
    }
    attempt = attempt.withOps(RelativeVersions.respell(attempt.opsJson()), attempt.fingerprint());
    byte[] ops = resolve(attempt);
    if (matches(outcome, attempt.opsJson(), SENT_BITS)
        || (ops != null && matchesResolved(outcome, ops))) {
      return outcome.answerTo(outcome.fingerprint(), board);
    }
    // An edit that was redone in format 12 has a fingerprint without versions.
    if (!outcome.isOfOtherEdit(withAnyVersions(attempt.opsJson()))
        || (ops != null && namesLostVersion(ops) && matches(outcome, ops, 0))) {
      return BoardRefusals.INCOMPARABLE;
    }
    return ops == null ? BoardRefusals.NO_SUCH_VERSION : otherwise;
  }

  private byte @Nullable [] resolve(BoardMessage.Edit attempt) {
    return RelativeVersions.resolve(attempt.opsJson(), n -> dedupTable.seqOf(attempt.id(), n));
  }

  /** Returns the fingerprint for an edit whose client's versions are no longer known. */
  long withAnyVersions(byte[] ops) {
    return Fingerprint.ofPartWithoutVersions(scope, ops);
  }

  private boolean matchesResolved(EditOutcome outcome, byte[] ops) {
    return matches(outcome, ops, RESOLVED_BITS)
        || renumbered.renumberings().stream()
            .map(loss -> RelativeVersions.replaceAbsolute(ops, loss::formerOf))
            .anyMatch(former -> matches(outcome, former, RESOLVED_BITS));
  }

  /** The lost servers may have confirmed the edit's predecessor under any of their numbers. */
  private boolean namesLostVersion(byte[] ops) {
    return renumbered.renumberings().stream()
        .map(loss -> RelativeVersions.replaceAbsolute(ops, seq -> loss.isLost(seq) ? 0 : seq))
        .anyMatch(withoutLost -> !Arrays.equals(ops, withoutLost));
  }

  /** The outcome's fingerprint is split only if its attempt had relative versions. */
  private boolean matches(EditOutcome outcome, byte[] ops, long versionBits) {
    return !outcome.isOfOtherEdit(Fingerprint.ofPart(scope, ops))
        || ((outcome.fingerprint() ^ split(ops, ops)) & (VERSIONLESS_BITS | versionBits)) == 0;
  }

  private long split(byte[] sent, byte[] resolved) {
    return (withAnyVersions(resolved) & VERSIONLESS_BITS)
        | (Fingerprint.ofPart(scope, sent) & SENT_BITS)
        | (Fingerprint.ofPart(scope, resolved) & RESOLVED_BITS);
  }
}
