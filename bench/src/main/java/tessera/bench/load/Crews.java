package tessera.bench.load;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.bench.workload.Workload;
import tessera.client.Session;

/**
 * Gives a driver's boards their planners and watchers.
 *
 * <p>A planner is one {@link Session} and, until a server fails, one connection: so all of a
 * planner's boards have the same sequencer. Servers get planners in proportion to their edits.
 */
final class Crews {
  /** One connection, a board on which to try it out, and what it watches. */
  record Planner(Session session, Board home, Set<Board> watched) {}

  private final Workload workload;
  private final Supplier<Session> sessions;
  private final RandomGenerator random = new SplittableRandom();

  Crews(Workload workload, Supplier<Session> sessions) {
    this.workload = workload;
    this.sessions = sessions;
  }

  List<Planner> assign(List<Board> boards, int connections, Function<Board, String> sequencerOf) {
    var planners = new ArrayList<Planner>();
    for (List<Board> local : boards.stream().collect(Collectors.groupingBy(sequencerOf)).values()) {
      long count = Math.max(1, Math.round(connections * rateOf(local) / rateOf(boards)));
      List<Planner> pool = Stream.generate(() -> newPlanner(local)).limit(count).toList();
      local.forEach(board -> staff(board, pool));
      planners.addAll(pool);
    }
    return planners;
  }

  private Planner newPlanner(List<Board> boards) {
    var watched = new HashSet<>(sample(boards, workload.count("watchesEach")));
    return new Planner(sessions.get(), boards.get(random.nextInt(boards.size())), watched);
  }

  private void staff(Board board, List<Planner> pool) {
    int crew = workload.count(board.plan.busy() ? "busyCrew" : "crew");
    sample(pool, crew).forEach(planner -> board.crew.add(planner.session()));
    if (board.plan.extraWatchers() > 0) {
      List<Planner> others = pool.stream().filter(one -> !one.watched().contains(board)).toList();
      sample(others, board.plan.extraWatchers()).forEach(planner -> planner.watched().add(board));
    }
  }

  private <T> List<T> sample(List<T> from, int count) {
    return from.isEmpty()
        ? from
        : random
            .ints(0, from.size())
            .distinct()
            .limit(Math.min(count, from.size()))
            .mapToObj(from::get)
            .toList();
  }

  private static double rateOf(List<Board> boards) {
    return boards.stream().mapToDouble(board -> board.plan.rate()).sum();
  }
}
