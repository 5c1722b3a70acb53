package tessera.migration;

import org.jspecify.annotations.Nullable;
import tessera.api.Eras;
import tessera.api.Fingerprint;
import tessera.base.Decoder;
import tessera.board.machine.BoardContent;

/**
 * The differences between a board's snapshot of disk formats 6 to 10 and a present one. Each method
 * reads a field that those may lack, or passes over one that only they have.
 */
public final class OldSnapshots {
  private OldSnapshots() {}

  /** Whether its outcomes have the expiries of a {@link RisingFloor} in place of ticks. */
  public static boolean hasExpiries(long format) {
    return format == 6;
  }

  /** Whether it is from before {@code seq} could jump. */
  public static boolean lacksJumps(long format) {
    return format <= 7;
  }

  /** Whether it was confirmed with a {@link #digestOf digest of its content} alone. */
  public static boolean hasShortDigest(long format) {
    return format <= 7;
  }

  public static long digestOf(BoardContent content) {
    return BoardContent.digest(content.seq(), ReplayRules.FORMAT_7.hashOf(content.state()));
  }

  public static long fingerprint(Decoder in, long format) {
    return format <= 10 ? Fingerprint.NONE : in.fixed64();
  }

  public static @Nullable Eras eras(Decoder in, long format) {
    return format <= 10 ? null : Eras.readOptional(in);
  }

  /** Passes over what once served the choice between a board's sides. No hash covers it. */
  public static void skipSharedEdits(Decoder in, long format) {
    if (format == 9 || format == 10) {
      in.number();
      for (int left = in.int31(); left > 0; left--) {
        in.string();
        in.number();
        in.number();
      }
    }
  }

  /** Passes over the view that follows each jump of {@code seq}, and the list of them. */
  public static void skipView(Decoder in, long format) {
    if (format == 10) {
      in.number();
    }
  }

  /** Reads what it has of its {@link LoggedHistory}, if it had one. */
  public static LoggedHistory.@Nullable OpenBatch openBatch(Decoder in, long format) {
    if (format > 10) {
      return null;
    }
    long fullBatches = in.number();
    in.number(); // The checksum of the last full batch.
    return new LoggedHistory.OpenBatch(fullBatches, in.bytes());
  }
}
