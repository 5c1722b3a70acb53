package tessera.log;

import tessera.log.Log.Namespace;

/** A ledger's shelf and number, packed. */
final class LedgerKey {
  private static final int SHELF_BITS = 2;

  private LedgerKey() {}

  static long of(Namespace namespace, int number) {
    return Integer.toUnsignedLong(number) << SHELF_BITS | namespace.ordinal();
  }

  static int number(long key) {
    return (int) (key >>> SHELF_BITS);
  }

  static boolean isOn(long key, Namespace namespace) {
    return (key & ((1 << SHELF_BITS) - 1)) == namespace.ordinal();
  }
}
