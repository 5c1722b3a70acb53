package tessera.log;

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

  long[] places() {
    return places;
  }
}
