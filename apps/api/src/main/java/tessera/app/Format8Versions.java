package tessera.app;

/** A built-in state whose logs of disk format 8 must replay as they did. */
public interface Format8Versions {
  /**
   * Like {@link VersionedState#renewVersionsAfter}, but an item that could not be edited now, as
   * when it is held, stays as it is.
   */
  void renewVersionsInFormat8(long certainSeq, long version);
}
