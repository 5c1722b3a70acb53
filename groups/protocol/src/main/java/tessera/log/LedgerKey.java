package tessera.log;

import tessera.log.Log.Namespace;

/** Packs a ledger's namespace and number into one {@code long}. */
final class LedgerKey {
  private static final int NAMESPACE_BITS = 2;

  private LedgerKey() {}

  static long of(Namespace namespace, int number) {
    return Integer.toUnsignedLong(number) << NAMESPACE_BITS | namespace.ordinal();
  }

  static int number(long key) {
    return (int) (key >>> NAMESPACE_BITS);
  }

  static boolean isOn(long key, Namespace namespace) {
    return (key & ((1 << NAMESPACE_BITS) - 1)) == namespace.ordinal();
  }
}
