package tessera.berthplan;

/** How large a plan and its parts may be. */
final class Limits {
  static final int MAX_NAME_BYTES = 64;
  static final int MAX_NOTE_BYTES = 4_096;
  static final int MAX_CUSTOM_FIELDS = 16;
  static final int MAX_CUSTOM_VALUE_BYTES = 255;
  static final int MAX_CALLS = 10_000;

  /** The limit on berths, and separately on cranes. */
  static final int MAX_EQUIPMENT = 1_000;

  /** The limit on the size of the state's JSON. */
  static final int MAX_PLAN_BYTES = 16 << 20;

  /** How far versions that were renewed after a loss can take a plan over that limit. */
  static final int MAX_OVERFLOW_BYTES = 32 * MAX_CALLS;

  /** The largest integer that JavaScript represents exactly, and so can send back or hash. */
  static final long MAX_INTEGER = (1L << 53) - 1;

  private Limits() {}
}
