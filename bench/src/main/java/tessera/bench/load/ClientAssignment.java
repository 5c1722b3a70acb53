package tessera.bench.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.bench.workload.Workload;

/**
 * Assigns simulated users (planners) and watchers to a driver's boards.
 *
 * <p>With {@code groupBySequencer}, all of a planner's boards have the same sequencer, so that it
 * needs only one connection, and servers get planners in proportion to their edit rates. Without
 * it, planners are assigned with no regard to placement, and the client library alone chooses their
 * servers. A <em>stray</em> planner is pinned to one server. With {@code groupBySequencer} it edits
 * boards that have a replica there, and otherwise any.
 */
final class ClientAssignment {
  /** One planner, a board with which to test its connection, and the boards that it watches. */
  record Seat(Planner planner, Board home, Set<Board> watched) {}

  private final Workload workload;
  private final Supplier<Planner> newPlanners;
  private final RandomGenerator random = new SplittableRandom();

  ClientAssignment(Workload workload, Supplier<Planner> newPlanners) {
    this.workload = workload;
    this.newPlanners = newPlanners;
  }

  /** Creates and assigns the planners. Each roster must list the sequencer first. */
  List<Seat> assign(List<Board> boards, int connections, Function<Board, List<String>> rosterOf) {
    double strayShare = workload.number("strayPercent") / 100;
    if (workload.count("groupBySequencer") > 0) {
      return assign(boards, connections, strayShare, rosterOf);
    }
    List<Seat> planners = assign(boards, connections, 0, board -> List.of(""));
    for (Seat seat : sample(planners, (int) Math.round(strayShare * planners.size()))) {
      seat.planner().stayWith(any(rosterOf.apply(any(boards))));
    }
    return planners;
  }

  private List<Seat> assign(
      List<Board> boards,
      int connections,
      double strayShare,
      Function<Board, List<String>> rosterOf) {
    Function<Board, List<String>> groupOf = rosterOf.andThen(all -> all.subList(0, 1));
    Map<String, List<Seat>> followers =
        createPlanners(boards, connections * (1 - strayShare), groupOf);
    Map<String, List<Seat>> strays =
        strayShare > 0 ? createPlanners(boards, connections * strayShare, rosterOf) : Map.of();
    strays.forEach((server, pool) -> pool.forEach(stray -> stray.planner().stayWith(server)));
    for (Board board : boards) {
      List<String> roster = rosterOf.apply(board);
      int crew = workload.count(board.plan.busy() ? "busyCrew" : "crew");
      long strayCrew = random.doubles(crew).filter(draw -> draw < strayShare).count();
      for (int i = 0; i < strayCrew; i++) {
        board.crew.add(any(requireNonNull(strays.get(any(roster)))).planner());
      }
      List<Seat> group = requireNonNull(followers.get(groupOf.apply(board).get(0)));
      sample(group, crew - (int) strayCrew).forEach(seat -> board.crew.add(seat.planner()));
      sample(group, board.plan.watchers()).forEach(seat -> seat.watched().add(board));
    }
    return Stream.of(followers, strays)
        .flatMap(pools -> pools.values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** Each server's planners, given the servers among which each board's edits are shared. */
  private Map<String, List<Seat>> createPlanners(
      List<Board> boards, double connections, Function<Board, List<String>> serversOf) {
    var boardsAt = new HashMap<String, List<Board>>();
    for (Board board : boards) {
      for (String server : serversOf.apply(board)) {
        boardsAt.computeIfAbsent(server, unused -> new ArrayList<>()).add(board);
      }
    }
    double totalRate = boards.stream().mapToDouble(board -> board.plan.rate()).sum();
    var pools = new HashMap<String, List<Seat>>();
    boardsAt.forEach(
        (server, local) -> {
          double rate =
              local.stream()
                  .mapToDouble(board -> board.plan.rate() / serversOf.apply(board).size())
                  .sum();
          // A planner can watch a board only once, so each watcher needs a planner of its own.
          int least = local.stream().mapToInt(board -> board.plan.watchers()).reduce(1, Math::max);
          long count = Math.max(least, Math.round(connections * rate / totalRate));
          pools.put(server, Stream.generate(() -> newSeat(local)).limit(count).toList());
        });
    return pools;
  }

  private Seat newSeat(List<Board> boards) {
    return new Seat(newPlanners.get(), any(boards), new HashSet<>());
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

  private <T> T any(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }
}
