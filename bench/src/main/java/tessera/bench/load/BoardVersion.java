package tessera.bench.load;

/** Where a board stands. */
public record BoardVersion(long seq, String hash) {
  /** Whether a replica may stand at {@code other} if the board has stopped here. It may lag. */
  public boolean admits(BoardVersion other) {
    return other.seq < seq || equals(other);
  }
}
