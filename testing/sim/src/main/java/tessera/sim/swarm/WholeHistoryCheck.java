package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.PastRequest;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Reads every board's history from its first edit on, and some of its past states, once the fleet
 * has recovered.
 *
 * <p>A board is excused only if a loss of it was accepted, or if faults may have destroyed the last
 * copy of an edit. The faults do not wait for a bad disk's server to be ready, as an operator must.
 * So a disk counts as bad here until a later process on it has been ready.
 */
final class WholeHistoryCheck {
  /** A majority of the smallest roster, which has the whole history even while a board moves. */
  private static final int FEWEST_COPIES = 2;

  private final SimulatedFleet fleet;
  private final Predicate<ServerId> hasRestarted;
  private final Set<String> tamperedBoards;
  private final Set<ServerId> spoiled = new HashSet<>();

  /** A server need not notice damage to its archive within a run. */
  private final Set<ServerId> damaged = new HashSet<>();

  private final Set<String> excused = new HashSet<>();

  /** The predicate tells whether a server has started since its disk went bad. */
  WholeHistoryCheck(
      SimulatedFleet fleet, Predicate<ServerId> hasRestarted, Set<String> tamperedBoards) {
    this.fleet = fleet;
    this.hasRestarted = hasRestarted;
    this.tamperedBoards = tamperedBoards;
  }

  /** The more often this is called, the fewer boards are excused. */
  void noteReadyServers() {
    spoiled.removeIf(
        server ->
            hasRestarted.test(server)
                && fleet.server(server).isUp()
                && fleet.server(server).isReady());
  }

  void onDiskSpoiled(ServerId server) {
    onFault(spoiled, server);
  }

  void onArchiveDamaged(ServerId server) {
    onFault(damaged, server);
  }

  private void onFault(Set<ServerId> victims, ServerId server) {
    noteReadyServers();
    victims.add(server);
    var bad = new HashSet<>(spoiled);
    bad.addAll(damaged);
    for (SimulatedBoard board : fleet.boards()) {
      boolean isOnFirstRoster =
          !tamperedBoards.contains(board.name())
              && !board.replicas().isEmpty()
              && board.replicas().stream().allMatch(it -> it.group().roster().epoch() == 0);
      // A new edit is only on a majority, and the others may skip it with a snapshot.
      long badMembers = board.roster().stream().filter(bad::contains).count();
      if (isOnFirstRoster ? 2 * badMembers > board.roster().size() : bad.size() >= FEWEST_COPIES) {
        excused.add(board.name());
      }
    }
  }

  void run() {
    for (SimulatedBoard board : fleet.boards()) {
      if (excused.contains(board.name())) {
        continue;
      }
      long last = board.seq();
      // A board that is made after a recovery of the directory starts above 0.
      long expected = last - board.appliedEdits().size() + 1;
      for (long after = 0; expected <= last && !hasHadLoss(board); ) {
        Submission page = fleet.planner("inspector").history(board, after, 1_000);
        fleet.runUntil(page::isFinal);
        if (page.lastAnswer() instanceof Answer.Edits edits && runsFrom(expected, edits)) {
          expected += edits.events().size();
          after = expected - 1;
          readStatesOf(board, edits.events());
        } else {
          require(hasHadLoss(board), "a board keeps its history", "%s: %s", board.name(), page);
        }
      }
    }
  }

  /** {@code TruePast} judges the states. Here it counts only that they are given. */
  private void readStatesOf(SimulatedBoard board, List<Event.Edit> edits) {
    if (fleet.world().builds().older().format() < Formats.BASES) {
      return;
    }
    Event.Edit middle = edits.get(edits.size() / 2);
    for (PastRequest request :
        List.of(
            new PastRequest.AtSeq(board.name(), edits.get(0).seq() - 1),
            new PastRequest.AtSeq(board.name(), middle.seq()),
            new PastRequest.AsOf(
                board.name(),
                Math.min(middle.timeMillis(), edits.get(edits.size() - 1).timeMillis())))) {
      Submission read = fleet.planner("inspector").ask(board, request);
      fleet.runUntil(read::isFinal);
      require(
          read.lastAnswer() instanceof Answer.Past || hasHadLoss(board),
          "a board keeps its past states",
          "%s: %s",
          board.name(),
          read);
    }
  }

  private static boolean runsFrom(long seq, Answer.Edits page) {
    var events = page.events();
    return !events.isEmpty()
        && IntStream.range(0, events.size()).allMatch(i -> events.get(i).seq() == seq + i);
  }

  private static boolean hasHadLoss(SimulatedBoard board) {
    return board.replicas().stream().anyMatch(it -> it.group().roster().era() > 0);
  }
}
