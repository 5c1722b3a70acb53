package tessera.group.message;

/**
 * How reliably a replica's log reflects what its server has acknowledged in the past. The constants
 * are ordered from least to most reliable.
 */
public enum LogTrust {
  /** The log was empty or damaged at startup. */
  NONE,
  /** The log is undamaged, but it may be an old copy. */
  INTACT,
  /** This incarnation has completed a flush, and has lost nothing since. */
  PROVEN
}
