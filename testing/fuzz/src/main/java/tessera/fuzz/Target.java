package tessera.fuzz;

import java.util.List;

/** A fuzz target: one entry point for untrusted bytes. */
public interface Target {
  /** Returns valid inputs to start from. Each must be accepted, to show that the target works. */
  List<byte[]> seeds();

  /**
   * Feeds one input. Any exception is a finding, and so is running out of time or memory.
   *
   * @return true if the decoder accepted the input, and false if it rejected it
   */
  boolean feed(byte[] input);

  static void check(boolean holds, String rule) {
    if (!holds) {
      throw new AssertionError("not true: " + rule);
    }
  }
}
