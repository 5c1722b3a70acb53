package tessera.jsondoc;

import tessera.app.StateHash;

/**
 * The hash of a document up to disk format 7, in which the hashes of an array's elements were the
 * coefficients of a polynomial. It is computed only to check what was stored then.
 */
final class FormerHash {
  static final long PRIME = (1L << 61) - 1;
  static final long BASE = 0x13c6ef372fe94f82L;

  private StateHash sum = StateHash.ZERO;

  private FormerHash() {}

  static StateHash of(Value value) {
    if (!(value instanceof Container container)) {
      return value.hash();
    }
    var former = new FormerHash();
    container.entries().forEach(former::add);
    String kind = container.isArray() ? "array" : "object";
    return Hashes.ofContainer(kind, container.entries().count, former.sum.high(), former.sum.low());
  }

  private void add(Entry entry) {
    StateHash hash = of(entry.value());
    sum =
        entry.name() != null
            ? sum.plus(Hashes.ofMember(entry.name(), hash))
            : new StateHash(
                multiplyAdd(sum.high(), BASE, reduce(hash.high())),
                multiplyAdd(sum.low(), BASE, reduce(hash.low())));
  }

  /** Returns {@code a * b + c} modulo the prime. All three arguments must be below the prime. */
  static long multiplyAdd(long a, long b, long c) {
    long low = a * b;
    return reduce((Math.multiplyHigh(a, b) << 3 | low >>> 61) + (low & PRIME) + c);
  }

  private static long reduce(long unsigned) {
    long folded = (unsigned & PRIME) + (unsigned >>> 61);
    return folded >= PRIME ? folded - PRIME : folded;
  }
}
