package tessera.migration;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.board.machine.Timestamps;

/**
 * Encodes the {@link Timestamps} of disk formats 6 to 8. In format 6 the second number is never
 * above the first, so a 0 and then a 1 or a 2 mark formats 7 and 8.
 */
public final class OldTimestamps {

  private OldTimestamps() {}

  /** Returns those of a message that carries none, as the steps of formats 6 and 7 did. */
  public static Timestamps absent() {
    return new Timestamps(0, 0, 0, 7, 0);
  }

  /** Reads what follows the first two numbers. */
  public static Timestamps read(long first, long second, Decoder in) {
    boolean isMarked = first == 0 && (second == 1 || second == 2);
    long floorMillis = isMarked ? in.number() : first;
    long seenTick = isMarked ? in.number() : first - second;
    return new Timestamps(
        floorMillis, seenTick, seenTick - in.number(), isMarked ? 6 + (int) second : 6, 0);
  }

  public static void write(Timestamps old, Encoder out) {
    if (old.format() == 6) {
      out.number(old.floorMillis()).number(old.floorMillis() - old.seenTick());
    } else {
      out.number(0).number(old.format() - 6).number(old.floorMillis()).number(old.seenTick());
    }
    out.number(old.seenTick() - old.agedTick());
  }
}
