package tessera.board.machine;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Fingerprint;
import tessera.app.Rejection;
import tessera.base.Formats;

/**
 * Applies an edit once although its client has given it several names.
 *
 * <p>A client renames an edit that was held. A replica that was cut off may have logged it under
 * the former name, and applies that entry if it survives an accepted loss.
 */
record EarlierTries(BoardStateMachine machine, BoardMessage.Edit retry) {
  /** Returns the answer that an earlier try gives the retry, or null if that is to be judged. */
  @Nullable Answer answer() {
    DedupTable table = machine.dedupTable();
    for (EditId name : retry.retries()) {
      EditOutcome outcome = table.find(name);
      if (outcome == null && table.isSettled(name)) {
        return DedupTable.settled(name);
      }
      if (outcome != null && outcome.isAppliedHereAlone()) {
        Answer answer = machine.outcomeOf(retry.named(name));
        // The retry itself says that it is the same edit, whatever versions it names.
        if (!(answer instanceof Answer.Confirmed) && !BoardRefusals.INCOMPARABLE.equals(answer)) {
          return answer;
        }
        EditOutcome same = confirmedBy(name, outcome);
        table.remember(retry.id(), retry.atMillis(), retry.settled(), same);
        return same.answerTo(retry.fingerprint(), machine.content().name());
      }
    }
    return null;
  }

  private EditOutcome confirmedBy(EditId name, EditOutcome earlier) {
    if (machine.format() < Formats.APPLIED_TRIES) {
      return EditOutcome.appliedAt(earlier.seq(), retry.fingerprint());
    }
    var named = new Answer.Confirmed(Map.of(machine.content().name(), earlier.seq()), name);
    return new EditOutcome(
        earlier.seq(), requireNonNullElse(earlier.other(), named), retry.fingerprint());
  }

  /**
   * Restores the outcomes of the earlier tries. Unless a survivor has applied one, that is the
   * rejection that a loss may have taken, so that no late copy is applied as well.
   */
  void close(RenumberedEdits survivors) {
    DedupTable table = machine.dedupTable();
    for (EditId name : retry.retries()) {
      if (table.find(name) == null
          && !table.isSettled(name)
          && machine.decisions().find(name) == null) {
        Answer held =
            machine.content().toAnswer(new Rejection(Rejection.HELD, "it has been tried again"));
        EditOutcome outcome =
            requireNonNullElse(survivors.find(name), EditOutcome.of(held, Fingerprint.NONE));
        table.remember(name, retry.atMillis(), 0, outcome);
      }
    }
  }
}
