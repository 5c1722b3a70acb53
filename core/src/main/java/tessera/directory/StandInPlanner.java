package tessera.directory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.base.ServerId;
import tessera.directory.LoadIndex.Load;
import tessera.directory.RebalanceScope.Absences;
import tessera.group.api.Roster;

/**
 * Decides when a board takes a <em>stand-in</em>, and when it gives one up.
 *
 * <p>A member that has lost power cannot vouch for its disk, so a board without a member to spare
 * would stop for good at one more power cut. It therefore replaces one dead member at once, even in
 * an outage. To the group that is an ordinary change of the roster. But the entry remembers the
 * former roster as the board's <em>regulars</em>, and returns to them when they are back. Until
 * then the stand-in copies no history, and the <em>absentee</em> keeps its own.
 *
 * <p>An absentee loses its place just when it would have been replaced otherwise, and so not while
 * it may have the last history. A stand-in then becomes a regular.
 */
record StandInPlanner(LoadIndex loads) {
  /**
   * One member's replacement.
   *
   * @param returner the absentee that takes its place, or null for any stand-in
   */
  record Swap(Load leaver, @Nullable Load returner) {}

  /** Gives the places of regulars that may not stay to others, and forgets a finished absence. */
  BoardEntry withRegularsReviewed(BoardEntry board, Predicate<Load> mayStay) {
    if (board.regulars() == null) {
      return board;
    }
    List<Load> intended = loads.of(board.intended());
    List<Load> regulars = loads.of(board.regulars());
    regulars.removeIf(
        load ->
            !(mayStay.test(load) || isNeeded(load, board))
                || (!intended.contains(load) && load.host.hasOneOf(intended)));
    var others = new ArrayList<>(intended);
    others.removeIf(load -> regulars.contains(load) || !mayStay.test(load));
    // A lost server may not be reported down yet. As a regular, it would be awaited for its
    // history.
    others.removeIf(
        load -> board.roster().lost().contains(load.id) && !board.roster().contains(load.id));
    while (regulars.size() < board.replicas() && !others.isEmpty()) {
      Load heir = Collections.min(others, byFitnessBeside(regulars));
      others.remove(heir);
      regulars.add(heir);
    }
    boolean isOver =
        intended.containsAll(regulars)
            && loads.of(board.involved()).stream().filter(mayStay).allMatch(regulars::contains);
    return board.withRegulars(isOver ? null : regulars.stream().map(load -> load.id).toList());
  }

  /** Whether an absentee may have the last history. A removed one that is down is gone for good. */
  private static boolean isNeeded(Load load, BoardEntry board) {
    return board.needsAbsentees() != null
        && !board.roster().contains(load.id)
        && !load.isGone()
        && !(load.host.isDown && load.host.isRemoved);
  }

  /**
   * A group may add a stand-in just as its swap is cancelled and forgotten. The roster is then too
   * large, and would lose its missing member for good. The last server is the one that was added.
   */
  BoardEntry afterLateStep(BoardEntry board, @Nullable Absences absences) {
    List<ServerId> servers = board.roster().servers();
    return absences != null
            && board.regulars() == null
            && board.target().isEmpty()
            && board.settings().pinned().isEmpty()
            && servers.size() == board.replicas() + 1
            && ServerId.hostsOf(servers).stream().anyMatch(absences.missing()::contains)
        ? board.withRegulars(servers.subList(0, board.replicas()))
        : board;
  }

  /** The same for a swap in one step, which would leave no trace of the member that is away. */
  BoardEntry beforeLateSwap(BoardEntry board, Roster installed) {
    List<ServerId> servers = board.roster().servers();
    return installed.swapsOneOf(board.roster())
            && board.regulars() == null
            && board.target().isEmpty()
            && board.settings().pinned().isEmpty()
            && servers.size() == board.replicas()
            && servers.stream().anyMatch(it -> !installed.contains(it) && loads.of(it).isDown())
        ? board.withRegulars(servers)
        : board;
  }

  /** Returns the swap that a board at rest should make, or null. */
  @Nullable Swap swapFor(BoardEntry board, Absences absences) {
    if ((board.regulars() == null && absences.missing().isEmpty())
        || !board.target().isEmpty()
        || board.founding() != null
        || board.isClosing()
        || !board.settings().pinned().isEmpty()
        || board.roster().size() != board.replicas()) {
      return null;
    }
    List<Load> holders = loads.of(board.roster().servers());
    List<Load> down = holders.stream().filter(Load::isDown).toList();
    int spares = holders.size() - down.size() - board.roster().majority();
    Load returner =
        loads.of(board.absentees()).stream()
            .filter(load -> mayJoin(load, absences))
            .findFirst()
            .orElse(null);
    if (spares < 0 || (returner == null && spares > 0)) {
      return null;
    } else if (down.isEmpty() && returner != null) {
      Load leaver = leastFitStandIn(board, holders, returner);
      return leaver == null ? null : new Swap(leaver, returner);
    }
    // No live member leaves while a dead one stays. A dead stand-in has no history to keep.
    return down.stream()
        .filter(load -> absences.missing().contains(load.host.id))
        .min(Comparator.comparing(load -> board.isRegular(load.id)))
        .map(leaver -> new Swap(leaver, returner))
        .orElse(null);
  }

  /** Takes a stand-in off a roster that a cancelled swap has left too large, if all are up. */
  List<Load> withoutSurplus(BoardEntry board, List<Load> members) {
    var kept = new ArrayList<>(members);
    if (kept.size() > board.replicas() && kept.stream().noneMatch(Load::isDown)) {
      kept.remove(leastFitStandIn(board, kept, null));
    }
    return kept;
  }

  /** Whether the target takes off a regular that is up again. The move waits for its cancelling. */
  boolean dropsLiveRegular(BoardEntry board) {
    return dropsRegular(board, load -> !load.isDown());
  }

  /** Whether such a target can be cancelled, without being made again at the server's next flap. */
  boolean dropsSettledRegular(BoardEntry board, @Nullable Absences absences) {
    return absences != null && dropsRegular(board, load -> isSettled(load, absences));
  }

  static boolean mayJoin(Load load, Absences absences) {
    return RebalancePlanner.isEligible(load) && isSettled(load, absences);
  }

  private static boolean isSettled(Load load, Absences absences) {
    return !load.isDown() && !absences.unsettled().contains(load.host.id);
  }

  private boolean dropsRegular(BoardEntry board, Predicate<Load> test) {
    return board.regulars() != null
        && board.leavers().stream().filter(board::isRegular).map(loads::of).anyMatch(test);
  }

  private static @Nullable Load leastFitStandIn(
      BoardEntry board, List<Load> members, @Nullable Load returner) {
    List<ServerId> standIns = board.standIns();
    var company = new ArrayList<>(members);
    if (returner != null) {
      company.add(returner);
    }
    return members.stream()
        .filter(load -> standIns.contains(load.id))
        .max(byFitnessBeside(company))
        .orElse(null);
  }

  /** Puts first the servers that are up, and then those in the zones with the least company. */
  private static Comparator<Load> byFitnessBeside(List<Load> company) {
    return Comparator.<Load, Boolean>comparing(Load::isDown)
        .thenComparingLong(
            load -> company.stream().filter(it -> it.host.zone.equals(load.host.zone)).count());
  }
}
