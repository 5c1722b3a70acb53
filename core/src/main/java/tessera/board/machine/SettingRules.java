package tessera.board.machine;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BoardMarks;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Revisions;
import tessera.api.Sending;

/** Applies the changes of a board's labels, deletion mark and retention. */
public record SettingRules(BoardStateMachine machine) {
  /** A change expires once so many other settings have been set after it was sent. */
  public static final int MAX_REVISIONS = 64;

  /** Returns why a board with these marks cannot take the change, or null if it can. */
  public static @Nullable Answer objectionTo(CatalogRequest.Change change, BoardMarks marks) {
    BoardMarks next = change.applyTo(marks);
    if (marks.isDeleted() && change instanceof CatalogRequest.Relabel) {
      return Answer.Invalid.deleted(change.board());
    } else if (marks.condition() == BoardMarks.Condition.EXPIRED && !next.saysSameAs(marks)) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.NO_SUCH_BOARD, "there is no board " + change.board());
    } else if (next.labels().size() > BoardMarks.MAX_LABELS) {
      return new Answer.Invalid(
          Answer.Invalid.Reason.MALFORMED,
          "a board has at most %d labels, and this would give it %d"
              .formatted(BoardMarks.MAX_LABELS, next.labels().size()));
    }
    return null;
  }

  /**
   * Whatever was set since the change's revision was set while its client waited, or afterwards. So
   * the change counts as made just before that, and is confirmed without undoing it.
   */
  Answer configure(CatalogRequest.Configure request) {
    Revisions revisions = machine.revisions();
    long era = machine.eraDigest();
    if (!revisions.reachesBackTo(request.revision(), era)) {
      return Revisions.EXPIRED;
    }
    List<String> open =
        request.change().settings().stream()
            .filter(setting -> !revisions.wasSetSince(setting, request.revision(), era))
            .toList();
    CatalogRequest.Change change =
        request.change() instanceof CatalogRequest.Relabel all ? all.only(open) : request.change();
    if (!open.isEmpty() || request.change().settings().isEmpty()) {
      Answer objection = objectionTo(change, machine.marks());
      if (objection != null) {
        return objection;
      }
      apply(change);
      machine.setRevisions(revisions.after(open, MAX_REVISIONS));
    }
    return marks();
  }

  private void apply(CatalogRequest.Change change) {
    BoardMarks next = change.applyTo(machine.marks());
    if (!next.saysSameAs(machine.marks())) {
      machine.setMarks(next);
    } else if (change instanceof CatalogRequest.Retain retain) {
      if (retain.requireAt() != null) {
        machine.dedupTable().requireAt(retain.requireAt());
      } else if (retain.days() != machine.retainDays()) {
        setRetainDays(retain.days());
      }
    }
  }

  /** A board's founders send this without a revision, so it yields to any change with one. */
  Answer retain(int days) {
    return unlessEverSet(CatalogRequest.Retain.DAYS, () -> setRetainDays(days));
  }

  Answer requireAt(boolean isRequired) {
    return unlessEverSet(
        CatalogRequest.Retain.REQUIRE_AT, () -> machine.dedupTable().requireAt(isRequired));
  }

  private Answer unlessEverSet(String setting, Runnable change) {
    if (machine.revisions().countOf(setting) != 0) {
      return Sending.MAY_BE_LATE;
    }
    change.run();
    return new Answer.Reached(machine.content().seq());
  }

  Answer setMarks(BoardMarks next) {
    if (machine.marks().mayBecome(next)) {
      machine.setMarks(next);
    }
    return machine.marks().saysSameAs(next) ? marks() : CatalogRequest.SetMarks.OVERTAKEN;
  }

  private void setRetainDays(int days) {
    machine.setRetainDays(days);
    BoardMarks marks = machine.marks();
    if (marks.condition() == BoardMarks.Condition.DELETED) {
      // This voids an expiry by the former retention.
      machine.setMarks(marks.then(marks.condition()));
    }
  }

  private Answer marks() {
    return new CatalogAnswer.Marks(
        machine.content().name(), machine.marks(), machine.timestampQueue().hasWaiting());
  }
}
