package tessera.app;

/**
 * A built-in state that can record the names which pass from one thing to another. Logs of disk
 * format 12 and earlier must be replayed without that record, so a board turns it on separately.
 */
public interface ReusedNames {
  /** Records the names that later edits reuse. */
  void recordReusedNames();

  /** Returns whether the state's JSON lists some, so that an earlier release could not read it. */
  boolean hasReusedNames();
}
