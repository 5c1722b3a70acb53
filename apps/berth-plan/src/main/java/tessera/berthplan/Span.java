package tessera.berthplan;

/** A piece of an array of under 32 KiB, as one number. */
final class Span {
  static final int ABSENT = -1;

  private Span() {}

  static int of(int from, int length) {
    return from << Short.SIZE | length;
  }

  static int from(int span) {
    return span >>> Short.SIZE;
  }

  static int length(int span) {
    return span & 0xFFFF;
  }
}
