package tessera.archive;

import java.io.IOException;
import java.util.List;

/**
 * What the packs' indexes say of where a stream's times pass a given one. It is only a hint, since
 * a pack may have an outdated copy of an entry.
 *
 * @param lastUpTo the highest ordinal that is listed with that time or an earlier one, or 0
 * @param firstBeyond the lowest ordinal that is listed with a later time, or the highest number
 */
public record TimeBounds(long lastUpTo, long firstBeyond) {
  static final TimeBounds UNKNOWN = new TimeBounds(0, Long.MAX_VALUE);

  /** Looks at the entries above {@code after}, up to and including {@code last}. */
  static TimeBounds in(List<Pack> packs, long stream, long after, long last, long millis)
      throws IOException {
    long lastUpTo = UNKNOWN.lastUpTo;
    long firstBeyond = UNKNOWN.firstBeyond;
    for (Pack pack : packs) {
      for (Run run : pack.runsOf(stream, Math.max(after, lastUpTo), Math.min(last, firstBeyond))) {
        boolean counts = run.last() <= last && run.lastMillis() != 0;
        if (counts && run.lastMillis() <= millis) {
          lastUpTo = Math.max(lastUpTo, run.last());
        } else if (counts) {
          firstBeyond = Math.min(firstBeyond, run.last());
        }
      }
    }
    return new TimeBounds(lastUpTo, firstBeyond);
  }
}
