package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Request;

/**
 * Promise 4: a multi-board edit that is confirmed is applied on all of its boards, and so is, by
 * the time that the fleet is at rest, one that any board has applied.
 */
final class AllOrNone implements Observer {
  private static final String PROMISE =
      "promise 4, an edit is applied on all of its boards or on none";

  private final ReferenceHistory reference;

  /** Of each edit that some board has applied, the boards that have not. */
  private final Map<Tag, List<String>> lacking = new LinkedHashMap<>();

  AllOrNone(ReferenceHistory reference) {
    this.reference = reference;
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    if (reference.isBoard(board)) {
      List<String> others =
          ReferenceHistory.boardsOf(reference.edit(edit)).stream()
              .filter(other -> !reference.shows(other, reference.seq(other), edit))
              .toList();
      lacking.compute(edit, (tag, earlier) -> others.isEmpty() ? null : others);
    }
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    if (call.request() instanceof Request.Edit edit && answer instanceof Answer.Confirmed) {
      List<String> boards = lacking.get(Tag.of(edit));
      require(boards == null, PROMISE, "%s got %s, but %s lack it", call, answer, boards);
    }
  }

  @Override
  public void onAtRest(ReplicaId copy, long seq) {
    require(lacking.isEmpty(), PROMISE, "at rest, edits are missing from boards: %s", lacking);
  }
}
