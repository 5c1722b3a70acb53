package tessera.berthplan;

import tessera.app.StateHash;

/** The sum of the hashes of a plan's parts, as {@link PartHash} defines them. */
final class HashSum {
  private long high;
  private long low;

  StateHash value() {
    return new StateHash(high, low);
  }

  void add(StateHash part) {
    high += part.high();
    low += part.low();
  }

  void subtract(StateHash part) {
    high -= part.high();
    low -= part.low();
  }
}
