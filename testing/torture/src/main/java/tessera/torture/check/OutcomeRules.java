package tessera.torture.check;

import static tessera.torture.check.Promise.ATOMIC;
import static tessera.torture.check.Promise.DURABLE;
import static tessera.torture.check.Promise.EXACTLY_ONCE;
import static tessera.torture.check.Promise.EXPIRY;
import static tessera.torture.check.Promise.NO_EFFECT;
import static tessera.torture.check.Promise.PENDING;
import static tessera.torture.check.Promise.PENDING_TRUE;
import static tessera.torture.check.Promise.REJECTIONS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import tessera.torture.check.Order.Slot;

/** Compares what each client was told of its edit with what the board's order holds. */
final class OutcomeRules {
  private final BoardRecord board;
  private final Findings findings;
  private final Map<EditName, Slot> applied = new HashMap<>();

  private OutcomeRules(BoardRecord board) {
    this.board = board;
    this.findings = board.findings;
  }

  static void check(BoardRecord board) {
    var outcomes = new OutcomeRules(board);
    board.order.slots.values().forEach(outcomes::checkApplied);
    board.edits.values().forEach(outcomes::checkAnswers);
    board.edits.values().forEach(outcomes::checkShed);
    outcomes.checkSurvival();
    outcomes.checkHolds();
    board.listed.forEach(outcomes::checkUnapplied);
  }

  private void checkApplied(Slot slot) {
    var first = applied.computeIfAbsent(slot.name(), unused -> slot);
    findings.require(
        EXACTLY_ONCE, first.seq() == slot.seq(), "applied twice: %s and %s", first, slot);
    var edit = board.edits.get(slot.name());
    if (edit == null) {
      findings.require(NO_EFFECT, false, "nobody sent %s", slot);
      return;
    }
    findings.require(
        NO_EFFECT,
        edit.opsDigest == slot.opsDigest(),
        "%s has other operations than %s",
        slot,
        edit);
    findings.require(
        NO_EFFECT,
        edit.effectiveFrom() < slot.seen() && edit.tries.stream().noneMatch(t -> t.is("rejected")),
        "%s was applied though turned away: %s",
        slot,
        edit);
    findings.require(EXPIRY, !edit.stale, "%s was too old to be applied: %s", slot, edit);
    var others = edit.boards.stream().filter(other -> !other.equals(board.id)).toList();
    if (edit.isMultiBoard() || !slot.with().isEmpty()) {
      findings.require(
          ATOMIC,
          slot.with().stream().sorted().toList().equals(others),
          "%s claims to go with %s, not %s",
          slot,
          slot.with(),
          others);
    }
  }

  /** NO_EFFECT would also catch this, but would not show whether any server was ever overloaded. */
  private void checkShed(SentEdit edit) {
    if (edit.effectiveFrom() == RunContext.NEVER
        && edit.tries.stream().anyMatch(attempt -> attempt.reason().equals("overloaded"))) {
      findings.require(Promise.OVERLOAD, !applied.containsKey(edit.name), "applied %s", edit);
    }
  }

  private void checkAnswers(SentEdit edit) {
    var outcome = edit.outcome().orElse(null);
    if (outcome == null) {
      return;
    }
    findings.require(EXPIRY, !edit.stale, "too old to get an outcome: %s", edit);
    edit.tries.stream()
        .filter(SentEdit.Try::isFinal)
        .skip(1)
        .forEach(
            again ->
                findings.require(
                    EXACTLY_ONCE,
                    again.agreesWith(outcome),
                    "two outcomes for %s: %s and %s",
                    edit.name,
                    outcome,
                    again));
    var slot = board.order.slots.get(outcome.seq());
    if (outcome.is("confirmed") && slot != null) {
      findings.require(
          DURABLE, slot.name().equals(edit.name), "%s took the place of %s", slot, edit);
    }
  }

  /** The last default read must show every edit confirmed before it. Replay checks its state. */
  private void checkSurvival() {
    var last =
        board.observations.stream()
            .filter(Observation::isFresh)
            .max(Comparator.comparingLong(Observation::sent));
    if (last.isEmpty()) {
      return;
    }
    for (var edit : board.edits.values()) {
      edit.outcome()
          .filter(outcome -> outcome.is("confirmed") && outcome.got() < last.get().sent())
          .ifPresent(
              outcome ->
                  findings.require(
                      DURABLE,
                      outcome.seq() <= last.get().seq(),
                      "the last read, %s, lacks %s",
                      last.get(),
                      edit));
    }
  }

  private void checkUnapplied(BoardRecord.Listed listed) {
    var slot = applied.get(listed.name());
    if (slot != null) {
      findings.require(
          PENDING_TRUE,
          slot.seq() > listed.where().seq(),
          "%s lists as pending the applied %s",
          listed.where(),
          slot);
    }
  }

  /** A late duplicate of a rejected edit may hold briefly at any time, so its origin is checked. */
  private void checkHolds() {
    long firstMove =
        board.edits.values().stream()
            .filter(SentEdit::isMultiBoard)
            .mapToLong(SentEdit::effectiveFrom)
            .min()
            .orElse(RunContext.NEVER);
    for (var edit : board.edits.values()) {
      var outcome = edit.outcome().orElse(null);
      if (outcome != null && !edit.isMultiBoard() && SentEdit.isWorthRetrying(outcome.reason())) {
        findings.require(
            REJECTIONS,
            outcome.reason().equals("held") && firstMove < outcome.got(),
            "no multi-board edit explains %s",
            edit);
      }
    }
    board.holds.forEach(
        (hold, server) -> {
          var edit = board.edits.get(hold.name());
          findings.require(
              PENDING,
              edit != null
                  && edit.isMultiBoard()
                  && edit.opsDigest == hold.opsDigest()
                  && edit.effectiveFrom() != RunContext.NEVER,
              "%s listed %s, which is no multi-board edit under way",
              server,
              hold.name());
        });
  }
}
