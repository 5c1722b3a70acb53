package tessera.fuzz;

import java.util.List;

/** One way in for bytes that nobody has vouched for. */
public interface Target {
  /** Sound inputs to start from. Every one must be taken, which shows the way in to be open. */
  List<byte[]> seeds();

  /**
   * Feeds one input. Whatever is thrown is a finding, and so is running out of time or of memory.
   *
   * @return whether the decoder took it, and did not merely turn it down
   */
  boolean feed(byte[] input);

  static void check(boolean holds, String rule) {
    if (!holds) {
      throw new AssertionError("not true: " + rule);
    }
  }
}
