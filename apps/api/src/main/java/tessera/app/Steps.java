package tessera.app;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Gathers the operations of a {@linkplain DiffingApp#diff diff} into as few edits as it can. */
public final class Steps {
  private final int maxBytes;
  private final List<byte[]> steps = new ArrayList<>();
  private final ByteArrayOutputStream open = new ByteArrayOutputStream();
  private byte[] preamble = new byte[0];

  public Steps(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether so many bytes of operations fit in one step. */
  public boolean fits(long bytes) {
    return "[,]".length() + preamble.length + bytes <= maxBytes;
  }

  /**
   * Adds one operation, or several with commas between them that must stay in one step.
   *
   * @throws BadInputException if no step has room for them
   */
  public void add(byte[] ops) {
    if (!fits(ops.length)) {
      throw new BadInputException("one of the changes is larger than an edit may be");
    } else if (open.size() + ",]".length() + ops.length > maxBytes) {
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
  }

  private void endStep() {
    if (open.size() > 0) {
      open.write(']');
      steps.add(open.toByteArray());
      open.reset();
    }
  }

  /** Returns each step as a JSON array. */
  public List<byte[]> finish() {
    endStep();
    return List.copyOf(steps);
  }
}
