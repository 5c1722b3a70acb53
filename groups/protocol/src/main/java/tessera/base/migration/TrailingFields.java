package tessera.base.migration;

import tessera.base.Decoder;
import tessera.base.Formats;

/** Reads records from before format 11. They named no format, and gained fields at their ends. */
public final class TrailingFields {
  /** The last format of that kind. */
  public static final int FORMAT = Formats.FIRST_VERSIONED - 1;

  private TrailingFields() {}

  /** Reads a flag, which is false in a record that ends before it. */
  public static boolean flag(Decoder in) {
    return in.remaining() > 0 && in.flag();
  }

  /**
   * Reads the format that later releases append to such a record, or else returns {@link #FORMAT}.
   */
  public static int format(Decoder in) {
    return in.remaining() == 0 ? FORMAT : in.int31();
  }
}
