package tessera.control;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.api.Report;
import tessera.api.SharedEdit;
import tessera.base.ServerId;

/**
 * Makes one choice for all the boards that multi-board edits have tied together on the working side
 * of a mistaken {@code accept-loss}, and whose forced sides have conceded.
 *
 * <p>Each such edit leads to another board. If that board has conceded too, it belongs to the set.
 * Otherwise it has its own reasons for a side, and that side either has the edit or lacks it. The
 * set gives up its working side only if that leaves no edit half applied, and keeping it would. A
 * board that has already chosen is one of those with its own reasons, so the rest follow it. A
 * share counts as lost only if no side that has it can still go on.
 */
final class SideComparison {
  /**
   * What the servers of one board have said.
   *
   * @param silent the servers that may hold one of its sides, and have not answered
   */
  record Findings(List<Report.Side> sides, Set<ServerId> silent) {
    boolean isComplete() {
      return silent.isEmpty();
    }

    boolean isContested() {
      return sides.stream().anyMatch(Report.Side::isContesting);
    }

    boolean hasConceded() {
      return !working().isEmpty();
    }

    /** Returns the replicas to which the forced side has conceded. */
    List<Report.Side> working() {
      return sides.stream().filter(side -> side.concededSeq() != null).toList();
    }
  }

  private final Function<String, @Nullable Findings> findingsOf;
  private final Set<String> tied = new LinkedHashSet<>();
  private final Deque<String> unvisited = new ArrayDeque<>();
  private final Set<String> unexamined = new LinkedHashSet<>();
  private boolean isKeptElsewhere;
  private boolean isSurelyKeptElsewhere;
  private boolean isLostElsewhere;
  private boolean isInFlux;

  /** The function gives null for a board that has not been examined. */
  SideComparison(String board, Function<String, @Nullable Findings> findingsOf) {
    this.findingsOf = findingsOf;
    tie(board);
    while (!unvisited.isEmpty()) {
      visit(unvisited.remove());
    }
  }

  /** Returns the boards whose findings could change the choice. */
  Set<String> unexamined() {
    return isSurelyKeptElsewhere ? Set.of() : unexamined;
  }

  /**
   * A board that is not examined may keep an edit, so nothing is given up for the others. While one
   * is in flux, only an edit that is kept elsewhere speaks for the working side.
   */
  Report.SideChoice choice() {
    return new Report.SideChoice(
        isKeptElsewhere || (!isInFlux && (!isLostElsewhere || !unexamined.isEmpty())),
        isSurelyKeptElsewhere || !isInFlux,
        List.copyOf(tied));
  }

  private void tie(String board) {
    if (tied.add(board)) {
      unvisited.add(board);
    }
  }

  private void visit(String board) {
    Findings findings = findingsOf.apply(board);
    if (findings == null) {
      unexamined.add(board);
      return;
    }
    isInFlux |= findings.sides().stream().allMatch(side -> side.concededSeq() == null);
    List<Report.Side> forced = chosenLast(findings.sides());
    for (Report.Side side : findings.sides()) {
      side.shared().stream()
          .filter(edit -> isAfterParting(edit, side))
          .filter(edit -> !surelyHave(forced, edit.board(), edit.timestamp()))
          .forEach(edit -> follow(board, edit, side));
    }
    List<Report.Side> working = findings.working();
    forced.stream()
        .flatMap(side -> side.carried().stream())
        .filter(edit -> working.stream().anyMatch(side -> isAfterParting(edit, side)))
        .filter(edit -> !surelyHave(working, edit.board(), edit.timestamp()))
        .forEach(edit -> followCarried(board, edit, working));
  }

  private static boolean isAfterParting(SharedEdit edit, Report.Side working) {
    Long keptSeq = working.concededSeq();
    return keptSeq != null && edit.seq() > keptSeq;
  }

