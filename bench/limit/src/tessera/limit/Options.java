package tessera.limit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The command line, which {@code README.md} explains.
 *
 * @param cores a core for each busy thread, the servers' first; it is empty if none is pinned
 */
record Options(
    List<Integer> rates,
    int seconds,
    int warmupSeconds,
    int boards,
    int threads,
    Path data,
    List<Integer> cores) {
  private static final int MIN_BOARDS = 1_000;

  static Options parse(Path data, List<String> arguments) {
    var rates = new ArrayList<Integer>();
    int seconds = 10;
    int warmupSeconds = 8;
    int boards = Layout.PEAK_BOARDS;
    int threads = 10;
    List<Integer> cores = Linux.allowedCores();
    for (Iterator<String> words = arguments.iterator(); words.hasNext(); ) {
      String word = words.next();
      switch (word) {
        case "--seconds" -> seconds = Integer.parseInt(words.next());
        case "--warmup" -> warmupSeconds = Integer.parseInt(words.next());
        case "--boards" -> boards = Integer.parseInt(words.next());
        case "--threads" -> threads = Integer.parseInt(words.next());
        // This lets threads leave a busy core. It is off because the p99 was 3.4 ms pinned and up
        // to 400 ms unpinned, at 150,000 edits/s. Turn it on if the machine has other work. The
        // gain there was not measured. See journal/experiments/limit-program.md.
        case "--unpinned" -> cores = List.of();
        case "lone" -> rates.add(Step.ONE_AT_A_TIME);
        default -> rates.add(Integer.parseUnsignedInt(word));
      }
    }
    if (rates.isEmpty()
        || seconds < 1
        || threads < 1
        || boards < MIN_BOARDS
        || boards > Layout.PEAK_BOARDS) {
      throw new IllegalArgumentException(
          "give a rate, a second, a thread, and 1,000 to 20,000 boards");
    }
    // The logs' threads and the JVMs' own need a core too.
    boolean enoughCores = cores.size() > 2 * Layout.SERVERS + threads;
    return new Options(
        rates, seconds, warmupSeconds, boards, threads, data, enoughCores ? cores : List.of());
  }

  int core(int thread) {
    return cores.isEmpty() ? Linux.ANY_CORE : cores.get(thread);
  }
}
