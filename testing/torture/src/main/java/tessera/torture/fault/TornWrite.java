package tessera.torture.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Damages a dead server's log like a write that was interrupted in the middle of a sector. */
final class TornWrite {
  private static final List<Integer> SECTOR_BYTES = List.of(512, 4_096);

  /** A segment ends with two sectors that hold marks, and no entries. */
  static final int TRAILER_BYTES = 8_192;

  private TornWrite() {}

  /**
   * Overwrites the last sector of each lane's entries with noise or with zeros. Segments are
   * numbered in order and preallocated with zeros, so the entries need not be parsed.
   */
  static void damageLastSector(Path data, Random random) throws IOException {
    damageLog(data, random);
    for (int lane = 1; Files.isDirectory(data.resolve("lane-" + lane)); lane++) {
      damageLog(data.resolve("lane-" + lane), random);
    }
  }

  private static void damageLog(Path data, Random random) throws IOException {
    List<Path> newestFirst;
    try (var files = Files.list(data)) {
      newestFirst =
          files
              .filter(f -> f.toString().endsWith(".log"))
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    for (var segment : newestFirst) {
      byte[] bytes = Files.readAllBytes(segment);
      int last = bytes.length - TRAILER_BYTES - 1;
      while (last >= 0 && bytes[last] == 0) {
        last--;
      }
      if (last >= 0) {
        byte[] sector = new byte[SECTOR_BYTES.get(random.nextInt(SECTOR_BYTES.size()))];
        if (random.nextBoolean()) {
          random.nextBytes(sector);
        }
        try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.seek(last - last % sector.length);
          file.write(sector);
        }
        return;
      }
    }
    throw new IOException("there is no log to damage in " + data);
  }
}
