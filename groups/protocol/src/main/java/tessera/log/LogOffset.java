package tessera.log;

/**
 * Packs a segment number and an offset into a {@code long}, so that later positions are larger
 * numbers.
 */
final class LogOffset {
  static final long NONE = -1;

  private LogOffset() {}

  static long of(long segment, int offset) {
    return segment << Integer.SIZE | offset;
  }

  static long segment(long position) {
    return position >> Integer.SIZE;
  }

  static int offset(long position) {
    return (int) position;
  }
}
