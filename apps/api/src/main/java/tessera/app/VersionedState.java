package tessera.app;

/**
 * A built-in state whose items carry the {@code seq} of the edit that last wrote them, as a version
 * that edits can test.
 */
public interface VersionedState {
  /**
   * Gives a new version to each item whose version may also have been that of a lost edit. An item
   * that could not be edited now, as when it is held, stays as it is.
   *
   * @param certainSeq no lost edit had this {@code seq} or a lower one
   * @param version a number that no edit has had or will have
   */
  void renewVersionsAfter(long certainSeq, long version);
}
