package tessera.archive;

import static java.util.Comparator.comparingDouble;
import static java.util.concurrent.TimeUnit.HOURS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * Proves how old a stream's entries are at least, by the {@link RunningTime} at which they existed.
 * An entry's own time proves nothing, since the clocks may have been wrong then, or be wrong now.
 */
final class Ages {
  /** So an entry may outlive its retention by this fraction of it. */
  private static final int MARKS_PER_RETENTION = 16;

  /** However long the retention is, so that a shorter one takes effect at once. */
  private static final long LONGEST_PAUSE_MILLIS = HOURS.toMillis(6);

  private static final int MAX_MARKS = 4 * MARKS_PER_RETENTION;

  private record Mark(long ordinal, long runningMillis) {}

  private final List<Mark> marks = new ArrayList<>(0);

  /**
   * Notes that the entries up to this one existed at a time, and returns whether that has to be
   * stored.
   */
  boolean note(long ordinal, long existedMillis, long runningMillis, Retention retention) {
    if (!marks.isEmpty()) {
      Mark newest = marks.get(marks.size() - 1);
      long pauseMillis =
          Math.min(retention.keepMillis() / MARKS_PER_RETENTION, LONGEST_PAUSE_MILLIS);
      if (ordinal <= newest.ordinal || runningMillis - newest.runningMillis < pauseMillis) {
        return false;
      }
    }
    if (marks.size() > MAX_MARKS) {
      marks.remove(leastUsefulAt(runningMillis));
    }
    marks.add(new Mark(ordinal, existedMillis));
    return true;
  }

  /** Finds the mark without which entries are kept the least longer, for their age. */
  private int leastUsefulAt(long runningMillis) {
    return IntStream.range(1, marks.size() - 1)
        .boxed()
        .min(
            comparingDouble(
                i -> {
                  double newer = marks.get(i + 1).runningMillis;
                  return (newer - marks.get(i - 1).runningMillis) / (runningMillis - newer + 1);
                }))
        .orElseThrow();
  }

  /** Returns the ordinal up to which the entries have surely been kept for long enough. */
  long outlivedThrough(Retention retention, long runningMillis) {
    return marks.stream()
        .filter(mark -> runningMillis - mark.runningMillis >= retention.keepMillis())
        .mapToLong(Mark::ordinal)
        .max()
        .orElse(0);
  }

  void forgetThrough(long ordinal) {
    marks.removeIf(mark -> mark.ordinal <= ordinal);
  }

  void write(Encoder out) {
    out.list(marks, (mark, to) -> to.number(mark.ordinal).number(mark.runningMillis));
  }

  void read(Decoder in) {
    marks.addAll(in.list(from -> new Mark(from.number(), from.number())));
  }
}
