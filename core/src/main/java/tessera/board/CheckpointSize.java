package tessera.board;

/** Bounds the heap that a saved state will take, without building it. */
public final class CheckpointSize {
  // Generous figures for the heap that JSON takes once it is parsed.
  private static final int BYTES_PER_VALUE = 256;
  private static final int BYTES_PER_CHARACTER = 2;

  private CheckpointSize() {}

  public static long roughBytesOf(byte[] json) {
    long values = 0;
    for (byte each : json) {
      values += each == ',' || each == '[' || each == '{' ? 1 : 0;
    }
    return BYTES_PER_VALUE * values + (long) BYTES_PER_CHARACTER * json.length;
  }
}
