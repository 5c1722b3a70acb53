package tessera.limit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What one connection does. All its boards have one sequencer, as in Tessera's generator.
 *
 * @param shares the share of all edits that this planner makes on each of its boards
 */
record Planner(int id, int server, Map<Integer, Double> shares, Set<Integer> watched) {
  private static final double PLANNERS_PER_BOARD = 0.3;
  private static final int WATCHES_EACH = 3;
  private static final int HOTTEST_EXTRA_WATCHERS = 10;
  private static final double BUSY_SHARE = 100.0 / Layout.PEAK_RATE;
  private static final int PLANNERS_OF_QUIET_BOARD = 5;
  private static final int PLANNERS_OF_BUSY_BOARD = 100;

  static List<Planner> drawAll(Layout layout) {
    var random = new Random(3);
    var all = new ArrayList<Planner>();
    for (int server = 0; server < Layout.SERVERS; server++) {
      all.addAll(drawFor(server, all.size(), layout, random));
    }
    return all;
  }

  private static List<Planner> drawFor(int server, int firstId, Layout layout, Random random) {
    List<Integer> boards =
        IntStream.range(0, layout.boards)
            .filter(board -> layout.sequencer(board) == server)
            .boxed()
            .toList();
    double share = boards.stream().mapToDouble(layout::share).sum();
    int count = (int) Math.round(layout.boards * PLANNERS_PER_BOARD * share);
    var planners = new ArrayList<Planner>();
    for (int i = 0; i < count; i++) {
      var watched = new HashSet<Integer>();
      while (watched.size() < WATCHES_EACH) {
        watched.add(boards.get(random.nextInt(boards.size())));
      }
      planners.add(new Planner(firstId + i, server, new LinkedHashMap<>(), watched));
    }
    for (int board : boards) {
      boolean busy = layout.share(board) >= BUSY_SHARE;
      int editors = Math.min(count, busy ? PLANNERS_OF_BUSY_BOARD : PLANNERS_OF_QUIET_BOARD);
      random
          .ints(0, count)
          .distinct()
          .limit(editors)
          .forEach(i -> planners.get(i).shares.put(board, layout.share(board) / editors));
      int extraWatchers = board < Layout.HOTTEST_BOARDS ? HOTTEST_EXTRA_WATCHERS : 0;
      while (extraWatchers > 0) {
        extraWatchers -= planners.get(random.nextInt(count)).watched.add(board) ? 1 : 0;
      }
    }
    return planners;
  }
}
