package tessera.app;

/**
 * A state whose items carry the {@code seq} of the edit that last wrote them, as a version that
 * edits can test. Every such state must implement this. When an operator accepts a loss, the last
 * edits that survive may have the same {@code seq}s as lost ones, whose versions clients still
 * know.
 */
public interface VersionedState extends State {
  /**
   * Gives a new version to each item whose version is above {@code certainSeq}. Nothing is held
   * during this call.
   *
   * @param certainSeq no lost edit had this {@code seq} or a lower one
   * @param version a number that no edit has had or will have
   */
  void renewVersionsAfter(long certainSeq, long version);

  /**
   * Like {@link #hold}, for a part that was granted before. It must be granted, and must later
   * apply, even if the versions that it names have been renewed since.
   */
  HoldAttempt holdAgain(byte[] opsJson);

  /** Asks any state for a hold that it has granted before. */
  static HoldAttempt holdAgain(State state, byte[] opsJson) {
    return state instanceof VersionedState versioned
        ? versioned.holdAgain(opsJson)
        : state.hold(opsJson);
  }
}
