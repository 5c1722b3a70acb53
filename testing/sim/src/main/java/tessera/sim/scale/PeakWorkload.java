package tessera.sim.scale;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The boards of Harborline's peak, cut to a fleet of any size at the same load per server.
 *
 * <p>A Zipf curve drawn anew for fewer boards would have another shape. So the rates are those of
 * the reference's 20,000, averaged over runs of ranks or repeated.
 */
final class PeakWorkload {
  static final int BOARDS_PER_SERVER = 25;

  private static final int REFERENCE_SERVERS = 800;
  private static final int REFERENCE_BOARDS = REFERENCE_SERVERS * BOARDS_PER_SERVER;
  private static final int SERVERS_PER_PORT = 4;
  private static final double REFERENCE_RATE = 150_000;
  private static final double BUSIEST_RATE = 2_000;
  private static final double ZIPF = 0.99;
  private static final int FAR_MOVES_PERCENT = 20;

  /** 3, 5, 7 and 9 in the ratio 50:35:10:5. */
  private static final int[] REPLICAS = {
    3, 5, 3, 5, 3, 7, 3, 5, 3, 5, 3, 9, 3, 5, 3, 5, 3, 7, 3, 5
  };

  private final List<BoardModel> quays = new ArrayList<>();
  private final double[] cumulativeRates;
  private final int ports;
  private final RandomGenerator random;

  /** With fewer than {@link #BOARDS_PER_SERVER}, the quietest are left out, edits and all. */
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
      // Not by rank: the first name decides a move, and would always be the busier board.
      quays.add(
          new BoardModel(
              "p" + rank % ports + "-" + random.nextInt(100, 1_000) + "." + rank / ports,
              rank % ports,
              rank == 0 ? busiestReplicas : REPLICAS[rank % REPLICAS.length]));
    }
  }

  /** The busiest first. */
  List<BoardModel> quays() {
    return quays;
  }

  double rate() {
    return cumulativeRates[quays.size() - 1];
  }

  double busiestRate() {
    return cumulativeRates[0];
  }

  BoardModel nextEdited() {
    int found = Arrays.binarySearch(cumulativeRates, random.nextDouble(rate()));
    return quays.get(found >= 0 ? found : -found - 1);
  }

  /** Where a call might move to: mostly in the same port. It may be the board itself. */
  BoardModel partnerOf(BoardModel quay) {
    boolean isFar = random.nextInt(100) < FAR_MOVES_PERCENT;
    int port = isFar ? (quay.port + random.nextInt(1, ports)) % ports : quay.port;
    return quays.get(port + ports * random.nextInt(quays.size() / ports));
  }

  /** What the cap takes off the busiest goes to the others. */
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
