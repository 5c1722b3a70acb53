package tessera.sim.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Harborline's peak workload, scaled to a fleet of any size at the same load per server.
 *
 * <p>A Zipf distribution computed for fewer boards would have a different shape. The rates are
 * therefore those of the reference workload's 20,000 boards, averaged over ranges of ranks or
 * repeated.
 */
final class PeakWorkload {
  static final int BOARDS_PER_SERVER = 25;
  static final int FAR_MOVES_PERCENT = 20;

  private static final int REFERENCE_SERVERS = 800;
  private static final int REFERENCE_BOARDS = REFERENCE_SERVERS * BOARDS_PER_SERVER;
  private static final int SERVERS_PER_PORT = 4;
  private static final double REFERENCE_RATE = 150_000;
  private static final double BUSIEST_RATE = 2_000;
  private static final double ZIPF = 0.99;

  /** The replica counts 3, 5, 7 and 9, in the ratio 50:35:10:5. */
  private static final int[] REPLICAS = {
    3, 5, 3, 5, 3, 7, 3, 5, 3, 5, 3, 9, 3, 5, 3, 5, 3, 7, 3, 5
  };

  private final List<BoardModel> boards = new ArrayList<>();
  private final double[] cumulativeRates;
  private final int ports;
  private final RandomGenerator random;
  private int farMovesPercent = FAR_MOVES_PERCENT;

  /**
   * With fewer than {@link #BOARDS_PER_SERVER}, the quietest boards and their edits are omitted.
   */
  PeakWorkload(int servers, int boardsPerServer, int busiestReplicas, RandomGenerator random) {
    this.random = random;
    this.ports = servers / SERVERS_PER_PORT;
    int count = servers * boardsPerServer;
    double[] reference = cumulativeReferenceRates();
    cumulativeRates = new double[count];
    for (int rank = 0; rank < count; rank++) {
      cumulativeRates[rank] =
          interpolate(reference, (rank + 1.0) / (servers * BOARDS_PER_SERVER))
              * servers
              / REFERENCE_SERVERS;
      // Names do not follow rank. The first board by name decides a move, and that would otherwise
      // always be the busier board.
      boards.add(
          new BoardModel(
              "p" + rank % ports + "-" + random.nextInt(100, 1_000) + "." + rank / ports,
              rank % ports,
              rank == 0 ? busiestReplicas : REPLICAS[rank % REPLICAS.length]));
    }
  }

  /** Returns the boards, busiest first. */
  List<BoardModel> boards() {
    return boards;
  }

  double rate() {
    return cumulativeRates[boards.size() - 1];
  }

  double rateOf(int rank) {
    return cumulativeRates[rank] - (rank == 0 ? 0 : cumulativeRates[rank - 1]);
  }

  /** Adds edits to a board, if it has fewer than the given number a second. */
  void raiseTo(int rank, double rate) {
    double extra = Math.max(0, rate - rateOf(rank));
    Arrays.setAll(cumulativeRates, i -> cumulativeRates[i] + (i < rank ? 0 : extra));
  }

  void setFarMovesPercent(int percent) {
    farMovesPercent = percent;
  }

  double busiestRate() {
    return cumulativeRates[0];
  }

  BoardModel nextEdited() {
    int found = Arrays.binarySearch(cumulativeRates, random.nextDouble(rate()));
    return boards.get(found >= 0 ? found : -found - 1);
  }

  /** Picks the destination of a move, usually in the same port. It may return the same board. */
  BoardModel partnerOf(BoardModel board) {
    boolean isFar = random.nextInt(100) < farMovesPercent;
    int port = isFar ? (board.port + random.nextInt(1, ports)) % ports : board.port;
    return boards.get(port + ports * random.nextInt(boards.size() / ports));
  }

  /** The load that the rate cap removes from the busiest boards is spread over the others. */
  private static double[] cumulativeReferenceRates() {
    double[] weights =
        IntStream.rangeClosed(1, REFERENCE_BOARDS).mapToDouble(k -> Math.pow(k, -ZIPF)).toArray();
    double weightLeft = Arrays.stream(weights).sum();
    var sums = new double[REFERENCE_BOARDS + 1];
    for (int rank = 0; rank < REFERENCE_BOARDS; rank++) {
      double share = (REFERENCE_RATE - sums[rank]) * weights[rank] / weightLeft;
      sums[rank + 1] = sums[rank] + Math.min(BUSIEST_RATE, share);
      weightLeft -= weights[rank];
    }
    return sums;
  }

  private static double interpolate(double[] values, double fraction) {
    double at = fraction * (values.length - 1);
    int below = Math.min((int) at, values.length - 2);
    return values[below] + (at - below) * (values[below + 1] - values[below]);
  }
}
