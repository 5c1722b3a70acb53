package tessera.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The locations of the pieces that a ledger has written so far for its next checkpoint. */
final class CheckpointPieces {
  private final long firstPosition;
  private final List<long[]> places = new ArrayList<>();
  private int soundCount;

  CheckpointPieces(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  long firstPosition() {
    return firstPosition;
  }

  int count() {
    return places.size();
  }

  /** Returns how many pieces come before the first lost one. */
  int soundCount() {
    return soundCount;
  }

  void add(long[] piece, boolean isLost) {
    soundCount += soundCount == places.size() && !isLost ? 1 : 0;
    places.add(piece);
  }

  long[] placesOf(int piece) {
    return places.get(piece);
  }

  /** Returns the locations of all frames of the first pieces, in order. */
  long[] placesOfFirst(int count) {
    return places.stream().limit(count).flatMapToLong(Arrays::stream).toArray();
  }
}
