package tessera.bench.load;

/** A board's {@code seq} and hash. */
public record BoardVersion(long seq, String hash) {
  /**
   * Whether a replica may be at {@code other} when this is the board's final version. A replica may
   * lag.
   */
  public boolean admits(BoardVersion other) {
    return other.seq < seq || equals(other);
  }
}
