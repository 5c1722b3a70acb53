package tessera.group.api;

/** How a group would fare if this server stopped now, going by what the others last said. */
public enum ShutdownImpact {
  /** The others are a majority at work, and one of them has the token. */
  NONE,
  /** They are not yet, but can be: the token is on its way, or one of them is catching up. */
  PASSING,
  /** Too few of the others are alive, or they are all slow or leaving too. Waiting won't help. */
  LASTING
}
