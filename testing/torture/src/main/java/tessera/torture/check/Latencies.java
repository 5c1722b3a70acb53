package tessera.torture.check;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import tessera.torture.record.Entry.Stage;
import tessera.torture.record.Time;

/** The clients' answers and edit latencies, grouped into equal time slices of the run. */
final class Latencies {
  static final int SLICES = 300;

  final long duration;
  final Map<String, long[]> answersByStatus = new TreeMap<>();
  final Map<String, long[]> longestByBoard = new TreeMap<>();
  private final LongStream.Builder[] latencies = new LongStream.Builder[SLICES];

  Latencies(RunContext run) {
    long lastFault = run.faults.stream().mapToLong(fault -> fault.to()).max().orElse(0);
    long finished = run.when(Stage.FINISHED);
    duration = Math.max(Time.SECOND, finished == RunContext.NEVER ? lastFault : finished);
    Arrays.setAll(latencies, slice -> LongStream.builder());
  }

  synchronized void add(BoardRecord board) {
    long[] longest = longestByBoard.computeIfAbsent(board.id, unused -> new long[SLICES]);
    for (var edit : board.edits.values()) {
      int slice = slice(edit.firstSent());
      long wait = edit.outcome().map(outcome -> outcome.got() - edit.firstSent()).orElse(0L);
      longest[slice] = Math.max(longest[slice], wait);
      // A multi-board edit is in several files, and counts in its first board's.
      if (edit.boards.get(0).equals(board.id)) {
        if (wait > 0) {
          latencies[slice].add(wait);
        }
        for (var attempt : edit.tries) {
          answersByStatus
              .computeIfAbsent(attempt.status(), unused -> new long[SLICES])[
              slice(attempt.got())]++;
        }
      }
    }
  }

  /** Returns the sorted latencies of the edits first sent in each slice. Call it only once. */
  synchronized long[][] drainSorted() {
    return Arrays.stream(latencies)
        .map(slice -> slice.build().sorted().toArray())
        .toArray(long[][]::new);
  }

  private int slice(long time) {
    return (int) Math.min(SLICES - 1, time * SLICES / duration);
  }
}
