package tessera.app;

import java.util.HexFormat;

/**
 * A 128-bit hash of a state. Hashes can be added and subtracted, so a state's hash can be the sum
 * of the hashes of its parts, and an edit need only rehash the parts that it changes.
 */
public record StateHash(long high, long low) {
  public static final StateHash ZERO = new StateHash(0, 0);

  public StateHash plus(StateHash part) {
    return new StateHash(high + part.high, low + part.low);
  }

  public StateHash minus(StateHash part) {
    return new StateHash(high - part.high, low - part.low);
  }

  /** Returns the 32 hexadecimal digits that clients see. */
  @Override
  public String toString() {
    var hex = HexFormat.of();
    return hex.toHexDigits(high) + hex.toHexDigits(low);
  }
}
