package tessera.server.runtime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import tessera.base.ServerId;
import tessera.io.CarefulFiles;

/**
 * Where a data folder keeps its lanes. Lane 0 has the folder itself, and lane 2 the subfolder
 * {@code lane-2}. The file {@code lanes} says how many there are, so a lane whose subfolder is lost
 * starts empty and is refilled. If that file is lost instead, no subfolder is left behind.
 */
public final class LaneFolders {
  static final String COUNT_FILE = "lanes";

  private LaneFolders() {}

  /** Lists the folders of all lanes, in their order. Some may not exist. */
  public static List<Path> in(Path data) {
    int count = storedCount(data);
    for (int lane = count; lane < ServerId.MAX_LANES; lane++) {
      count = exists(of(data, lane)) ? lane + 1 : count;
    }
    return IntStream.range(0, count).mapToObj(lane -> of(data, lane)).toList();
  }

  private static boolean exists(Path folder) {
    try {
      return CarefulFiles.isFolder(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  public static Path of(Path data, int lane) {
    return lane == 0 ? data : data.resolve("lane-" + lane);
  }

  static int storedCount(Path data) {
    try {
      int count = Integer.parseInt(Files.readString(data.resolve(COUNT_FILE), ISO_8859_1).strip());
      return count >= 1 && count <= ServerId.MAX_LANES ? count : 1;
    } catch (IOException | NumberFormatException missingOrDamaged) {
      return 1;
    }
  }
}
