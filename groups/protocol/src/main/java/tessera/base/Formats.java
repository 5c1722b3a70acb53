package tessera.base;

import java.util.OptionalInt;

/**
 * The versions of the wire and disk formats. {@code docs/formats.md} says how a format may change,
 * and {@code GoldenBytesTest} detects a change.
 */
public final class Formats {
  /** The wire versions that this build supports. Two servers use the newest that both support. */
  public static final Range WIRE = new Range(8, 8);

  /** The disk versions that this build can read. */
  public static final Range DISK = new Range(6, 11);

  /**
   * The disk version that this build writes. It lags one release behind what the build can read, so
   * that an upgrade can be rolled back.
   */
  public static final int DISK_WRITTEN = 11;

  /**
   * The first byte of each datagram. It identifies the layout and signature of the hello message.
   * Servers negotiate all other versions with that message, so this value must never change.
   */
  public static final byte ENVELOPE = 2;

  /** An inclusive range of versions. */
  public record Range(int oldest, int newest) {
    public static Range read(Decoder in) {
      return new Range(in.int31(), in.int31());
    }

    public void write(Encoder out) {
      out.number(oldest).number(newest);
    }

    public boolean contains(long version) {
      return oldest <= version && version <= newest;
    }

    public OptionalInt newestSharedWith(Range other) {
      int version = Math.min(newest, other.newest);
      return contains(version) && other.contains(version)
          ? OptionalInt.of(version)
          : OptionalInt.empty();
    }

    @Override
    public String toString() {
      return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
    }
  }

  private Formats() {}

  /**
   * Stops a server that finds data in a version that it would misread. Such data is not treated as
   * corrupt.
   */
  public static void requireReadable(String what, long version) {
    if (!DISK.contains(version)) {
      throw new UnknownFormatException(
          "%s has format version %d, but this release reads only %s: %s"
              .formatted(
                  what,
                  version,
                  DISK,
                  version > DISK.newest()
                      ? "run the newer release that wrote it"
                      : "upgrade one release at a time, or let the server refill an empty disk"));
    }
  }
}
