package tessera.sim.check;

import static tessera.sim.check.Violation.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Request;

/**
 * Checks promise 4: a confirmed multi-board edit is applied on all of its boards. An edit that any
 * board has applied must also be applied on all of them by the time the fleet has settled.
 */
final class AllOrNone implements Observer {
  private static final String PROMISE =
      "promise 4, an edit is applied on all of its boards or on none";

  private final ReferenceHistory reference;

  /** For each edit that some board has applied, the boards that have not. */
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
      require(
          boards == null || reference.isCaughtByLoss(Tag.of(edit)),
          PROMISE,
          "%s got %s, but %s lack it",
          call,
          answer,
          boards);
    }
  }

  @Override
  public void onAtRest(ReplicaId copy, long seq) {
    lacking.keySet().removeIf(reference::isCaughtByLoss);
    require(lacking.isEmpty(), PROMISE, "at rest, edits are missing from boards: %s", lacking);
  }
}
