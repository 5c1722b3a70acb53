package tessera.io;

import static tessera.runtime.Disk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds {@link tessera.runtime.Disk#writeUnitBytes} in what the file system and device report. */
final class WriteUnit {
  private static final Logger LOG = LoggerFactory.getLogger(WriteUnit.class);

  /** Larger figures come from network and copy-on-write file systems, which tear nothing. */
  private static final int MAX_BYTES = 64 << 10;

  private interface Figure {
    long read() throws IOException;
  }

  private WriteUnit() {}

  static int of(Path folder) {
    return Math.max(
        orSector(() -> Files.getFileStore(folder).getBlockSize()),
        orSector(() -> ofDevice(deviceOf(folder))));
  }

  /** Takes the folder in which Linux describes a device or one of its partitions. */
  static int ofDevice(Path described) {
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
        .mapToInt(file -> orSector(() -> Long.parseLong(Files.readString(file).strip())))
        .reduce(SECTOR_BYTES, Math::max);
  }

  private static Path deviceOf(Path folder) throws IOException {
    long id = (Long) Files.getAttribute(folder, "unix:dev");
    long major = (id >> 8) & 0xfff;
    long minor = (id & 0xff) | ((id >> 12) & 0xfff00);
    return Path.of("/sys/dev/block", major + ":" + minor).toRealPath();
  }

  private static int orSector(Figure figure) {
    try {
      long bytes = figure.read();
      return bytes > SECTOR_BYTES && MAX_BYTES % bytes == 0 ? (int) bytes : SECTOR_BYTES;
    } catch (IOException | UnsupportedOperationException | IllegalArgumentException e) {
      LOG.debug("The unit in which the disk writes is not reported", e);
      return SECTOR_BYTES;
    }
  }
}
