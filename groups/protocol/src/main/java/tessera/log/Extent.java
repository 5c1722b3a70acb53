package tessera.log;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A stretch of a ledger's content that is small enough to be held in memory: a part of its
 * checkpoint, or some whole records. Its bytes are theirs, with nothing between them. It is valid
 * until the ledger's next checkpoint or erasure.
 */
public final class Extent {
  private final boolean isOfCheckpoint;
  private final long[] places;

  Extent(boolean isOfCheckpoint, long[] places) {
    this.isOfCheckpoint = isOfCheckpoint;
    this.places = places;
  }

  public boolean isOfCheckpoint() {
    return isOfCheckpoint;
  }

  /** Returns whether both lists name the very same frames of one log. */
  public static boolean areSame(List<Extent> one, List<Extent> other) {
    return one.size() == other.size()
        && IntStream.range(0, one.size())
            .allMatch(i -> Arrays.equals(one.get(i).places, other.get(i).places));
  }

  long[] places() {
    return places;
  }
}