  /**
   * Only the forced side has finished this edit. If the other board keeps its share for good, the
   * edit is half applied unless the forced side goes on, which counts like a share that is lost.
   * But while the decider still offers its decision, the working side can finish the edit too,
   * unless the decider's survivor has told it to release its hold.
   */
  private void followCarried(String board, SharedEdit edit, List<Report.Side> working) {
    Findings other = findingsOf.apply(edit.board());
    if (other == null) {
      unexamined.add(edit.board());
      return;
    }
    List<Report.Side> chosen = chosenLast(other.sides());
    boolean isHeld = working.stream().allMatch(side -> mayHave(side, edit.board(), edit));
    Predicate<Report.Side> letsItFinish = side -> isHeld && side.awaited().contains(board);
    if (!surelyHave(chosen, board, edit.timestamp())) {
      isInFlux |= !other.isComplete();
    } else if (surelyHave(other.working(), board, edit.timestamp())
        && !other.working().stream().allMatch(letsItFinish)) {
      isLostElsewhere = true; // The other board keeps its share on either side.
    } else if (chosen.stream().allMatch(letsItFinish)) {
      isInFlux |= !other.isComplete();
    } else if (other.hasConceded()) {
      tie(edit.board());
    } else if (isFinal(chosen, other)) {
      isLostElsewhere = true;
    } else {
      isInFlux = true;
    }
  }

  /** A share that is undecided has no {@code seq}, and does not count. */
  private static boolean surelyHave(List<Report.Side> sides, String other, long timestamp) {
    return sides.stream()
        .flatMap(side -> side.shared().stream())
        .anyMatch(edit -> edit.seq() > 0 && edit.covers(other, timestamp));
  }

  private void follow(String board, SharedEdit edit, Report.Side working) {
    if (edit.board().equals(SharedEdit.ANY_BOARD)) {
      onKept(true);
      return;
    }
    Findings other = findingsOf.apply(edit.board());
    if (other == null) {
      unexamined.add(edit.board());
      return;
    }
    List<Report.Side> chosen = chosenLast(other.sides());
    if (chosen.isEmpty()) {
      // The board was deleted, or the side that it may yield to does not answer.
      isInFlux |= !other.isComplete() || !other.sides().isEmpty();
    } else if (chosen.get(0).lost().isEmpty() && !other.isContested()) {
      followUnforced(board, edit, chosen, other.isComplete());
    } else if (chosen.stream().anyMatch(side -> mayKeep(side, board, edit, working))) {
      onKept(true);
    } else if (other.hasConceded()) {
      tie(edit.board());
    } else if (isFinal(chosen, other)) {
      isLostElsewhere = true;
    } else {
      isInFlux = true;
    }
  }

  /**
   * A board that was never forced lacks its share if the decider's survivor has aborted the edit. A
   * hold proves nothing yet: it may be another edit's, or on a replica that is behind.
   */
  private void followUnforced(
      String board, SharedEdit edit, List<Report.Side> replicas, boolean areAll) {
    if (surelyHave(replicas, board, edit.timestamp())) {
      onKept(areAll);
    } else if (areAll
        && replicas.stream().anyMatch(Report.Side::isAtWork)
        && replicas.stream().noneMatch(side -> mayHave(side, board, edit))) {
      isLostElsewhere = true;
    } else {
      isInFlux = true;
    }
  }

  /**
   * A hold that was asked for since the loss is another edit's, unless the working side has decided
   * on the forced side's vote. It then still offers that decision.
   */
  private static boolean mayKeep(
      Report.Side forced, String board, SharedEdit edit, Report.Side working) {
    boolean isOffered = working.awaited().contains(edit.board());
    return forced.shared().stream()
        .filter(theirs -> isOffered || theirs.seq() != SharedEdit.ASKED_SINCE_JUMP)
        .anyMatch(theirs -> theirs.covers(board, edit.timestamp()));
  }

  private static boolean mayHave(Report.Side side, String other, SharedEdit edit) {
    return side.shared().stream().anyMatch(theirs -> theirs.covers(other, edit.timestamp()));
  }

  /**
   * Whether a forced side can no longer give way, because it insists or has no rival left. Servers
   * that were declared lost and are silent may be at work, and would then get their share back.
   */
  private static boolean isFinal(List<Report.Side> forced, Findings findings) {
    return forced.stream().anyMatch(Report.Side::insists)
        || (forced.size() == findings.sides().size()
            && Collections.disjoint(forced.get(0).lost(), findings.silent()));
  }

  private void onKept(boolean isCertain) {
    isKeptElsewhere = true;
    isSurelyKeptElsewhere |= isCertain;
    isInFlux |= !isCertain;
  }

  /** Returns the replicas of the side that goes on unless it is contested with success. */
  private static List<Report.Side> chosenLast(List<Report.Side> sides) {
    long latestMillis = sides.stream().mapToLong(Report.Side::affirmedMillis).max().orElse(0);
    List<Report.Side> latest =
        sides.stream().filter(side -> side.affirmedMillis() == latestMillis).toList();
    return latest.stream().anyMatch(Report.Side::isContesting) ? List.of() : latest;
  }
}
