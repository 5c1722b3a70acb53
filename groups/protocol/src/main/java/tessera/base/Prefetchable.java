package tessera.base;

/** Work that can load its objects into the CPU cache beforehand. See {@link PrefetchQueue}. */
public interface Prefetchable {
  /**
   * Reads the objects that the work will need and that are {@code depth} references away from this
   * one, and returns a sum of what it read, so that the compiler keeps the reads. Only speed
   * depends on it. It should branch only on what a lesser depth has read, and must not fail in any
   * state.
   */
  default int prefetch(int depth) {
    return 0;
  }
}
