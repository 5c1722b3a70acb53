package tessera.app;

/**
 * A state that can check itself in place. A flipped bit does not change a hash that is kept by
 * sums, and a restore would take too much time and memory to check a large state. A server calls
 * the check before it shows such a state to readers, and rebuilds a state that fails.
 */
public interface SelfCheckingState extends State {
  /**
   * Hashes anew what {@link #toJson} would write, and returns whether that agrees with the hashes
   * that are kept. It must change nothing, and may take about as long as that method.
   */
  boolean matchesItsHash();
}
