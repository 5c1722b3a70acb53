package tessera.board.machine;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.base.Formats;

/**
 * A voter's memory of the parts that it has applied and released. Without it, a late request for a
 * vote would hold a finished edit again, until the decider said that the hold is stale.
 *
 * <p>The parts are kept in the board's {@link DedupTable}, which bounds, forgets and saves them as
 * it does outcomes. They have names of their own there, as they are no edit's final answer.
 */
final class AppliedParts {
  /** The reason of a vote on a part that is applied already. No app may give an empty reason. */
  static final String APPLIED = "";

  private final DedupTable dedupTable;

  AppliedParts(DedupTable dedupTable) {
    this.dedupTable = dedupTable;
  }

  /** Returns the part's {@code seq}, or {@link MultiBoardStep#NO_SEQ} if it is not remembered. */
  long seqOf(EditId id) {
    EditOutcome outcome = dedupTable.findPart(id);
    return outcome == null ? MultiBoardStep.NO_SEQ : outcome.seq();
  }

  /** Returns whether the part that has this name is a different edit's. */
  boolean knowsOtherEdit(EditId id, long fingerprint) {
    EditOutcome outcome = dedupTable.findPart(id);
    return outcome != null && outcome.isOfOtherEdit(fingerprint);
  }

  boolean isSettled(EditId id) {
    return dedupTable.isSettled(ClientName.ofParts(id), id.n());
  }

  void remember(PreparedEdit applied, long settled, Timestamps timestamps) {
    EditId id = applied.part().id();
    dedupTable.advance(timestamps);
    if (dedupTable.findPart(id) == null && !isSettled(id)) {
      PreparedEdit.Decider decider = requireNonNull(applied.decider());
      dedupTable.remember(
          ClientName.ofParts(id),
          id.n(),
          decider.atMillis(),
          settled,
          EditOutcome.appliedAt(applied.seq(), decider.fingerprint()));
    }
  }

  /** Returns a no vote if the edit is over, and otherwise null. */
  Answer.@Nullable Rejected objectionTo(MultiBoardStep.Ask ask, int format) {
    long seq = seqOf(ask.id());
    if (seq != MultiBoardStep.NO_SEQ) {
      return BoardRefusals.applied(ask.board(), seq);
    }
    if (!isSettled(ask.id())) {
      return null;
    }
    return format >= Formats.SETTLED_VOTES
        ? BoardRefusals.VOTE_ON_SETTLED
        : BoardRefusals.aborted(ask.board(), "its client has settled it");
  }
}
