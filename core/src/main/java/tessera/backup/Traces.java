package tessera.backup;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.BackupRequest;
import tessera.api.BoardMarks;
import tessera.api.KeptCopyName;
import tessera.api.Report;
import tessera.board.machine.BoardRefusals;

/**
 * One pass over the boards, which asks each for its {@link Report.Provenance}. Servers of an
 * earlier format give none. Otherwise a board that cannot be traced is missing, since only its
 * trace has its era and labels, and says whether it is deleted.
 */
final class Traces {
  static final String BEHIND = "its labels were asked of a server that is behind; try again";

  private final ClusterClient cluster;
  private final Map<String, Report.Provenance> traced = new TreeMap<>();
  private final Set<String> purged = new TreeSet<>();
  private final Map<String, String> missing = new TreeMap<>();

  /** The boards whose request reached a server that knows of no traces. */
  private final List<String> notUnderstood = new ArrayList<>();

  Traces(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /** One trace proves that the cluster has the format, so a server that denied it was behind. */
  void gather(Collection<String> boards, int width, Runnable then) {
    BoundedTaskRunner.run(
        boards,
        width,
        (board, next) -> trace(board, false, next),
        () ->
            BoundedTaskRunner.run(
                traced.isEmpty() ? List.<String>of() : notUnderstood,
                width,
                (board, next) -> trace(board, true, next),
                then));
  }

  private void trace(String board, boolean hasFormat, Runnable next) {
    cluster.ask(
        new BackupRequest.Trace(board),
        answer -> {
          if (answer instanceof Report.Provenance provenance && !provenance.branch().isEmpty()) {
            traced.put(board, provenance);
          } else if (!KeptCopyName.matches(board)) { // A kept copy has no marks to lose.
            onUntraced(board, answer, hasFormat);
          }
          next.run();
        });
  }

  private void onUntraced(String board, Answer answer, boolean hasFormat) {
    boolean deniesFormat =
        answer instanceof Report.Provenance
            || (answer instanceof Answer.Invalid invalid
                && invalid.reason() == Answer.Invalid.Reason.MALFORMED);
    if (BoardRefusals.saysPurged(answer) || answer.equals(BoardRefusals.sealed())) {
      purged.add(board);
    } else if (!deniesFormat) {
      missing.put(board, BackupException.explain(answer, "board " + board));
    } else if (hasFormat) {
      missing.put(board, BEHIND);
    } else {
      notUnderstood.add(board);
    }
  }

  Report.@Nullable Provenance of(String board) {
    return traced.get(board);
  }

  /** Returns the boards that could not be traced, each with the reason. */
  Map<String, String> missing() {
    return missing;
  }

  /**
   * Returns the marks to save with a board that was cut at this {@code seq} after its trace, or
   * null if it has given none. If a deleted board has taken edits since, it was brought back
   * meanwhile, or its deletion was still waiting for moves.
   */
  @Nullable BoardMarks marksFor(String board, long cutSeq) {
    Report.Provenance found = traced.get(board);
    if (found == null || found.marks() == null) {
      return purged.contains(board) ? BoardMarks.NONE.then(BoardMarks.Condition.DELETED) : null;
    }
    BoardMarks marks = found.marks();
    return marks.isDeleted() && found.seq() != cutSeq
        ? marks.then(BoardMarks.Condition.PRESENT)
        : marks;
  }
}
