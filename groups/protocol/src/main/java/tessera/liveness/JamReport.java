package tessera.liveness;

/**
 * What a heartbeat says about its sender's links. See {@link ChokeDetector}.
 *
 * @param isJammed whether the sender's data for the recipient is stuck
 * @param jammedHosts with how many hosts the sender has trouble, or {@link #NO_WITNESS}
 * @param isChoked see {@link Liveness#isChoked}
 */
record JamReport(boolean isJammed, int jammedHosts, boolean isChoked) {
  /** The sender has trouble with this many hosts or more, or may itself be the cause of a jam. */
  static final int NO_WITNESS = 15;

  static final JamReport CLEAR = new JamReport(false, 0, false);

  /** A report travels above the bits of the headroom, which are all zero in a calm. */
  private static final int SHIFT = 57;

  static JamReport in(long word) {
    int bits = (int) (word >>> SHIFT);
    return bits == 0 ? CLEAR : new JamReport((bits & 1) != 0, bits >> 2, (bits & 2) != 0);
  }

  static long removedFrom(long word) {
    return word & ((1L << SHIFT) - 1);
  }

  long addedTo(long word) {
    return word | (long) (jammedHosts << 2 | (isChoked ? 2 : 0) | (isJammed ? 1 : 0)) << SHIFT;
  }
}
