package tessera.app;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gathers the operations of a {@linkplain DiffingApp#diff diff} into one edit if it can. Several
 * edits are filled to three quarters, since a program sends each on in its own spelling, and many
 * JSON libraries put a space after each comma and colon.
 */
public final class Steps {
  private static final int LEAST_TOTAL_BYTES = 1 << 18;

  private final int maxBytes;
  private final long maxTotalBytes;
  private final List<byte[]> steps = new ArrayList<>();
  private final ByteArrayOutputStream open = new ByteArrayOutputStream();
  private byte[] preamble = new byte[0];
  private boolean isDivided;
  private long totalBytes;

  /**
   * Operations repeat paths and guards, so a small input could otherwise fill any heap.
   *
   * @param stateBytes the size of the two states. All steps together may take twice that
   */
  public Steps(int maxBytes, long stateBytes) {
    this.maxBytes = maxBytes;
    this.maxTotalBytes = LEAST_TOTAL_BYTES + 2 * stateBytes;
  }

  /** Returns whether so many bytes of operations fit in one step. */
  public boolean fits(long bytes) {
    return "[,]".length() + preamble.length + bytes <= maxBytes;
  }

  /**
   * Adds one operation, or several with commas between them that must stay in one step.
   *
   * @throws BadInputException if no step has room for them
   * @throws DiffTooLargeException if all steps together would be too large
   */
  public void add(byte[] ops) {
    if (!fits(ops.length)) {
      throw new BadInputException("one of the changes is larger than an edit may be");
    } else if (open.size() + ",]".length() + ops.length > maxBytes / 4 * 3) {
      endStep();
    }
    if (open.size() == 0 && preamble.length > 0) {
      append(preamble);
    }
    append(ops);
  }

  private void append(byte[] ops) {
    open.write(open.size() == 0 ? '[' : ',');
    open.writeBytes(ops);
  }

  /** Ends the present step, and begins each later one with these operations, if there are any. */
  public void beginEachWith(byte[] ops) {
    endStep();
    preamble = ops.clone();
    isDivided = true;
  }

  private void endStep() {
    if (open.size() > 0) {
      totalBytes += open.size();
      if (totalBytes > maxTotalBytes) {
        throw new DiffTooLargeException(maxTotalBytes);
      }
      open.write(']');
      steps.add(open.toByteArray());
      open.reset();
    }
  }

  /** Returns each step as a JSON array. */
  public List<byte[]> finish() {
    endStep();
    long joinedBytes = 1 + steps.stream().mapToLong(step -> step.length - 1).sum();
    if (steps.size() > 1 && !isDivided && joinedBytes <= maxBytes) {
      steps.forEach(step -> append(Arrays.copyOfRange(step, 1, step.length - 1)));
      steps.clear();
      totalBytes = 0;
      endStep();
    }
    return List.copyOf(steps);
  }
}
