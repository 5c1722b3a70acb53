package tessera.io;

import static tessera.runtime.Disk.MAX_WRITE_UNIT_BYTES;
import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds {@link tessera.runtime.Disk#writeUnitBytes} in what the file system and the device report,
 * and what the operator declares.
 */
public final class WriteUnit {
  private static final Logger LOG = LoggerFactory.getLogger(WriteUnit.class);

  /** A larger unit costs so much padding that an operator must ask for it. */
  private static final int MAX_UNDECLARED_BYTES = 64 << 10;

  private interface Figure {
    long read() throws IOException;
  }

  private WriteUnit() {}

  /** Returns whether an operator may declare this unit. */
  public static boolean isValid(long bytes) {
    return bytes >= SECTOR_BYTES && MAX_WRITE_UNIT_BYTES % bytes == 0;
  }

  /**
   * Returns the unit of the folder's disk.
   *
   * @param declaredBytes what the operator says that it is at least, or 0
   * @throws IOException if the device reports a unit that only an operator can settle
   */
  public static int of(Path folder, int declaredBytes) throws IOException {
    long block = orSector(() -> Files.getFileStore(folder).getBlockSize());
    return Math.max(
        // Larger blocks come from network and copy-on-write file systems, which tear nothing.
        isUsual(block) ? (int) block : SECTOR_BYTES,
        choose(orSector(() -> ofDevice(deviceOf(folder))), declaredBytes));
  }

  static int choose(long reportedBytes, int declaredBytes) throws IOException {
    if (declaredBytes == 0 && !isUsual(reportedBytes)) {
      throw new IOException(
          ("its device writes %d KiB at once, so a loss of power could destroy synced data."
                  + " Use another device, or declare its write unit (--write-unit)")
              .formatted(reportedBytes >> 10));
    }
    // Some virtual devices report a preferred size that no log could be padded to.
    return isValid(reportedBytes) ? Math.max((int) reportedBytes, declaredBytes) : declaredBytes;
  }

  private static boolean isUsual(long bytes) {
    return isValid(bytes) && bytes <= MAX_UNDECLARED_BYTES;
  }

  /** Takes the folder in which Linux describes a device or one of its partitions. */
  static long ofDevice(Path described) {
    Path device =
        Files.exists(described.resolve("partition"))
            ? described.resolve("..").normalize()
            : described;
    // An NVMe device gives its unit as its least request, where a RAID gives its stripe.
    List<String> figures =
        String.valueOf(device.getFileName()).startsWith("nvme")
            ? List.of("queue/physical_block_size", "queue/minimum_io_size")
            : List.of("queue/physical_block_size");
    return figures.stream()
        .map(device::resolve)
        .mapToLong(file -> orSector(() -> Long.parseLong(Files.readString(file).strip())))
        .reduce(SECTOR_BYTES, Math::max);
  }

  private static Path deviceOf(Path folder) throws IOException {
    long id = (Long) Files.getAttribute(folder, "unix:dev");
    long major = (id >> 8) & 0xfff;
    long minor = (id & 0xff) | ((id >> 12) & 0xfff00);
    return Path.of("/sys/dev/block", major + ":" + minor).toRealPath();
  }

  private static long orSector(Figure figure) {
    try {
      return Math.max(figure.read(), SECTOR_BYTES);
    } catch (IOException | UnsupportedOperationException | IllegalArgumentException e) {
      LOG.debug("The unit in which the disk writes is not reported", e);
      return SECTOR_BYTES;
    }
  }
}
