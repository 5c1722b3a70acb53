package tessera.limit;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.SplittableRandom;

/** The boards of Harborline's peak, with their rates and rosters. Every process draws the same. */
final class Layout {
  static final int SERVERS = 9;
  static final int PEAK_RATE = 150_000;
  static final int PEAK_BOARDS = 20_000;

  /** So many of the first boards have extra watchers. */
  static final int HOTTEST_BOARDS = 10;

  private static final int MIN_CALLS = 50;
  private static final int MAX_CALLS = 200;
  private static final int PORTS = 200;
  private static final double ZIPF = 0.99;
  private static final double BUSIEST_SHARE = 2_000.0 / PEAK_RATE;
  private static final int TABLE_SLOTS = 1 << 16;

  final int boards;
  private final double[] shares;
  private final int[] rosters;
  private final int[] calls;
  private final byte[] sequencers;
  private final byte[][] names;

  /** An open-addressed table of pairs: the symbol of a board's name, and the board. */
  private final long[] byName = new long[2 * TABLE_SLOTS];

  Layout(int boards) {
    this.boards = boards;
    shares = drawShares(boards);
    rosters = new int[boards];
    calls = new int[boards];
    sequencers = new byte[boards];
    names = new byte[boards][];
    var random = new SplittableRandom(1);
    var loads = new double[SERVERS];
    for (int board = 0; board < boards; board++) {
      rosters[board] = drawRoster(random);
      int sequencer = leastLoadedMember(board, loads);
      sequencers[board] = (byte) sequencer;
      loads[sequencer] += shares[board] * (board < HOTTEST_BOARDS ? 2 : 1);
      calls[board] = random.nextInt(MIN_CALLS, MAX_CALLS + 1);
      String name =
          "peak-p" + board % PORTS + "-" + random.nextInt(100, 1000) + "." + board / PORTS;
      names[board] = name.getBytes(US_ASCII);
      int slot = slotOf(Hash.symbol(name));
      byName[slot] = Hash.symbol(name);
      byName[slot + 1] = board;
    }
  }

  /** Returns the board's share of all edits. */
  double share(int board) {
    return shares[board];
  }

  /** Returns a bit for each server that holds the board. */
  int roster(int board) {
    return rosters[board];
  }

  boolean holds(int server, int board) {
    return (rosters[board] >> server & 1) != 0;
  }

  int sequencer(int board) {
    return sequencers[board];
  }

  int calls(int board) {
    return calls[board];
  }

  byte[] name(int board) {
    return names[board];
  }

  int boardNamed(long symbol) {
    return (int) byName[slotOf(symbol) + 1];
  }

  private int slotOf(long symbol) {
    int evenIndexes = byName.length - 2;
    int slot = (int) symbol & evenIndexes;
    while (byName[slot] != 0 && byName[slot] != symbol) {
      slot = (slot + 2) & evenIndexes;
    }
    return slot;
  }

  private int leastLoadedMember(int board, double[] loads) {
    int best = -1;
    for (int server = 0; server < SERVERS; server++) {
      if (holds(server, board) && (best < 0 || loads[server] < loads[best])) {
        best = server;
      }
    }
    return best;
  }

  /** Follows Zipf's law, and gives what the busiest boards may not take to the others. */
  private static double[] drawShares(int boards) {
    var shares = new double[boards];
    double weightLeft = 0;
    for (int board = 0; board < boards; board++) {
      weightLeft += Math.pow(board + 1, -ZIPF);
    }
    double shareLeft = 1;
    for (int board = 0; board < boards; board++) {
      double weight = Math.pow(board + 1, -ZIPF);
      shares[board] = Math.min(BUSIEST_SHARE, shareLeft * weight / weightLeft);
      shareLeft -= shares[board];
      weightLeft -= weight;
    }
    return shares;
  }

  private static int drawRoster(SplittableRandom random) {
    int percentile = random.nextInt(100);
    int replicas = percentile < 50 ? 3 : percentile < 85 ? 5 : percentile < 95 ? 7 : 9;
    int roster = 0;
    while (Integer.bitCount(roster) < replicas) {
      roster |= 1 << random.nextInt(SERVERS);
    }
    return roster;
  }
}
