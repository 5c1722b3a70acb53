package tessera.log;

import tessera.log.Log.Shelf;

/** A ledger's shelf and number, packed. */
final class Key {
  private static final int SHELF_BITS = 2;

  private Key() {}

  static long of(Shelf shelf, int number) {
    return Integer.toUnsignedLong(number) << SHELF_BITS | shelf.ordinal();
  }

  static int number(long key) {
    return (int) (key >>> SHELF_BITS);
  }

  static boolean isOn(long key, Shelf shelf) {
    return (key & ((1 << SHELF_BITS) - 1)) == shelf.ordinal();
  }
}
