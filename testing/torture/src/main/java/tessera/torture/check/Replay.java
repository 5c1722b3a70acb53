package tessera.torture.check;

import static java.util.stream.Collectors.groupingBy;
import static tessera.torture.check.Promise.COMPLETE;
import static tessera.torture.check.Promise.HASH;
import static tessera.torture.check.Promise.ONE_ORDER;
import static tessera.torture.check.Promise.PLAN;
import static tessera.torture.check.Promise.REJECTIONS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.torture.plan.Model;

/** Replays a board's edits on the model, and compares every state and rejection with it. */
final class Replay {
  private record State(long seq, long digest, String hash) {}

  /** No replay shows this reason, so {@link AnswerRules} judges it. */
  private static final String BOARD_IS_GONE = "no_such_board";

  private final BoardRecord board;
  private final Findings findings;
  private final Map<Long, List<Observation>> observations;
  private final Map<Long, List<SentEdit>> rejections;
  private final Map<String, State> byHash = new HashMap<>();
  private final Map<Long, State> byDigest = new HashMap<>();

  private Replay(BoardRecord board) {
    this.board = board;
    findings = board.findings;
    observations = board.observations.stream().collect(groupingBy(Observation::seq));
    rejections =
        board.edits.values().stream()
            .filter(edit -> edit.outcome().filter(outcome -> outcome.is("rejected")).isPresent())
            .filter(edit -> !edit.isMultiBoard() || !reasonOf(edit).equals(BOARD_IS_GONE))
            .collect(groupingBy(edit -> edit.outcome().orElseThrow().seq()));
  }

  static void check(BoardRecord board) {
    new Replay(board).run();
  }

  private void run() {
    var plan = Model.of(board.founding.app(), board.founding.settings().path("init"));
    var untouched = observations.getOrDefault(0L, List.of());
    if (!untouched.isEmpty()) {
      checkState(plan, 0, untouched.get(0).hash(), untouched.get(0));
    }
    checkRejections(plan, 0);
    long last = board.lastSeq();
    for (long seq = 1; seq <= last; seq++) {
      var slot = board.order.slots.get(seq);
      var edit = slot == null ? null : board.edits.get(slot.name());
      findings.require(
          COMPLETE,
          edit != null,
          "no sent edit was shown for seq %s of %s, so no later state is checked",
          seq,
          last);
      if (slot == null || edit == null) {
        return;
      }
      var result = plan.apply(edit.ops(), seq);
      findings.require(
          PLAN,
          result.objections().isEmpty(),
          "%s was applied despite %s: %s",
          slot,
          result.objections(),
          edit);
      plan = result.state();
      checkState(plan, seq, slot.hash(), slot);
      checkRejections(plan, seq);
    }
  }

  private void checkState(Model plan, long seq, String hash, Object evidence) {
    var state = new State(seq, plan.digest(), hash);
    var sameHash = byHash.computeIfAbsent(hash, unused -> state);
    var sameState = byDigest.computeIfAbsent(state.digest, unused -> state);
    findings.require(
        HASH,
        sameHash.digest == state.digest,
        "states %s and %s share the hash %s",
        sameHash.seq,
        seq,
        hash);
    findings.require(
        HASH,
        sameState.hash.equals(hash),
        "states %s and %s are equal, their hashes not",
        sameState.seq,
        seq);
    for (var observation : observations.getOrDefault(seq, List.of())) {
      findings.require(
          ONE_ORDER,
          observation.hash().equals(hash),
          "%s and %s differ in their hashes",
          observation,
          evidence);
      if (observation.state().isPresent()) {
        findings.require(
            PLAN,
            observation.state().getAsLong() == state.digest,
            "%s is not the state that the edits make",
            observation);
      }
    }
  }

  private static String reasonOf(SentEdit edit) {
    return edit.outcome().orElseThrow().reason();
  }

  private void checkRejections(Model plan, long seq) {
    for (var edit : rejections.getOrDefault(seq, List.of())) {
      var objections = plan.apply(edit.ops(), seq + 1).objections();
      findings.require(
          REJECTIONS,
          objections.contains(reasonOf(edit)),
          "the true reasons at seq %s are %s: %s",
          seq,
          objections,
          edit);
    }
  }
}
