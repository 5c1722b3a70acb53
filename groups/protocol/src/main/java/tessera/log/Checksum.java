package tessera.log;

import java.util.zip.CRC32C;

/**
 * A CRC32C checksum that also depends on the log's salt and on the position in the log, so that a
 * misdirected write or a copy of valid bytes fails the check.
 */
final class Checksum {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  private final CRC32C crc = new CRC32C();
  private final long salt;

  Checksum(long salt) {
    this.salt = salt;
  }

  int of(long position, byte[] bytes, int offset, int length) {
    crc.reset();
    crc.update(bytes, offset, length);
    return (int) crc.getValue() ^ (int) (((salt ^ position) * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  /** Folds one more checksum into a digest of a sequence of them. */
  static int fold(int digest, int checksum) {
    return digest * (int) GOLDEN_RATIO + checksum;
  }
}
