package tessera.group.message;

/** How much a replica's log proves about what that server once acknowledged. Least first. */
public enum LogTrust {
  /** It started empty or damaged. */
  NONE,
  /** Its log is whole, but may be an old copy. */
  INTACT,
  /** This incarnation has been through a flush, and has forgotten nothing since. */
  PROVEN
}
