package tessera.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A set of boards and the number of connections that edit them, for a whole run or for one machine
 * or thread.
 */
public record Layout(List<BoardPlan> boards, int connections) {
  /**
   * Generates a run's boards. Every load machine that is given the same arguments generates the
   * same ones.
   *
   * <p>Which boards count as busy, and the cap on the busiest, are decided at the rate that this
   * many boards would have in the workload. Changing {@code scale} alone therefore keeps the shape
   * of the load. Changing both by the same factor keeps each board's load, as when a smaller fleet
   * stands in for a larger one.
   *
   * @param size multiplies the boards, ports and connections
   * @param scale multiplies the total rate
   */
  public static Layout draw(Workload workload, String run, double size, double scale, int servers) {
    var random = new SplittableRandom(run.hashCode());
    int count = scaled(workload.count("boards"), size);
    int ports = Math.min(count, scaled(workload.count("ports"), size));
    double[] rates =
        cappedZipf(
            count,
            workload.number("zipf"),
            workload.number("rate") * size,
            workload.number("busiestRate"));
    int hottest = scaled(workload.count("hottestBoards"), size);
    int connections = scaled(workload.count("connections"), size);
    int[] watchers = drawWatchers(count, connections * workload.count("watchesEach"), run);
    var boards = new ArrayList<BoardPlan>();
    for (int rank = 0; rank < count; rank++) {
      String port = run + "-p" + (rank % ports);
      int replicas = drawReplicas(workload.replicaRatio(), random);
      if (rank < hottest) {
        replicas = Math.max(replicas, workload.count("hottestReplicas"));
      }
      boards.add(
          new BoardPlan(
              // Names are random, because the first name decides a move and would otherwise always
              // be the busier board.
              port + '-' + random.nextInt(100, 1_000) + '.' + (rank / ports),
              port,
              Math.min(servers, replicas),
              random.nextInt(workload.count("minCalls"), workload.count("maxCalls") + 1),
              rates[rank] * workload.number("share") * scale / size,
              rates[rank] >= workload.number("busyRate"),
              watchers[rank] + (rank < hottest ? workload.count("hottestExtraWatchers") : 0),
              List.of()));
    }
    return new Layout(boards, connections);
  }

  /**
   * Spreads the watches uniformly over all of a run's boards. This happens before the boards are
   * split, so that a board's watchers do not depend on the number of machines or threads.
   */
  private static int[] drawWatchers(int boards, int watches, String run) {
    var watchers = new int[boards];
    new SplittableRandom(~run.hashCode()).ints(watches, 0, boards).forEach(i -> watchers[i]++);
    return watchers;
  }

  /**
   * Generates very busy boards whose ordering tokens all start at {@code home}. Each board is its
   * own port, and has its other replicas on the next few of {@code others}.
   */
  public static Layout crowd(
      Workload workload, String run, double scale, String home, List<String> others) {
    int count = workload.count("crowdBoards");
    int followers = Math.min(workload.count("crowdReplicas") - 1, others.size());
    int watches = workload.count("crowdConnections") * workload.count("watchesEach");
    int[] watchers = drawWatchers(count + 1, watches, run);
    var boards = new ArrayList<BoardPlan>();
    for (int i = 0; i <= count; i++) {
      var roster = new ArrayList<>(List.of(home));
      for (int j = 0; j < followers; j++) {
        roster.add(others.get((i + j) % others.size()));
      }
      double rate = workload.number(i < count ? "crowdRate" : "crowdGiantRate") * scale;
      String id = run + "-crowd" + i;
      boards.add(
          new BoardPlan(
              id, id, roster.size(), workload.count("maxCalls"), rate, true, watchers[i], roster));
    }
    return new Layout(boards, workload.count("crowdConnections"));
  }

  public double rate() {
    return boards.stream().mapToDouble(BoardPlan::rate).sum();
  }

  public int ports() {
    return (int) boards.stream().map(BoardPlan::port).distinct().count();
  }

  /**
   * Splits the boards into shares. It assigns whole ports, busiest first, each to the least loaded
   * share.
   */
  public List<Layout> split(int shares) {
    if (shares > ports()) {
      throw new IllegalArgumentException(ports() + " ports can't be split " + shares + " ways");
    }
    var byPort = new TreeMap<String, List<BoardPlan>>();
    boards.forEach(
        board -> byPort.computeIfAbsent(board.port(), p -> new ArrayList<>()).add(board));
    List<Layout> ports =
        byPort.values().stream()
            .map(port -> new Layout(port, 0))
            .sorted(Comparator.comparingDouble(Layout::rate).reversed())
            .toList();
    List<List<BoardPlan>> groups =
        Stream.<List<BoardPlan>>generate(ArrayList::new).limit(shares).toList();
    var rates = new double[shares];
    for (Layout port : ports) {
      int least = 0;
      for (int i = 1; i < shares; i++) {
        least = rates[i] < rates[least] ? i : least;
      }
      groups.get(least).addAll(port.boards());
      rates[least] += port.rate();
    }
    return IntStream.range(0, shares)
        .mapToObj(i -> new Layout(groups.get(i), scaled(connections, rates[i] / rate())))
        .toList();
  }

  /**
   * Returns Zipf-distributed rates that add up to {@code total}. Any excess over the cap is
   * redistributed to the other ranks.
   */
  static double[] cappedZipf(int count, double exponent, double total, double cap) {
    if (cap * count < total) {
      throw new IllegalArgumentException("the boards can't take that rate; raise busiestRate");
    }
    double[] rates =
        IntStream.rangeClosed(1, count).mapToDouble(k -> Math.pow(k, -exponent)).toArray();
    double weightLeft = Arrays.stream(rates).sum();
    double rateLeft = total;
    for (int rank = 0; rank < count; rank++) {
      double weight = rates[rank];
      rates[rank] = Math.min(cap, rateLeft * weight / weightLeft);
      rateLeft -= rates[rank];
      weightLeft -= weight;
    }
    return rates;
  }

  private static int drawReplicas(int[] ratio, RandomGenerator random) {
    int draw = random.nextInt(Arrays.stream(ratio).sum());
    int index = 0;
    while (draw >= ratio[index]) {
      draw -= ratio[index++];
    }
    return 3 + 2 * index;
  }

  private static int scaled(int count, double factor) {
    return count == 0 ? 0 : (int) Math.max(1, Math.round(count * factor));
  }
}
